#include "sequencer/admission/catch_up_pacer.h"

#include <algorithm>

#include "sequencer/feed/delivery_schedule.h"

namespace epochgraph {
namespace {

constexpr Duration kMinElectionInterruption = 100ms;
// Within a term, a shorter one is a late packet or a descheduled host. Those are frequent, and
// pacing triples the number of events that they delay.
constexpr Duration kMinInterruption = 250ms;
// After a longer one, freshness matters more than query latency.
constexpr Duration kMaxInterruption = 1s;
constexpr Duration kMaxCatchUpDuration = 2s;
constexpr Duration kRateWindow = 1s;
// A smaller backlog on one host is applied within a few milliseconds.
constexpr std::uint64_t kMinBacklogBytes = std::uint64_t{512} << 10;
// Fewer epochs in the window are separate requests, not a steady flow.
constexpr raft::LogIndex kMinEpochCount = 5;

}  // namespace

MonotonicTime CatchUpPacer::compute_admission_time(std::uint64_t end_offset, MonotonicTime now) {
  if (catch_up_ && now >= catch_up_->end_time) catch_up_.reset();
  if (!catch_up_ && (!last_call_time_ || now - *last_call_time_ >= kMinInterruption)) {
    catch_up_ = plan_catch_up(end_offset, now);
  }
  last_call_time_ = now;
  if (!catch_up_) return now;
  const std::chrono::duration<double> elapsed(
      static_cast<double>(end_offset - catch_up_->start_offset) / catch_up_->bytes_per_second);
  return std::min(catch_up_->end_time,
                  catch_up_->start_time + std::chrono::duration_cast<Duration>(elapsed));
}

// Epoch timestamps, unlike commit times, also date the entries that a new leader inherits.
std::optional<CatchUpPacer::CatchUp> CatchUpPacer::plan_catch_up(std::uint64_t end_offset,
                                                                 MonotonicTime now) const {
  const std::int64_t percent = settings_.catch_up_rate_percent;
  if (percent <= 100) return std::nullopt;
  const EpochRecord& newest = history_.get_last_record();
  const auto get_age = [&](raft::LogIndex index) {
    return (newest.timestamp - history_.get_record(index).timestamp) * 1ms +
           (now - newest.commit_time);
  };
  raft::LogIndex last_index = history_.get_last_index();
  while (last_index > history_.get_first_index() && !history_.get_record(last_index).has_records &&
         get_age(last_index) <= kMaxInterruption) {
    --last_index;
  }
  const Duration interruption = get_age(last_index);
  if (interruption < kMinElectionInterruption || interruption > kMaxInterruption)
    return std::nullopt;

  const EpochRecord& last = history_.get_record(last_index);
  const raft::LogIndex first_index =
      history_.find_index_at_time(last.timestamp - kRateWindow / 1ms);
  raft::LogIndex epoch_count = 0;
  for (raft::LogIndex index = first_index + 1; index <= last_index; ++index) {
    epoch_count += history_.get_record(index).has_records ? 1 : 0;
  }
  using Seconds = std::chrono::duration<double>;
  const double rate =
      static_cast<double>(last.end_offset - history_.get_record(first_index).end_offset) /
      Seconds(kRateWindow).count();
  const Topology& topology = history_.get_catalog().topology;
  const double host_share = std::min(1.0, static_cast<double>(count_colocated_replicas(topology)) /
                                              static_cast<double>(topology.partitions.size()));
  if (epoch_count < kMinEpochCount ||
      host_share * rate * Seconds(interruption).count() < kMinBacklogBytes) {
    return std::nullopt;
  }
  const Duration duration = std::min(interruption * 100 / (percent - 100), kMaxCatchUpDuration);
  return CatchUp{now, now + duration, end_offset, rate * static_cast<double>(percent) / 100};
}

}  // namespace epochgraph
