#include "bench/peers/event_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

namespace epochgraph::bench {
namespace {

constexpr std::array<std::string_view, kElementCount> kElementNames = {
    "account", "card", "device", "merchant", "owns", "card_used", "account_used", "sent", "paid"};

std::string get_statement_name(const Event& event) {
  return fmt::format("{} {}{}{}{}{}{}{}", event.is_delete ? "delete" : "upsert",
                     kElementNames[static_cast<std::size_t>(event.element)], event.at ? " at" : "",
                     event.amount ? " amount" : "", event.declined ? " declined" : "",
                     event.attribute ? " attribute" : "", event.risk_score ? " risk_score" : "",
                     event.details ? " details" : "");
}

void append_row(const Event& event, EventTable& table) {
  std::size_t column_index = 0;
  const auto append_cell = [&](std::string_view name, ColumnType type, std::string_view text) {
    if (column_index == table.columns.size()) table.columns.push_back({name, type});
    table.columns[column_index++].cells.emplace_back(text);
  };
  const auto append_node = [&](std::string_view name, const NodeId& id) {
    append_cell(name, id.is_string() ? ColumnType::kString : ColumnType::kInteger, id.get_text());
  };
  const ElementType& type = get_element_type(event.element);
  append_node("source", NodeId(type.from, event.from));
  if (type.to) append_node("target", NodeId(*type.to, event.to));
  if (type.has_edge_id) {
    append_cell("id", event.has_uuid ? ColumnType::kUuid : ColumnType::kInteger,
                EdgeIdText(event).get_text());
  }
  if (event.at) append_cell("at", ColumnType::kInteger, std::to_string(*event.at));
  if (event.amount) append_cell("amount", ColumnType::kInteger, std::to_string(*event.amount));
  if (event.declined)
    append_cell("declined", ColumnType::kBool, *event.declined ? "true" : "false");
  if (event.attribute) append_cell("attribute", ColumnType::kString, get_attribute_text(event));
  if (event.risk_score) {
    append_cell("risk_score", ColumnType::kFloat, format_risk_score(*event.risk_score));
  }
  for (std::size_t index = 0; event.details && index < kDetailNames.size(); ++index) {
    append_cell(kDetailNames[index], ColumnType::kString,
                get_detail_text(index, (*event.details)[index]));
  }
}

}  // namespace

// Events commute unless they address the same element or one deletes a node, so a new set of
// tables starts at each such event. Within a set, tables keep the order of their first events.
std::vector<EventTable> group_events(std::span<const Event> events) {
  std::vector<EventTable> tables;
  std::ptrdiff_t first_open_table = 0;
  absl::flat_hash_set<std::tuple<Element, std::uint32_t, std::uint32_t, std::uint64_t>> keys;
  const auto close_tables = [&] {
    first_open_table = std::ssize(tables);
    keys.clear();
  };
  for (const Event& event : events) {
    const std::tuple key(event.element, event.from, event.to, event.edge_id);
    const bool is_node_delete = event.is_delete && !get_element_type(event.element).to;
    if (is_node_delete || keys.contains(key)) close_tables();
    keys.insert(key);
    const std::string name = get_statement_name(event);
    const auto table = std::ranges::find(tables.begin() + first_open_table, tables.end(), name,
                                         &EventTable::statement_name);
    append_row(event, table != tables.end() ? *table : tables.emplace_back(EventTable{name}));
    if (is_node_delete) close_tables();
  }
  return tables;
}

std::string format_json_rows(const EventTable& table) {
  std::string text = "[";
  for (std::size_t row = 0; row < table.columns[0].cells.size(); ++row) {
    text += '[';
    for (const EventColumn& column : table.columns) {
      const std::string_view quote =
          column.type == ColumnType::kString || column.type == ColumnType::kUuid ? "\"" : "";
      text.append(quote).append(column.cells[row]).append(quote).push_back(',');
    }
    text.back() = ']';
    text += ',';
  }
  text.back() = ']';
  return text;
}

}  // namespace epochgraph::bench
