// The simulation's events and their expected effect. Shares no code with the server.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/random.h"

namespace epochgraph::simulation {

// Accounts have int ids; the device with number n has the id "d<n>".
// Each stream has one ledger, whose POSTED edges are self-loops with random ids.
std::string make_schema_json();
inline constexpr TimestampMs kSentTtlMs = 3000;

// Each stream uses its own node numbers, so the graph does not depend on how streams interleave.
inline constexpr std::int64_t kNodesPerStream = 8;

// In schema order. Devices and ledgers have none.
using Properties = std::array<std::optional<std::int64_t>, 3>;
// Accounts and USED edges have the string `note`. The value n stands for n padded to n digits.
inline constexpr std::size_t kNoteIndex = 2;

enum class ElementKind : std::uint8_t { kAccount, kDevice, kLedger, kUsed, kSent, kPosted };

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
};

// Includes expired edges: every upsert of SENT sets all properties, so expiry is only a filter.
using ReferenceGraph = std::map<ElementKey, Properties>;

Event generate_event(Random& random, std::size_t stream_index, TimestampMs wall_time);
std::string format_event_line(const Event& event, std::uint64_t seq);
void apply_event(const Event& event, ReferenceGraph& graph);

}  // namespace epochgraph::simulation
