#include "sequencer/log/epoch_pacer.h"

#include <algorithm>

#include "sequencer/feed/delivery_schedule.h"

namespace epochgraph {
namespace {

constexpr Duration kMaxInterval = 200ms;
// Only servers that share a host, and so its disk, need a longer interval for their number.
constexpr Duration kMaxDistributedInterval = 100ms;
constexpr Duration kMinIdleInterval = 50ms;
constexpr Duration kMaxIdleInterval = 100ms;
constexpr int kIdleIntervalFactor = 4;
// The interval is at least the closing latency divided by this.
constexpr int kEpochsInFlight = 3;
// A longer latency is a stall, which a longer interval would not relieve.
constexpr Duration kMaxLatencySample = 600ms;
constexpr int kSmoothingDivisor = 8;
// A close waits this long for the next epoch, whose write would otherwise wait for its record's.
constexpr Duration kMaxRecordDelay = 2ms;

}  // namespace

void EpochPacer::set_topology(const Topology& topology) {
  const auto server_count =
      std::ranges::count(topology.servers, true, &ServerDescriptor::is_storage);
  std::int64_t replica_count = 0;
  for (const PartitionPlacement& placement : topology.partitions) {
    replica_count += std::ssize(placement.replicas);
  }
  const Duration per_server_interval = settings_.epoch_interval_per_server_us * 1us;
  fan_out_interval_ =
      std::max<Duration>({std::min(per_server_interval * server_count, kMaxDistributedInterval),
                          per_server_interval * count_colocated_storage_servers(topology),
                          settings_.epoch_interval_per_replica_us * replica_count * 1us});
}

void EpochPacer::record_seal(Epoch epoch, bool has_content, MonotonicTime now) {
  last_seal_time_ = now;
  has_unrecorded_close_ = false;
  if (!has_content) return;
  last_content_time_ = now;
  content_epoch_ = epoch;
  while (!unclosed_seals_.empty() && now - unclosed_seals_.front().second > kMaxLatencySample) {
    unclosed_seals_.pop_front();
  }
  unclosed_seals_.emplace_back(epoch, now);
}

void EpochPacer::record_extra_seal(Epoch epoch, MonotonicTime now) {
  const std::optional<MonotonicTime> content_time = last_content_time_;
  record_seal(epoch, true, now);
  last_content_time_ = content_time;
}

void EpochPacer::record_close(Epoch closed_epoch, MonotonicTime now) {
  // Epochs that close together give one sample, so that one slow sync has little effect.
  std::optional<Duration> latency;
  for (; !unclosed_seals_.empty() && unclosed_seals_.front().first <= closed_epoch;
       unclosed_seals_.pop_front()) {
    latency = std::min(now - unclosed_seals_.front().second, kMaxLatencySample);
  }
  if (!latency) return;
  close_latency_ += (*latency - close_latency_) / kSmoothingDivisor;
  has_unrecorded_close_ = true;
}

Duration EpochPacer::get_interval() const {
  return std::clamp(close_latency_ / kEpochsInFlight, get_min_interval(), kMaxInterval);
}

Duration EpochPacer::get_min_interval() const {
  return std::min(kMaxInterval,
                  std::max<Duration>(settings_.min_epoch_interval_ms * 1ms, fan_out_interval_));
}

bool EpochPacer::is_close_record_due(bool has_content, MonotonicTime now) const {
  return has_unrecorded_close_ &&
         (!has_content || get_seal_time(true, now) > now + kMaxRecordDelay);
}

MonotonicTime EpochPacer::get_seal_time(bool has_content, MonotonicTime now) const {
  if (!last_seal_time_) return now;
  const Duration interval = get_interval();
  if (has_content) return last_content_time_ ? *last_content_time_ + interval : now;
  if (has_unrecorded_close_) return now;
  return *last_seal_time_ + std::max(interval, std::clamp(kIdleIntervalFactor * interval,
                                                          kMinIdleInterval, kMaxIdleInterval));
}

}  // namespace epochgraph
