#include "bench/query/workloads.h"

#include <simdjson.h>

#include <fstream>

#include "bench/payments/combined_statement.h"
#include "bench/payments/query_mix.h"
#include "cypher/value/value_json.h"

namespace epochgraph::bench {
namespace {

constexpr std::uint64_t kEventsPerEpoch = 200'000;
// The share of the payments that the stream adds in one second, from which queries are drawn.
constexpr std::uint64_t kRecentPaymentDivisor = 1200;

void load_graph(InProcessCluster& cluster, const GraphShape& shape) {
  const std::uint64_t event_count = shape.get_size().count_elements();
  for (std::uint64_t first = 0; first < event_count; first += kEventsPerEpoch) {
    std::vector<Event> events;
    for (auto index = first; index < std::min(first + kEventsPerEpoch, event_count); ++index) {
      events.push_back(shape.make_initial_event(index, InProcessCluster::kStartTime));
    }
    std::string lines;
    format_json_lines(events, 1, lines);
    get_or_throw(cluster.apply_events(lines));
  }
}

Value draw_parameters(const GraphShape& shape, std::optional<CheckoutQuery> kind, Random& random) {
  const std::uint64_t payment_count = shape.get_size().payment_count;
  const std::uint64_t payment =
      payment_count - random.draw_below(payment_count / kRecentPaymentDivisor);
  std::string parameters;
  format_query_parameters(shape, kind, payment, parameters);
  simdjson::dom::parser parser;
  return get_or_throw(convert_json_to_value(parser.parse(parameters)));
}

// All templates for the same payment: as consecutive queries, and as one statement of CALLs.
void add_checkout_groups(const GraphShape& shape, std::size_t call_count, Random& random,
                         std::vector<QueryGroup>& groups) {
  const std::vector<QueryTemplate>& templates = get_checkout_templates(shape.get_profile());
  const std::string combined_text = format_combined_statement(templates);
  QueryGroup separate{"checkout"};
  QueryGroup combined{"checkout_calls"};
  while (separate.calls.size() < call_count) {
    const Value parameters = draw_parameters(shape, std::nullopt, random);
    for (const QueryTemplate& query : templates) separate.calls.push_back({query.text, parameters});
    combined.calls.push_back({combined_text, parameters});
  }
  groups.push_back(std::move(separate));
  groups.push_back(std::move(combined));
}

}  // namespace

std::vector<QueryGroup> load_payments(InProcessCluster& cluster, const GraphShape& shape,
                                      bool splits_hub, std::size_t call_count) {
  load_graph(cluster, shape);
  if (splits_hub) {
    const CatalogPtr catalog = cluster.get_catalog();
    const std::int64_t id = std::stoll(std::string(NodeId(Element::kMerchant, 0).get_text()));
    cluster.split_node(
        catalog->make_key(*catalog->schema.find_label("Merchant"), Scalar::make_int(id)));
  }
  Random random(1);
  std::vector<QueryGroup> groups;
  QueryGroup mix{"mix"};
  for (const QueryTemplate& query : get_checkout_templates(shape.get_profile())) {
    const std::size_t percentage = get_checkout_percentages(shape.get_profile())[groups.size()];
    const auto kind = static_cast<CheckoutQuery>(groups.size());
    QueryGroup& group = groups.emplace_back(query.name);
    while (group.calls.size() < call_count) {
      group.calls.push_back({query.text, draw_parameters(shape, kind, random)});
    }
    for (std::size_t index = 0; index < call_count * percentage / 100; ++index) {
      mix.calls.push_back({query.text, draw_parameters(shape, kind, random)});
      std::swap(mix.calls.back(), mix.calls[random.draw_below(mix.calls.size())]);
    }
  }
  groups.push_back(std::move(mix));
  if (shape.get_profile().is_checkout) add_checkout_groups(shape, call_count, random, groups);
  return groups;
}

std::vector<QueryGroup> load_files(InProcessCluster& cluster,
                                   const std::filesystem::path& event_file,
                                   const std::filesystem::path& query_file) {
  std::ifstream events(event_file);
  for (std::string line; events;) {
    std::string lines;
    for (std::uint64_t count = 0; count < kEventsPerEpoch && std::getline(events, line); ++count) {
      lines.append(line).push_back('\n');
    }
    if (!lines.empty()) get_or_throw(cluster.apply_events(lines));
  }
  std::vector<QueryGroup> groups;
  simdjson::dom::parser parser;
  std::ifstream queries(query_file);
  for (std::string line; std::getline(queries, line);) {
    std::string_view name;
    std::string_view text;
    simdjson::dom::element parameters;
    const auto query = parser.parse(line);
    if (query["name"].get(name) != simdjson::SUCCESS ||
        query["query"].get(text) != simdjson::SUCCESS ||
        query["params"].get(parameters) != simdjson::SUCCESS) {
      throw_error(ErrorCode::kInvalidRequest,
                  "a line of {} is not a JSON object with name, query and params",
                  query_file.string());
    }
    if (groups.empty() || groups.back().name != name) groups.emplace_back(std::string(name));
    groups.back().calls.push_back(
        {std::string(text), get_or_throw(convert_json_to_value(parameters))});
  }
  return groups;
}

}  // namespace epochgraph::bench
