// Usage: query_driver
// Runs an in-process cluster. Each input line is a JSON request, and is answered by one line:
//   {"schema", "options"}            replaces the cluster with an empty one
//   {"events"}                       applies JSON Lines as one epoch
//   {"split": {"label", "id"}}       splits a node, in two epochs
//   {"advance_to"}                   applies empty epochs up to that one
//   {"query", "params", "at_epoch"}  returns {"columns", "rows"} or {"error"}
#include <simdjson.h>
#include <unistd.h>

#include <iostream>

#include "base/json_writer.h"
#include "cypher/value/value_json.h"
#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

using Json = simdjson::dom::element;

// SIGALRM ends the process if one query takes longer.
constexpr unsigned kQueryTimeoutSeconds = 30;

InProcessOptions parse_options(const Json& json) {
  const auto get_count = [&](std::string_view key) {
    return static_cast<std::uint32_t>(json[key].get_uint64().value());
  };
  InProcessOptions options;
  options.partition_count = get_count("partition_count");
  options.server_count = get_count("server_count");
  options.serves_only_target = json["serves_only_target"].get_bool().value();
  options.work_budget = get_count("work_budget");
  options.reply_order_seed = get_count("reply_order_seed");
  options.forwards_hops = options.reply_order_seed % 2 == 1;
  options.replicates_indexes = json["replicates_indexes"].get_bool().value();
  options.retains_epochs = json["retains_epochs"].get_bool().value();
  options.settings.threshold_shift = static_cast<int>(get_count("threshold_shift"));
  options.settings.max_event_loop_steps = get_count("max_event_loop_steps");
  options.settings.disabled_rules = json["disabled_rules"].get_uint64().value();
  // Without this rule, a shortestPath with a predicate on its edges takes exponential time.
  options.settings.disabled_rules.reset(static_cast<std::size_t>(PlannerRule::kQuantifierPushdown));
  return options;
}

void split_node(InProcessCluster& cluster, const Json& node) {
  const Catalog& catalog = *cluster.get_catalog();
  const std::optional<LabelId> label =
      catalog.schema.find_label(node["label"].get_string().value());
  GRAPH_CHECK(label.has_value(), "the label of the node to split is not declared");
  const Scalar id = node["id"].is_string() ? Scalar::make_string(node["id"].get_string().value())
                                           : Scalar::make_int(node["id"].get_int64().value());
  cluster.split_node(catalog.make_key(*label, id));
}

void write_query_reply(JsonWriter& writer, InProcessCluster& cluster, const Json& request) {
  const Result<QueryOutcome> outcome =
      cluster.run_query(request["query"].get_string().value(),
                        get_or_throw(convert_json_to_value(request["params"].value())),
                        Epoch(request["at_epoch"].get_uint64().value()));
  if (!outcome) {
    const Error& error = outcome.get_error();
    writer.write_key("error").write_string(
        fmt::format("{}: {}", get_error_name(error.code), error.message));
    return;
  }
  writer.write_key("rows").begin_array();
  for (const std::vector<Value>& row : outcome->rows) writer.write_raw(cluster.format_row(row));
  writer.end_array().write_key("columns").begin_array();
  for (const std::string& column : outcome->columns) writer.write_string(column);
  writer.end_array();
}

std::string run_request(std::unique_ptr<InProcessCluster>& cluster, const Json& request) {
  std::string reply;
  JsonWriter writer(reply);
  writer.begin_object();
  if (request["schema"].is_string()) {
    cluster = get_or_throw(InProcessCluster::create(request["schema"].get_string().value(),
                                                    parse_options(request["options"].value())));
  } else if (request["events"].is_string()) {
    get_or_throw(cluster->apply_events(request["events"].get_string().value()));
  } else if (request["split"].is_object()) {
    split_node(*cluster, request["split"].value());
  } else if (request["advance_to"].is_number()) {
    const Epoch epoch(request["advance_to"].get_uint64().value());
    while (cluster->get_epoch() < epoch) cluster->apply_records({});
  } else {
    write_query_reply(writer, *cluster, request);
  }
  writer.end_object();
  return reply;
}

}  // namespace
}  // namespace epochgraph

int main() {
  simdjson::dom::parser parser;
  std::unique_ptr<epochgraph::InProcessCluster> cluster;
  for (std::string line; std::getline(std::cin, line);) {
    alarm(epochgraph::kQueryTimeoutSeconds);
    std::cout << epochgraph::run_request(cluster, parser.parse(line).value()) << std::endl;
    alarm(0);
  }
}
