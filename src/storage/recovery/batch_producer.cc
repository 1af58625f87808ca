#include "storage/recovery/batch_producer.h"

#include "graph/checkpoint/checkpoint.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kSliceBudget = 7'500;
constexpr std::size_t kBatchBytes = std::size_t{1} << 20;
// Shorter delays accumulate in the rate limiter instead of costing a wake-up each.
constexpr Duration kMinPacingDelay = 2ms;

}  // namespace

SliceWriter make_checkpoint_slice_writer(const Replica& replica, Epoch epoch) {
  return [writer = std::make_unique<CheckpointWriter>(replica.get_partition(), epoch)](
             std::string& batch, WorkBudget budget) {
    ByteWriter(batch).write_string(writer->write_chunk(budget));
    return writer->is_done();
  };
}

BatchProducer::BatchProducer(EventLoop& loop, RateLimiter& rate_limiter, EpochPin pin,
                             SliceWriter writer)
    : loop_(loop),
      rate_limiter_(rate_limiter),
      pin_(std::move(pin)),
      writer_(std::move(writer)),
      pacing_timer_(loop, [this] { post_slice(); }) {}

void BatchProducer::produce_batch(BatchHandler handler) {
  GRAPH_CHECK(!is_producing(), "a batch is already being produced");
  handler_ = std::move(handler);
  post_slice();
}

void BatchProducer::stop_pacing() {
  is_paced_ = false;
  if (pacing_timer_.is_running()) pacing_timer_.restart_timer({});
}

void BatchProducer::post_slice() {
  loop_.post_background_task(scope_.wrap_task([this] { run_slice(); }));
}

void BatchProducer::run_slice() {
  const std::size_t previous_size = batch_.size();
  const bool is_last = writer_(batch_, kSliceBudget);
  const Duration delay =
      is_paced_ ? rate_limiter_.reserve_bytes(loop_.get_time(), batch_.size() - previous_size)
                : Duration();
  if (is_last || batch_.size() >= kBatchBytes) {
    std::exchange(handler_, nullptr)(std::exchange(batch_, {}), is_last);
  } else if (delay >= kMinPacingDelay) {
    pacing_timer_.start_if_idle(delay);
  } else {
    post_slice();
  }
}

}  // namespace epochgraph::storage
