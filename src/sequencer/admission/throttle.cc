#include "sequencer/admission/throttle.h"

#include <algorithm>

#include "sequencer/admission/resource_limits.h"

namespace epochgraph {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr int kMinSmoothAdvanceCount = 16;
constexpr std::uint64_t kMaxUncommittedBytes = std::uint64_t{32} << 20;
// The window of an idle partition. The costliest events of this size take under a second.
constexpr std::uint64_t kMinWindowBytes = std::uint64_t{256} << 10;
constexpr TimestampMs kRecentRateIntervalMs = 2000;
// A partition at its limit spends one part in this many on the backlog of a stall.
constexpr std::uint64_t kCatchUpDivisor = 10;
// Once the events since the stall take this long to apply, admission waits for the backlog's end.
constexpr std::chrono::duration<double> kMaxCatchUpDelay = 1500ms;

}  // namespace

BatchCost CostLimits::compute_room(std::uint64_t end_offset) const {
  const auto compute_bytes = [&](const IngestLimit& limit) {
    return limit.end_offset - std::min(limit.end_offset, end_offset);
  };
  return {compute_bytes(log), compute_bytes(memory), compute_bytes(disk)};
}

const IngestLimit& CostLimits::find_tightest(const BatchCost& cost) const {
  const auto compute_margin = [](const IngestLimit& limit, std::uint64_t byte_count) {
    return std::pair(static_cast<std::int64_t>(limit.end_offset - byte_count), &limit);
  };
  return *std::ranges::min(
              {compute_margin(memory, cost.memory_bytes), compute_margin(disk, cost.disk_bytes),
               compute_margin(log, cost.log_bytes)},
              {}, [](const auto& margin) { return margin.first; })
              .second;
}

void CostLimits::charge_surcharge(const BatchCost& cost) {
  memory.end_offset -= std::min(memory.end_offset, cost.memory_bytes - cost.log_bytes);
  disk.end_offset -= std::min(disk.end_offset, cost.disk_bytes - cost.log_bytes);
}

std::string describe_limit(const IngestLimits& limits, const BatchCost& cost, bool adds_data) {
  const CostLimits& costs = adds_data ? limits.growth_costs : limits.any_batch_costs;
  const IngestLimit& limit = costs.find_tightest(cost);
  const std::uint64_t charged_bytes = &limit == &costs.memory ? cost.memory_bytes
                                      : &limit == &costs.disk ? cost.disk_bytes
                                                              : cost.log_bytes;
  std::string description = describe_limit(limit);
  if (!adds_data)
    description += fmt::format(" and {} KiB of deletes", limit.headroom.total_log_bytes >> 10);
  return fmt::format("{}; the request counts as {} KiB", description, charged_bytes >> 10);
}

std::string describe_limit(const IngestLimit& limit) {
  switch (limit.reason) {
    case ThrottleReason::kSlowPartition:
      return fmt::format("partition {} applies events more slowly than they arrive",
                         limit.partition);
    case ThrottleReason::kUnclosedBytes:
      return fmt::format("the backlog of partition {} has reached max_unclosed_bytes",
                         limit.partition);
    case ThrottleReason::kSlowCommit:
      return "the sequencers commit events more slowly than they arrive";
    case ThrottleReason::kLogSize:
      return "the sequencers' log has reached max_log_bytes";
    case ThrottleReason::kResource:
      return fmt::format(
          "node {} is low on {}: {} of {} MiB are available ({}) and {} MiB are reserved, which "
          "leaves room for {} KiB of new events",
          limit.server_name, limit.headroom.kind == ResourceKind::kDisk ? "disk space" : "memory",
          limit.headroom.available_bytes >> 20, limit.headroom.limit_bytes >> 20,
          get_resource_name(limit.headroom.kind), limit.headroom.reserve_bytes >> 20,
          limit.headroom.growth_log_bytes >> 10);
  }
  return "unknown reason";
}

IngestLimits Throttle::compute_limits(const EpochHistory& history, std::span<const ServerId> voters,
                                      const ProgressTable& progress, std::uint64_t end_offset,
                                      MonotonicTime now) {
  std::vector<PartitionLoad> loads;
  for (PartitionId partition; partition.value < history.get_catalog().get_partition_count();
       ++partition) {
    loads.push_back(
        {history.get_record(progress.get_durable_index(partition)).end_offset,
         progress.is_stalled(partition, now) && !progress.is_progressing(partition, now)});
  }
  const EpochRecord& last = history.get_last_record();
  const std::uint64_t recent_bytes =
      last.end_offset -
      history.get_record(history.find_index_at_time(last.timestamp - kRecentRateIntervalMs))
          .end_offset;
  const LogOffsets offsets{history.get_record(history.get_first_index()).end_offset,
                           last.end_offset, end_offset,
                           static_cast<double>(recent_bytes) * 1000 / kRecentRateIntervalMs};
  IngestLimits limits{compute_limit(loads, offsets, now)};
  if (!std::exchange(has_earlier_surcharges_, true)) load_earlier_surcharges(history);
  ledger_.trim_to(offsets.first);
  apply_resource_limits(history, voters, progress, ledger_, now, limits);
  return limits;
}

