// Decides how many bytes of backfill may enter the open epoch beside live traffic
// (journal/design/live-traffic-first.md).
//
// The budget of an epoch follows the time from sealing to closing: it grows while that time is
// below a target a little above its value without backfill, and shrinks otherwise. Two minimums
// apply regardless: a tenth of the admitted bytes, and one part whenever no backfill is unclosed,
// except for the few epochs in which that value is measured.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

inline double xp(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; } // XP
inline const bool kSep = xp("EG_SEP", 1); // XP

class BackfillLimiter {
 public:
  static constexpr std::uint64_t kUnlimitedBytes = ~std::uint64_t{0};

  // Call for each batch that arrives. The streams of one source are one producer.
  void record_arrival(std::string_view producer, IngestPriority priority, MonotonicTime now);
  // True if a producer whose last batch was live has sent it within the last 10 minutes.
  bool has_live_traffic(MonotonicTime now) const;

  // Both return 0, or at least kBackfillPartBytes. The former precede waiting live batches.
  std::uint64_t get_guaranteed_bytes() const;
  std::uint64_t compute_spare_bytes(Duration epoch_interval, MonotonicTime now) const;

  void record_admission(IngestPriority priority, std::uint64_t byte_count);
  // Call for each epoch with content. `is_backfill_waiting` if the budget has held some back.
  void record_seal(Epoch epoch, bool is_backfill_waiting, bool is_sample, MonotonicTime now);
  void record_close(Epoch closed_epoch, Duration epoch_interval, MonotonicTime now);

 private:
  // After this many epochs without a sample of the baseline, the backfill pauses for one.
  static constexpr std::uint64_t kBaselineEpochInterval = 256;
  // Below a part, so that the next one waits for the close of the previous one.
  static constexpr double kMinBudgetBytes = kBackfillPartBytes * 0.8;

  struct LiveProducer {
    std::string name;
    MonotonicTime arrival_time;
  };
  struct UnclosedEpoch {
    Epoch epoch;
    MonotonicTime seal_time;
    std::uint64_t backfill_bytes = 0;
    bool is_baseline = false;  // At most one part of backfill was unclosed, with its own.
    bool is_limited = false;   // Backfill was waiting, and all that was unclosed had a budget.
  };

  bool is_live_stream_steady(Duration epoch_interval, MonotonicTime now) const;
  Duration compute_max_latency(Duration epoch_interval, MonotonicTime now) const;
  void update_budget(Duration latency, Duration max_latency);
  bool needs_baseline() const;
  void update_baseline(Duration latency);

  std::vector<LiveProducer> live_producers_;  // The last two, the newest first.
  std::deque<UnclosedEpoch> unclosed_epochs_;
  Epoch unlimited_epoch_;  // The last one with backfill that was sealed without live traffic.
  std::uint64_t open_bytes_ = 0;
  std::uint64_t unclosed_bytes_ = 0;  // Includes open_bytes_.
  std::uint64_t live_bytes_ = 0;      // Those for which backfill has not had its share yet.
  double budget_bytes_ = kMinBudgetBytes;
  Duration latency_{};
  Duration latency_deviation_{};
  Duration live_gap_ = 1s;
  // The smoothed time from sealing to closing without backfill.
  std::optional<Duration> baseline_;
  Duration baseline_deviation_{};
  Duration last_baseline_sample_{};
  std::uint64_t epochs_since_baseline_ = kBaselineEpochInterval;
};

}  // namespace epochgraph
