// `query-set` manages the stored query sets, and `query-statistics` shows what each query costs.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "gateway/scorer/query_set_checks.h"
#include "io/input_file.h"
#include "tools/command_client.h"
#include "tools/json_document.h"
#include "tools/load/progress_wait.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDuration = 10s;
constexpr std::size_t kMaxLabelBytes = 60;

struct QuerySetOptions {
  ClientOptions client;
  std::string name;
  std::string path;
};

struct StatisticsOptions {
  ClientOptions client;
  bool prints_json = false;
  bool resets = false;
};

std::string get_target(const QuerySetOptions& options) {
  return "/v1/query-sets" +
         (options.name.empty() ? "" : "/" + encode_percent_escapes(options.name));
}

void send_change(const QuerySetOptions& options, std::string_view method, std::string_view body) {
  ApiClient client(options.client);
  for (ProgressWait wait(kDefaultWaitSeconds * 1s);;
       wait.sleep_until_next_poll("the aggregates of the new queries")) {
    const Result<std::string> reply =
        send_command(client, {method, get_target(options), body}, kRetryDuration);
    if (reply || !find_error_field(reply.get_error(), kBuildingAggregatesErrorField))
      return print_json(get_or_throw(reply));
  }
}

void run_put_command(const QuerySetOptions& options) {
  send_change(options, "PUT", read_text_file(options.path));
}

void run_delete_command(const QuerySetOptions& options) { send_change(options, "DELETE", ""); }

void run_show_command(const QuerySetOptions& options) {
  print_json(get_or_throw(
      ApiClient(options.client).send_with_retries({"GET", get_target(options)}, kRetryDuration)));
}

// The name after that of its set, or else the start of the text on one line.
std::string format_label(JsonElement entry) {
  if (entry["query_set"].is_string())
    return fmt::format("{}/{}", get_text(entry["query_set"]), get_text(entry["name"]));
  if (entry["name"].is_string()) return get_text(entry["name"]);
  const std::string query = get_text(entry["query"]);
  std::string text =
      absl::StrJoin(absl::StrSplit(query, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty()), " ");
  if (text.size() <= kMaxLabelBytes) return text;
  return fmt::format("{}...", truncate_text(text, kMaxLabelBytes));
}

void print_statistics_table(simdjson::dom::array queries) {
  const std::vector<std::string> keys{"query",  "call_count", "error_count", "timeout_count",
                                      "p50_ms", "p99_ms",     "cpu_ms",      "edges_read"};
  std::vector<std::vector<std::string>> rows{keys};
  for (const JsonElement entry : queries) {
    std::vector<std::string>& row = rows.emplace_back(1, format_label(entry));
    for (const std::string& key : std::span(keys).subspan(1)) {
      row.push_back(key.ends_with("_ms") ? fmt::format("{:.3f}", entry[key].get_double().value())
                                         : simdjson::minify(entry[key].value()));
    }
  }
  fmt::print("{}", format_table(std::move(rows)));
}

void run_statistics_command(const StatisticsOptions& options) {
  ApiClient client(options.client);
  const ApiRequest request{options.resets ? "DELETE" : "GET", "/v1/query-statistics"};
  const std::string body =
      get_or_throw(options.resets ? send_command_until_ordered(client, request, kRetryDuration)
                                  : client.send_with_failover(request));
  const JsonDocument reply(body);
  if (options.prints_json) {
    print_json(body);
  } else if (!options.resets) {
    print_statistics_table(get_array(reply["queries"]));
    if (const std::uint64_t count = reply["omitted_call_count"]; count > 0)
      fmt::print("{} calls of other queries are omitted.\n", count);
    if (reply["complete_since"].is_string()) {
      fmt::print("Complete since {}, the last start or reset of a gateway.\n",
                 get_text(reply["complete_since"]));
    }
  }
  std::vector<std::string_view> missing_nodes;
  for (const JsonElement node : get_array(reply["missing_nodes"]))
    missing_nodes.push_back(node.get_string().value());
  if (missing_nodes.empty()) return;
  const std::string message = fmt::format("no answer from {}", fmt::join(missing_nodes, ", "));
  if (options.resets) throw_error(ErrorCode::kUnavailable, "{}", message);
  fmt::print(stderr, "warning: {}\n", escape_control_characters(message));
}

void add_query_set_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("query-set", "Manage the stored sets of queries");
  group.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               auto* run) -> QuerySetOptions& {
    CLI::App& command = *group.add_subcommand(name, description);
    QuerySetOptions& options = bind_command(command, run);
    command.add_option("name", options.name, "The set's name")->required(run != run_show_command);
    add_client_options(command, options.client);
    return options;
  };
  QuerySetOptions& put_options = add_command("put", "Create or replace a set", run_put_command);
  group.get_subcommand("put")
      ->add_option("file", put_options.path, "The set in JSON; - for standard input")
      ->type_name("FILE")
      ->required();
  add_command("show", "Print one set, or the names of all", run_show_command);
  add_command("delete", "Delete a set", run_delete_command);
  group.footer(
      "Example file:\n"
      R"(  {"queries": [{"name": "devices", "timeout_ms": 20,)"
      "\n"
      R"(                "query": "MATCH (:Card {id: $card})-[:USED]->(d) RETURN count(d) AS n"}]})");
}

}  // namespace

void add_scorer_commands(CLI::App& app) {
  add_query_set_command(app);
  CLI::App& command = *app.add_subcommand(
      "query-statistics", "Show each query's calls, latency and cost, the costliest first");
  StatisticsOptions& options = bind_command(command, run_statistics_command);
  add_client_options(command, options.client);
  command.add_flag("--json", options.prints_json, "Print the server's JSON");
  command.add_flag("--reset", options.resets, "Clear the statistics instead");
}

}  // namespace epochgraph
