// Decides when backfill may enter the log beside live traffic, and how many bytes
// (journal/design/live-traffic-first.md).
//
// Backfill gets an extra epoch behind each regular one, so it passes through each stage while that
// is idle. Its budget follows the time from sealing to closing, whose limit derives from the value
// without backfill. Two minimums apply regardless: a tenth of the admitted bytes, and one part
// whenever no backfill is unclosed, except for the few epochs in which that value is measured.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

class BackfillLimiter {
 public:
  static constexpr std::uint64_t kUnlimitedBytes = ~std::uint64_t{0};

  // Call for each batch that arrives. The streams of one source are one producer.
  void record_arrival(std::string_view producer, IngestPriority priority, MonotonicTime now);
  // True if a producer whose last batch was live has sent it within the last 10 minutes.
  bool has_live_traffic(MonotonicTime now) const;

  // Both return 0, or at least kBackfillPartBytes. The former precede waiting live batches. The
  // latter are for an extra epoch, unless they are unlimited. Here and below, `min_interval` is the
  // epoch interval without a backlog.
  std::uint64_t get_guaranteed_bytes() const;
  std::uint64_t compute_spare_bytes(Duration min_interval, MonotonicTime now) const;
  // The earliest time of the next extra epoch. `is_log_committed` if no sealed epoch is
  // uncommitted.
  MonotonicTime get_extra_epoch_time(Duration epoch_interval, bool has_open_content,
                                     bool is_log_committed) const;

  void record_admission(IngestPriority priority, std::uint64_t byte_count);
  // Call for each epoch with content. `is_backfill_waiting` if the budget has held some back.
  void record_seal(Epoch epoch, bool is_extra, bool is_backfill_waiting, MonotonicTime now);
  void record_close(Epoch closed_epoch, Duration min_interval, MonotonicTime now);

 private:
  static constexpr std::uint64_t kMinBaselineEpochInterval = 16;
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
    bool is_baseline = false;  // Backfill was paused or absent, apart from one part.
    bool is_limited = false;   // It is an extra epoch, and the budget has held backfill back.
  };

  // The time from sealing to closing that extra epochs should rarely exceed.
  Duration compute_max_latency(Duration min_interval) const;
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
  // Of the last epoch with content.
  MonotonicTime last_seal_time_;
  bool was_last_epoch_extra_ = true;
  // The smoothed time from sealing to closing of limited epochs.
  Duration latency_{};
  Duration latency_deviation_{};
  // The smoothed time from sealing to closing without backfill.
  std::optional<Duration> baseline_;
  Duration baseline_deviation_{};
  Duration last_baseline_sample_{};
  // After this many epochs without a sample of the baseline, the backfill pauses for one. It
  // doubles with each sample that confirms the baseline.
  std::uint64_t baseline_epoch_interval_ = kMinBaselineEpochInterval;
  std::uint64_t epochs_since_baseline_ = kMinBaselineEpochInterval;
};

}  // namespace epochgraph
