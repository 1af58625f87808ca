// `status`: the cause of any fault first, then the sequencers, the replicas and the streams.
#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/text_table.h"
#include "tools/api_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// A larger cluster lists only its degraded partitions, unless --all is given.
constexpr std::size_t kMaxListedPartitions = 16;
constexpr std::size_t kMaxListedStreams = 20;

struct StatusOptions {
  ClientOptions client;
  bool prints_json = false;
  bool lists_all = false;
  bool checks_health = false;
  std::string stream_prefix;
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

// Those with an error, then those that lag most, then those that advanced last; in name order.
std::vector<JsonElement> select_streams(simdjson::dom::array listed, bool lists_all) {
  std::vector<JsonElement> streams;
  for (const JsonElement stream : listed) streams.push_back(stream);
  if (lists_all || streams.size() <= kMaxListedStreams) return streams;
  std::ranges::stable_sort(streams, {}, [](JsonElement stream) {
    return std::tuple(stream["last_error"].is_null(), -stream["lag_ms"].get_int64().value(),
                      stream["idle_ms"].get_int64().value());
  });
  streams.resize(kMaxListedStreams);
  std::ranges::sort(streams, {}, [](JsonElement stream) { return get_text(stream["name"]); });
  return streams;
}

void print_streams(JsonElement status, bool lists_all) {
  const simdjson::dom::array listed = get_array(status["streams"]);
  const std::vector<JsonElement> streams = select_streams(listed, lists_all);
  const std::vector<std::string> keys{"name",   "accepted_seq", "acknowledged_seq",
                                      "lag_ms", "idle_ms",      "last_error"};
  std::vector<std::vector<std::string>> rows{keys};
  rows[0][0] = "stream";
  for (const JsonElement stream : streams) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const std::string& key : keys) row.push_back(format_field(stream, key));
  }
  if (rows.size() > 1) fmt::print("\n{}", format_table(std::move(rows)));
  if (listed.size() > kMaxListedStreams) {
    fmt::print("{} of {} streams; select others with --stream-prefix\n", streams.size(),
               format_field(status, "stream_count"));
  }
}

void print_status(const StatusOptions& options) {
  std::string target = "/v1/status";
  if (!options.stream_prefix.empty())
    target += "?stream_prefix=" + encode_percent_escapes(options.stream_prefix);
  const std::string body =
      get_or_throw(ApiClient(options.client).send_with_failover({"GET", target}));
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
    print_streams(status, options.lists_all || !options.stream_prefix.empty());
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
  command.add_flag("--all", options.lists_all, "List all partitions, and up to 100 streams");
  command.add_option("--stream-prefix", options.stream_prefix, "List the streams with this prefix")
      ->type_name("TEXT");
  command.add_flag("--check", options.checks_health, "Exit with status 1 if there is a problem");
}

}  // namespace epochgraph
