// The simulation's events and their expected effect. Shares no code with the server.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/random.h"

namespace epochgraph::simulation {

// What a run uses besides plain upserts and deletes.
struct DataFeatures {
  bool has_merge_rules = false;
  bool has_latest_by = false;  // Selects other merge rules.
  bool has_suppression = false;
  bool has_conditional_upserts = false;
  bool has_schema_changes = false;
};

// The part of the schema that changes. An event that depends on it is "versioned": it stores the
// index of its version, and is accepted before the next version is sent.
struct SchemaVersion {
  bool has_tag = false;        // A property of accounts and USED edges.
  bool has_linked = false;     // An edge type between accounts.
  std::int64_t ttl_hours = 0;  // Of LINKED; even, and 0 for none. The edges' ages are odd.
};
SchemaVersion draw_schema_version(Random& random);
// Each version adds a label, so a catalog shows the number of its versions.
inline constexpr std::size_t kFirstLabelCount = 3;

// Accounts have int ids; the device with number n has the id "d<n>".
// Each stream has one ledger, whose POSTED edges are self-loops with random ids.
std::string make_schema_json(const DataFeatures& features, std::span<const SchemaVersion> versions);
inline constexpr TimestampMs kSentTtlMs = 3000;

// Each stream uses its own node numbers, so the graph does not depend on how streams interleave.
inline constexpr std::int64_t kNodesPerStream = 8;

// In schema order. Devices and ledgers have none.
using Properties = std::array<std::optional<std::int64_t>, 4>;
// Accounts and USED edges have the string `note`. The value n stands for n padded to n digits.
inline constexpr std::size_t kNoteIndex = 2;
// In accounts and in USED and LINKED edges, the index of a SchemaVersion. It is not sent for
// LINKED.
inline constexpr std::size_t kTagIndex = 3;

// The `to` of a kSuppression is the kind of its node.
enum class ElementKind : std::uint8_t {
  kAccount,
  kDevice,
  kLedger,
  kUsed,
  kSent,
  kPosted,
  kLinked,
  kSuppression
};

struct ElementKey {
  ElementKind kind = ElementKind::kAccount;
  std::int64_t from = 0;  // Or the node's number.
  std::int64_t to = 0;
  std::int64_t edge_id = 0;
  auto operator<=>(const ElementKey&) const = default;
};

struct Event {
  bool is_delete = false;
  ElementKey key;
  // By property index; an absent index is not part of the event.
  std::map<std::size_t, std::optional<std::int64_t>> updates;
  bool is_suppressing = false;  // A node delete whose suppression outlasts the run.
  bool is_conditional = false;
};

// Includes expired edges: every upsert of SENT sets all properties, so expiry is only a filter.
using ReferenceGraph = std::map<ElementKey, Properties>;

// The event is versioned only if `stable_versions`, which end with the current one, are not empty.
Event generate_event(Random& random, std::size_t stream_index, TimestampMs wall_time,
                     const DataFeatures& features, std::span<const SchemaVersion> stable_versions);
std::string format_event_line(const Event& event, std::uint64_t seq);

enum class EventEffect : std::uint8_t {
  kPlain,
  kMerged,
  kSuppressed,
  kConditionMet,
  kConditionFailed
};
EventEffect apply_event(const Event& event, const DataFeatures& features, ReferenceGraph& graph);
// Removes what any of `versions` has dropped or expired.
void apply_schema_versions(std::span<const SchemaVersion> versions, ReferenceGraph& graph);

}  // namespace epochgraph::simulation
