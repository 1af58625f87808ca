// The inputs of the generators that the seed does not fix, recorded for each batch. With them the
// oracle, and a later run on the same cluster, reproduce every event that was sent.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <vector>

#include "bench/payments/event_generator.h"

namespace epochgraph::bench {

struct BatchRecord {
  std::uint64_t last_seq = 0;
  TimestampMs time = 0;
  double hub_share = 0;
};

struct Timeline {
  double scale = 1;
  std::uint64_t seed = 1;
  Profile profile;
  std::vector<BatchRecord> load_batches;
  std::vector<BatchRecord> stream_batches;

  GraphShape make_shape() const { return {scale, seed, profile}; }
  std::uint64_t get_stream_position() const {
    return stream_batches.empty() ? 0 : stream_batches.back().last_seq;
  }
};

// Both throw ErrorException.
void write_timeline(const std::filesystem::path& path, const Timeline& timeline);
Timeline read_timeline(const std::filesystem::path& path);

using EventVisitor = absl::FunctionRef<void(const Event& event, std::uint64_t seq)>;

// Visits the events for which `is_selected` holds, in order, except the payments below
// `first_payment_id`. Calls `is_selected` on many threads.
void replay_load(const Timeline& timeline, const GraphShape& shape, std::uint64_t first_payment_id,
                 absl::FunctionRef<bool(const Event&)> is_selected,
                 absl::FunctionRef<void(const Event&)> visit_event);
// `generator` is new. It runs ahead on another thread, so `visit_event` must not use it.
void replay_stream(const Timeline& timeline, EventGenerator& generator, EventVisitor visit_event);

}  // namespace epochgraph::bench
