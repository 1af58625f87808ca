#include "bench/payments/graph_loader.h"

#include "bench/driver/clock.h"

namespace epochgraph::bench {
namespace {

constexpr std::size_t kPrefetchCount = 6;
constexpr Duration kReportInterval = 10s;
// The rate estimate starts from this many events in this time.
constexpr double kPriorEventCount = 100'000;
constexpr double kPriorSeconds = 0.05;

}  // namespace

TimestampMs predict_load_end(MonotonicTime start_time, std::uint64_t confirmed_count,
                             std::uint64_t total_count) {
  const double rate = (static_cast<double>(confirmed_count) + kPriorEventCount) /
                      (convert_to_seconds(get_monotonic_time() - start_time) + kPriorSeconds);
  return get_wall_time_ms() +
         static_cast<TimestampMs>(1000 * static_cast<double>(total_count - confirmed_count) / rate);
}

GraphLoader::GraphLoader(const GraphShape& shape, Timeline& timeline, BatchFormatter format_batch,
                         const LoadShard& shard)
    : shape_(shape),
      timeline_(timeline),
      format_batch_(std::move(format_batch)),
      shard_(shard),
      event_count_((shape.get_size().count_elements() + shard.count - 1 - shard.index) /
                   shard.count) {
  if (shard.load_end_time) {
    timeline.load_batches.push_back({shape.get_size().count_elements(), *shard.load_end_time});
  }
}

EventBatch GraphLoader::take_batch(std::uint64_t max_event_count) {
  if (started_seq_ == 0) report_time_ = start_time_ = get_monotonic_time();
  while (batches_.size() < kPrefetchCount && started_seq_ < event_count_) {
    start_batch(max_event_count);
  }
  EventBatch batch = batches_.front().get();
  batches_.pop_front();
  taken_seq_ = batch.last_seq;
  return batch;
}

void GraphLoader::observe_confirmation(std::uint64_t seq, MonotonicTime time) {
  confirmed_seq_ = seq;
  if (time - report_time_ < kReportInterval) return;
  report_time_ = time;
  fmt::print(stderr, "  loaded {} of {} nodes and edges ({:.0f}/s)\n", seq, event_count_,
             static_cast<double>(seq) / convert_to_seconds(time - start_time_));
}

void GraphLoader::start_batch(std::uint64_t max_event_count) {
  const BatchRecord record = {.last_seq = std::min(started_seq_ + max_event_count, event_count_),
                              .time = shard_.load_end_time.value_or(
                                  predict_load_end(start_time_, confirmed_seq_, event_count_))};
  if (!shard_.load_end_time) timeline_.load_batches.push_back(record);
  batches_.push_back(std::async(std::launch::async, [this, record, first_index = started_seq_] {
    std::vector<Event> events;
    for (std::uint64_t index = first_index; index < record.last_seq; ++index) {
      events.push_back(shape_.make_initial_event(index * shard_.count + shard_.index, record.time));
    }
    EventBatch batch = {.last_seq = record.last_seq};
    format_batch_(events, first_index + 1, batch.body);
    return batch;
  }));
  started_seq_ = record.last_seq;
}

}  // namespace epochgraph::bench
