#include "kafka/formats/debezium_placeholder.h"

#include <algorithm>
#include <array>

#include "cypher/value/datetime.h"

namespace epochgraph {
namespace {

constexpr auto kTextForms = std::to_array<std::string_view>({
    kPlaceholderText,
    // A bytea, by binary.handling.mode.
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    // An hstore as JSON.
    R"({"__debezium_unavailable_value":"__debezium_unavailable_value"})",
});
// The name-based UUID of kPlaceholderText.
constexpr std::string_view kPlaceholderUuid = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";

bool is_text(const Value* value, std::string_view expected_text) {
  return value != nullptr && value->is_string() && value->get_string() == expected_text;
}

bool is_placeholder_text(const Value& value) {
  return value.is_string() && std::ranges::find(kTextForms, value.get_string()) != kTextForms.end();
}

// An element of an int[], a bigint[] or a date[].
bool is_character_code(const Value& element, char character) {
  return element.is_int()
             ? element.get_int() == character
             : element.is_datetime() && element.get_datetime() == character * kMillisPerDay;
}

}  // namespace

bool is_unchanged_value_placeholder(const Value& value) {
  if (value.is_map()) {
    return value.get_entries().size() == 1 && value.get_entries()[0].key == kPlaceholderText &&
           is_placeholder_text(value.get_entries()[0].value);
  }
  if (!value.is_list()) return is_placeholder_text(value);
  const std::span<const Value> elements = value.get_elements();
  if (elements.size() != 1)
    return std::ranges::equal(elements, kPlaceholderText, is_character_code);
  // Kafka Connect's Protobuf converter writes a map as a list of its entries.
  if (elements[0].is_map()) return is_text(elements[0].find_entry("key"), kPlaceholderText);
  return is_placeholder_text(elements[0]) || is_text(elements.data(), kPlaceholderUuid);
}

}  // namespace epochgraph
