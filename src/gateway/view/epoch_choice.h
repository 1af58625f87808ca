// The rule that selects a query's epoch. A pure function of the options and the gateway's view.
#pragma once

#include <cstdint>

#include "gateway/freshness/freshness_tracker.h"
#include "gateway/query/query_types.h"
#include "gateway/view/timeline_view.h"

namespace epochgraph {

// The age of an epoch older than the gateway's first probe: 31 years. Epoch timestamps would give
// a smaller number, but one wrong clock can hold them back (journal/design/freshness.md).
inline constexpr std::int64_t kUnknownAgeMs = 1'000'000'000'000;

enum class EpochOutcome : std::uint8_t {
  kChosen,
  kExpired,           // `at_epoch` is below the horizon.
  kRefusedByRestore,  // check_restore_allows_query has the error.
  kSourceHalted,      // A halted source is beyond `max_staleness`.
  kUnknownSource,     // See find_unknown_source.
  // The others name what the query waits for.
  kAwaitingContact,    // The first confirmed probe, and the feed up to its epoch.
  kAwaitingCommit,     // An epoch newer than any that the gateway knows.
  kAwaitingPositions,  // The events of `min_positions`.
  kAwaitingClose,      // A committed epoch that is not closed yet.
  kAwaitingFreshness,  // An epoch within `max_staleness`.
};

struct EpochChoice {
  EpochOutcome outcome = EpochOutcome::kAwaitingContact;
  // The remaining fields are set with kChosen.
  const TimelineEntry* entry = nullptr;
  std::int64_t age_ms = 0;
  bool is_closed = false;
  // The age rests on a probe that was sent after `receive_time`, so no pause can raise it.
  bool is_confirmed_after_arrival = false;
  // The time of the epoch whose age is `age_ms`: `entry`, or a later one with the same graph.
  TimestampMs aged_time = 0;
};

struct EpochConstraints {
  const QueryOptions& options;
  Epoch session_epoch;
  // A clock reading taken after the request was read from its connection.
  MonotonicTime receive_time;
};

// A name in `options.fresh_sources` that is no source at the newest epoch, or nullptr.
const std::string* find_unknown_source(const QueryOptions& options, const TimelineView& timeline);

// Chooses the closed epoch where that satisfies the constraints. It chooses an unclosed one only
// while closing is stalled, and then the oldest that will do, which a slow partition may have.
EpochChoice choose_epoch(const EpochConstraints& constraints, const TimelineView& timeline,
                         const FreshnessTracker& freshness, MonotonicTime now);

}  // namespace epochgraph
