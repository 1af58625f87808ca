// The events and schemas of schema_change_test.cc, and their expected effect. Shares no code with
// the server. A row is the JSON text of a list.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "simulator/random.h"

namespace epochgraph::simulation {

using RowSet = std::multiset<std::string>;

// An event whose effect does not depend on its order: every property has a merge rule, and every
// delete has suppress_for.
struct CommutativeEvent {
  static CommutativeEvent draw_event(Random& random);
  // The fields of the event, except for "seq".
  std::string format_fields() const;

  // Both are set for an edge.
  std::optional<std::int64_t> card;
  std::optional<std::int64_t> device;
  bool is_delete = false;
  std::int64_t value = 0;
  std::int64_t version = 0;
};

// Both return compute_card_rows. The second one reads the replicated properties of the cards.
inline constexpr std::array<std::string_view, 2> kCardQueries = {
    "MATCH (c:Card) WITH c LIMIT 99 MATCH (c)-[r:USED]->(d) "
    "RETURN [c.id, d.id, r.status, r.total, r.low, c.status, c.total, c.low]",
    "MATCH (d:Device) WITH d LIMIT 99 MATCH (c)-[r:USED]->(d) "
    "RETURN [c.id, d.id, r.status, r.total, r.low, c.status, c.total, c.low]"};
RowSet compute_card_rows(std::span<const CommutativeEvent> events);

// Valid under every schema of an ItemModel. Returns its compute_rows.
inline constexpr std::string_view kItemQuery =
    "MATCH (a:Item)-[r]-(:Item) RETURN [a.id, r.id, size(keys(a)) - 1]";

// Two Item nodes whose property, edge type and TTL are dropped and added again.
class ItemModel {
 public:
  // Applies a random change, and returns the whole schema. Each has one more label, so that a
  // delayed request cannot restore an earlier one.
  std::string change_schema(Random& random);
  // Applies a random event, and returns its fields.
  std::string add_event(Random& random, TimestampMs start_time);
  RowSet compute_rows() const;

  static constexpr std::size_t kFixedLabelCount = 3;

 private:
  void expire_edges();

  std::string added_labels_;
  std::int64_t ttl_hours_ = 0;  // 0 without a TTL.
  bool declares_note_ = false;
  bool declares_temporary_type_ = false;
  bool has_item_ = false;  // Item 0 exists.
  bool has_note_ = false;
  std::int64_t last_edge_id_ = 0;
  std::map<std::int64_t, std::int64_t> edge_ages_;  // In hours, by id; 0 for the temporary type.
};

}  // namespace epochgraph::simulation
