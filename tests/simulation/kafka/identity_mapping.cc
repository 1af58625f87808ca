#include "tests/simulation/kafka/identity_mapping.h"

#include <fmt/ranges.h>

#include <vector>

namespace epochgraph::simulation {
namespace {

struct MappedElement {
  std::string_view name;
  std::vector<std::string_view> properties;
  std::string_view source_label;  // Empty for a node.
  std::string_view target_label;
  bool has_id = true;
};

std::string format_properties(const MappedElement& element) {
  std::vector<std::string> fields;
  for (const std::string_view name : element.properties) {
    std::string value = fmt::format("value.props.{}", name);
    // A mapping refuses a plain number this close to 1970.
    if (name == "time")
      value = fmt::format("datetime('1970-01-01T00:00Z') + duration({{milliseconds: {}}})", value);
    fields.push_back(fmt::format(
        R"json("{0}": {{"when": "has(value.props.{0})", "value": "{1}"}})json", name, value));
  }
  return fmt::format(R"(, "props": {{{}}})", fmt::join(fields, ","));
}

void append_entries(const MappedElement& element, std::vector<std::string>& entries) {
  const bool is_node = element.source_label.empty();
  std::string key_fields = element.has_id ? R"(, "id": "value.id")" : "";
  if (!is_node) {
    key_fields += fmt::format(R"(, "from": {{"label": "{}", "id": "value.from.id"}},
                                 "to": {{"label": "{}", "id": "value.to.id"}})",
                              element.source_label, element.target_label);
  }
  const auto append_entry = [&](std::string_view verb, std::string_view condition,
                                std::string_view fields) {
    entries.push_back(fmt::format(
        R"({{"when": "value.op = '{0}_{1}' AND value.{2} = '{3}' AND {4}",
             "op": "{0}_{1}", "{2}": "{3}"{5}{6}}})",
        verb, is_node ? "node" : "edge", is_node ? "label" : "type", element.name, condition,
        key_fields, fields));
  };
  const std::string properties = format_properties(element);
  append_entry("upsert", "NOT has(value.if_exists)", properties);
  append_entry("upsert", "has(value.if_exists)", properties + R"(, "if_exists": true)");
  append_entry("delete", "NOT has(value.suppress_for)", "");
  if (is_node) append_entry("delete", "has(value.suppress_for)", R"(, "suppress_for": "forever")");
}

}  // namespace

std::string make_identity_mapping() {
  std::vector<std::string> entries;
  append_entries({"Account", {"score", "tier"}}, entries);
  append_entries({"Device"}, entries);
  append_entries({"USED", {"weight", "rank"}, "Account", "Device", false}, entries);
  append_entries({"SENT", {"at", "amount"}, "Account", "Account"}, entries);
  append_entries({"POSTED", {"at", "time"}, "Ledger", "Ledger"}, entries);
  return fmt::format("[{}]", fmt::join(entries, ","));
}

}  // namespace epochgraph::simulation