void Throttle::load_earlier_surcharges(const EpochHistory& history) {
  for (raft::LogIndex index = history.get_first_index(); index < history.get_last_index();
       ++index) {
    ledger_.record_surcharge(history.get_record(index).end_offset,
                             history.get_record(index + 1).surcharge);
  }
}

void Throttle::charge_batch(std::uint64_t epoch_offset, const BatchCost& cost,
                            IngestLimits& limits) {
  const Surcharge surcharge = cost.get_surcharge();
  ledger_.record_surcharge(epoch_offset, surcharge);
  epoch_surcharge_.memory_bytes += surcharge.memory_bytes;
  epoch_surcharge_.disk_bytes += surcharge.disk_bytes;
  limits.growth_costs.charge_surcharge(cost);
  limits.any_batch_costs.charge_surcharge(cost);
}

IngestLimit Throttle::compute_limit(std::span<const PartitionLoad> loads, const LogOffsets& log,
                                    MonotonicTime now) {
  IngestLimit limit{log.committed + kMaxUncommittedBytes, ThrottleReason::kSlowCommit};
  const auto lower_limit = [&](const IngestLimit& other) {
    if (other.end_offset < limit.end_offset) limit = other;
  };
  lower_limit({log.first + settings_.max_log_bytes, ThrottleReason::kLogSize});
  for (PartitionId partition; partition.value < loads.size(); ++partition) {
    const PartitionLoad& load = loads[partition.value];
    if (partition.value == windows_.size()) {
      // A new leader does not know the past, so it treats the backlog as that of a stall.
      windows_.push_back({now, load.durable_offset, log.recent_bytes_per_second,
                          load.durable_offset, log.end - load.durable_offset, log.end});
    }
    const std::uint64_t window_bytes = update_window(windows_[partition.value], load, log.end, now);
    lower_limit({load.durable_offset + settings_.max_unclosed_bytes, ThrottleReason::kUnclosedBytes,
                 partition});
    if (!load.is_stalled) {
      const bool is_behind = load.durable_offset < log.committed;
      lower_limit({load.durable_offset + window_bytes,
                   is_behind ? ThrottleReason::kSlowPartition : ThrottleReason::kSlowCommit,
                   partition});
    }
  }
  return limit;
}

std::uint64_t Throttle::update_window(Window& window, const PartitionLoad& load,
                                      std::uint64_t end_offset, MonotonicTime now) const {
  // A partition's majority can fall back when its replicas change.
  window.durable_offset = std::min(window.durable_offset, load.durable_offset);
  window.sample_offset = std::min(window.sample_offset, load.durable_offset);
  const std::uint64_t backlog_bytes = end_offset - load.durable_offset;
  const std::uint64_t repaid_bytes =
      (load.durable_offset - window.durable_offset) / kCatchUpDivisor;
  const bool has_advanced = load.durable_offset > window.durable_offset;
  window.durable_offset = load.durable_offset;
  window.inherited_bytes -= std::min(window.inherited_bytes, repaid_bytes);
  window.inherited_bytes =
      load.is_stalled ? backlog_bytes : std::min(window.inherited_bytes, backlog_bytes);
  if (load.is_stalled) window.stall_end_offset = end_offset;

  const std::chrono::duration<double> elapsed = now - window.sample_time;
  // A sample of few advances ends with one, or the bytes of a slow epoch would count as a peak.
  window.advance_count += has_advanced ? 1 : 0;
  const bool can_end_sample =
      has_advanced || backlog_bytes == 0 || window.advance_count >= kMinSmoothAdvanceCount;
  if (load.is_stalled || (elapsed >= kSampleInterval && can_end_sample)) {
    if (!load.is_stalled) {
      const auto applied_bytes = static_cast<double>(load.durable_offset - window.sample_offset);
      window.bytes_per_second = (window.bytes_per_second + applied_bytes / elapsed.count()) / 2;
    }
    window.sample_time = now;
    window.advance_count = 0;
    window.sample_offset = load.durable_offset;
  }
  const auto lag_bytes = static_cast<std::uint64_t>(
      window.bytes_per_second * static_cast<double>(settings_.target_lag_ms) / 1000);
  // A small window may be limited by latency rather than by the rate, so it gets twice the lag.
  const std::uint64_t small_window_bytes = std::min<std::uint64_t>(
      settings_.min_backlog_bytes, std::max(kMinWindowBytes, 2 * lag_bytes));
  const std::uint64_t catch_up_end_offset =
      window.stall_end_offset +
      static_cast<std::uint64_t>(window.bytes_per_second * kMaxCatchUpDelay.count());
  const std::uint64_t catch_up_bytes =
      catch_up_end_offset - std::min(catch_up_end_offset, load.durable_offset);
  return std::min(window.inherited_bytes, catch_up_bytes) + std::max(small_window_bytes, lag_bytes);
}

}  // namespace epochgraph
