// `status`: the cause of any fault first, then the sequencers, the replicas and the streams.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/text_table.h"
#include "tools/api_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// A larger cluster lists only its degraded partitions, unless --all is given.
constexpr std::size_t kMaxListedPartitions = 16;

struct StatusOptions {
  ClientOptions client;
  bool prints_json = false;
  bool lists_all = false;
  bool checks_health = false;
};

std::string format_field(JsonElement object, std::string_view key) {
  const JsonElement value = object[key].value();
  if (value.is_null()) return "-";
  return value.is_string() ? get_text(object[key]) : simdjson::minify(value);
}

void print_nodes(JsonElement status) {
  std::vector<std::string> sequencers;
  for (const JsonElement member : get_array(status["sequencers"])) {
    const std::string name = get_text(member["node"]);
    sequencers.push_back(
        name + " " + (name == get_text(status["leader"]) ? "leader" : get_text(member["state"])));
  }
  fmt::print("Sequencers: {}\n", fmt::join(sequencers, ", "));
  std::map<std::string, std::map<std::string, int>> counts;
  for (const JsonElement node : get_array(status["nodes"])) {
    ++counts["Nodes"][get_text(node["state"])];
    if (node["version"].is_string()) ++counts["Versions"]["on " + get_text(node["version"])];
  }
  for (const auto& [title, value_counts] : counts) {
    std::vector<std::string> parts;
    for (const auto& [value, count] : value_counts)
      parts.push_back(fmt::format("{} {}", count, value));
    fmt::print("{}: {}\n", title, fmt::join(parts, ", "));
  }
}

void print_partitions(simdjson::dom::array partitions, bool lists_all) {
  std::vector<std::vector<std::string>> rows{{"partition", "replicas (state, applied epoch)"}};
  std::size_t healthy_count = 0;
  for (const JsonElement partition : partitions) {
    std::vector<std::string> replicas;
    bool is_healthy = true;
    for (const JsonElement replica : get_array(partition["replicas"])) {
      is_healthy &= get_text(replica["state"]) == "serving";
      replicas.push_back(fmt::format(
          "{} {}{} {}", get_text(replica["node"]), replica["learner"].is_bool() ? "learner " : "",
          get_text(replica["state"]), format_field(replica, "applied_epoch")));
    }
    healthy_count += is_healthy ? 1 : 0;
    if (is_healthy && !lists_all && partitions.size() > kMaxListedPartitions) continue;
    rows.push_back({format_field(partition, "id"), fmt::format("{}", fmt::join(replicas, ", "))});
  }
  fmt::print("Partitions: {} of {} have all replicas serving\n", healthy_count, partitions.size());
  if (rows.size() > 1) fmt::print("\n{}", format_table(std::move(rows)));
}

void print_streams(simdjson::dom::array streams) {
  const std::vector<std::string> keys{"name",   "accepted_seq", "acknowledged_seq",
                                      "lag_ms", "idle_ms",      "last_error"};
  std::vector<std::vector<std::string>> rows{keys};
  rows[0][0] = "stream";
  for (const JsonElement stream : streams) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const std::string& key : keys) row.push_back(format_field(stream, key));
  }
  if (rows.size() > 1) fmt::print("\n{}", format_table(std::move(rows)));
}

void print_status(const StatusOptions& options) {
  const std::string body =
      get_or_throw(ApiClient(options.client).send_with_failover({"GET", "/v1/status"}));
  const JsonDocument document(body);
  const JsonElement status = document.get_root();
  const simdjson::dom::array problems = get_array(status["problems"]);
  if (options.prints_json) {
    print_json(body);
  } else {
    if (problems.size() == 0) fmt::print("Healthy\n");
    for (const JsonElement problem : problems) {
      fmt::print("Problem: {}\n", escape_control_characters(problem.get_string().value()));
    }
    fmt::print("Closed epoch {}, age {} ms\n", format_field(status, "closed_epoch"),
               format_field(status, "age_ms"));
    print_nodes(status);
    print_partitions(get_array(status["partitions"]), options.lists_all);
    print_streams(get_array(status["streams"]));
  }
  if (options.checks_health && problems.size() > 0)
    throw_error(ErrorCode::kUnavailable, "the cluster is not healthy");
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("status", "Show the cluster's health, and the cause of any fault");
  StatusOptions& options = bind_command(command, print_status);
  add_client_options(command, options.client);
  command.add_flag("--json", options.prints_json, "Print the server's JSON");
  command.add_flag("--all", options.lists_all, "List healthy partitions of a large cluster too");
  command.add_flag("--check", options.checks_health, "Exit with status 1 if there is a problem");
}

}  // namespace epochgraph
