// Regroups a batch of events into a few set-oriented statements, which is how a peer database
// ingests fastest. Applying the tables in order gives the same graph as applying the events.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/payments/event.h"

namespace epochgraph::bench {

enum class ColumnType : std::uint8_t { kInteger, kString, kBool, kFloat, kUuid };

struct EventColumn {
  std::string_view name;  // source, target, id or a property, in the order of Event.
  ColumnType type = ColumnType::kInteger;
  std::vector<std::string> cells;  // They contain no character that needs escaping.
};

// Events that differ only in their values, each for a different element.
struct EventTable {
  std::string statement_name;  // The action, the element and the properties: "upsert paid amount".
  std::vector<EventColumn> columns;
};

std::vector<EventTable> group_events(std::span<const Event> events);

// A list of rows, each a list of cells. It is valid as JSON and as Cypher.
std::string format_json_rows(const EventTable& table);

}  // namespace epochgraph::bench
