#include "tests/simulation/schema_model.h"

#include <fmt/format.h>

#include <algorithm>

namespace epochgraph::simulation {
namespace {

constexpr TimestampMs kHourMs = 3'600'000;
constexpr std::string_view kMergedProperties =
    R"("props": {"status": "int", "version": "int", "total": "int", "low": "int"},
       "merge": {"status": {"latest_by": "version"}, "total": "sum", "low": "min"})";

// The status, total and low of an element with these upserts.
std::string format_merged_values(const std::vector<CommutativeEvent>& upserts) {
  if (upserts.empty()) return "null,null,null";
  std::int64_t total = 0;
  for (const CommutativeEvent& upsert : upserts) total += upsert.value;
  const auto get_rank = [](const CommutativeEvent& upsert) {
    return std::pair(upsert.version, upsert.value);
  };
  return fmt::format("{},{},{}", std::ranges::max(upserts, {}, get_rank).value, total,
                     std::ranges::min(upserts, {}, &CommutativeEvent::value).value);
}

}  // namespace

CommutativeEvent CommutativeEvent::draw_event(Random& random) {
  CommutativeEvent event{random.draw_integer(0, 19), random.draw_integer(0, 7),
                         random.draw_bool(0.01), random.draw_integer(-99, 99),
                         random.draw_integer(0, 20)};
  if (event.is_delete && random.draw_bool(0.3)) {
    event.card.reset();
  } else if (event.is_delete || random.draw_bool(0.3)) {
    event.device.reset();
  }
  return event;
}

std::string CommutativeEvent::format_fields() const {
  const std::string card_fields = fmt::format(R"("label":"Card","id":"c{}")", card.value_or(0));
  const std::string device_fields = fmt::format(R"("label":"Device","id":{})", device.value_or(0));
  if (is_delete)
    return R"("op":"delete_node","suppress_for":"forever",)" + (card ? card_fields : device_fields);
  const std::string properties = fmt::format(
      R"("props":{{"status":{0},"total":{0},"low":{0},"version":{1}}})", value, version);
  if (!device) return fmt::format(R"("op":"upsert_node",{},{})", card_fields, properties);
  return fmt::format(R"("op":"upsert_edge","type":"USED","from":{{{}}},"to":{{{}}},{})",
                     card_fields, device_fields, properties);
}

RowSet compute_card_rows(std::span<const CommutativeEvent> events) {
  using Key = std::pair<std::optional<std::int64_t>, std::optional<std::int64_t>>;
  std::set<Key> suppressed;
  std::map<Key, std::vector<CommutativeEvent>> nodes;
  std::map<Key, std::vector<CommutativeEvent>> edges;
  for (const CommutativeEvent& event : events) {
    const Key key{event.card, event.device};
    event.is_delete ? void(suppressed.insert(key))
                    : (event.device ? edges : nodes)[key].push_back(event);
  }
  RowSet rows;
  for (const auto& [key, upserts] : edges) {
    const Key card{key.first, std::nullopt};
    if (suppressed.contains(card) || suppressed.contains({std::nullopt, key.second})) continue;
    rows.insert(fmt::format(R"(["c{}",{},{},{}])", key.first.value(), key.second.value(),
                            format_merged_values(upserts), format_merged_values(nodes[card])));
  }
  return rows;
}

std::string ItemModel::change_schema(Random& random) {
  added_labels_ += fmt::format(R"(, "L{}": {{"id": "int"}})", added_labels_.size());
  ttl_hours_ = 2 * random.draw_integer(0, 3);
  declares_note_ = random.draw_bool(0.7);
  declares_temporary_type_ = random.draw_bool(0.7);
  has_note_ &= declares_note_;
  if (!declares_temporary_type_)
    std::erase_if(edge_ages_, [](const auto& edge) { return edge.second == 0; });
  expire_edges();
  const std::string item_edge =
      R"("endpoints": [["Item", "Item"]], "id": "int", "props": {"at": "timestamp"})";
  return fmt::format(
      R"({{"nodes": {{"Card": {{"id": "string", {0}, "index": ["total" {1}]}},
                     "Device": {{"id": "int"}}, "Item": {{"id": "int" {2}}} {3}}},
          "edges": {{"USED": {{"endpoints": [["Card", "Device"]], {0}}},
                     "TIMED": {{{4} {5}}} {6}}}}})",
      kMergedProperties, random.draw_bool(0.9) ? R"(, "status", "low")" : "",
      declares_note_ ? R"(, "props": {"note": "string"}, "index": ["note"])" : "", added_labels_,
      item_edge,
      ttl_hours_ > 0
          ? fmt::format(R"(, "ttl": {{"property": "at", "duration": "PT{}H"}})", ttl_hours_)
          : "",
      declares_temporary_type_ ? fmt::format(R"(, "TEMPORARY": {{{}}})", item_edge) : "");
}

std::string ItemModel::add_event(Random& random, TimestampMs start_time) {
  if (declares_note_ && random.draw_bool(0.2)) {
    const bool is_conditional = random.draw_bool(0.5);
    has_note_ = has_item_ = has_item_ || !is_conditional;
    return fmt::format(
        R"("op":"upsert_node","label":"Item","id":0,"props":{{"note":"text"}},"if_exists":{})",
        is_conditional);
  }
  has_item_ = random.draw_bool(0.9);
  if (!has_item_) {
    has_note_ = false;
    edge_ages_.clear();
    return R"("op":"delete_node","label":"Item","id":0)";
  }
  const bool is_temporary = declares_temporary_type_ && random.draw_bool(0.3);
  const std::int64_t age_hours = is_temporary ? 0 : 2 * random.draw_integer(0, 3) + 1;
  edge_ages_[++last_edge_id_] = age_hours;
  expire_edges();
  return fmt::format(R"("op":"upsert_edge","type":"{}","id":{},"props":{{"at":{}}},)"
                     R"("from":{{"label":"Item","id":0}},"to":{{"label":"Item","id":1}})",
                     is_temporary ? "TEMPORARY" : "TIMED", last_edge_id_,
                     start_time - age_hours * kHourMs);
}

void ItemModel::expire_edges() {
  if (ttl_hours_ > 0)
    std::erase_if(edge_ages_, [&](const auto& edge) { return edge.second > ttl_hours_; });
}

RowSet ItemModel::compute_rows() const {
  RowSet rows;
  for (const auto& [id, age_hours] : edge_ages_)
    rows.insert({fmt::format("[0,{},{}]", id, has_note_ ? 1 : 0), fmt::format("[1,{},0]", id)});
  return rows;
}

}  // namespace epochgraph::simulation
