#include "storage/recovery/batch_producer.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kSliceBudget = 7'500;
constexpr int kSlicesPerTask = 4;
constexpr std::size_t kBatchBytes = std::size_t{1} << 20;
// Shorter delays accumulate in the rate limiter instead of costing a wake-up each.
constexpr Duration kMinPacingDelay = 2ms;

}  // namespace

SliceWriter make_checkpoint_slice_writer(const Replica& replica, Epoch epoch,
                                         std::optional<CheckpointSection> section) {
  return [writer = std::make_unique<CheckpointWriter>(*replica.lock_partition(), epoch, section)](
             std::string& batch, WorkBudget budget) {
    ByteWriter(batch).write_string(writer->write_chunk(budget));
    return writer->is_done();
  };
}

BatchProducer::BatchProducer(EventLoop& loop, RateLimiter& rate_limiter, EpochPin pin,
                             SliceWriter writer)
    : loop_(loop),
      rate_limiter_(rate_limiter),
      state_(std::make_shared<State>(State{std::move(pin), std::move(writer), {}})),
      pacing_timer_(loop, [this] { start_slices(); }) {}

void BatchProducer::produce_batch(BatchHandler handler) {
  GRAPH_CHECK(!is_producing(), "a batch is already being produced");
  handler_ = std::move(handler);
  start_slices();
}

void BatchProducer::stop_pacing() {
  is_paced_ = false;
  if (pacing_timer_.is_running()) pacing_timer_.restart_timer({});
}

void BatchProducer::start_slices() {
  run_for_result(
      loop_, WorkerQueue::kCompute,
      [state = state_] {
        for (int count = 0; count < kSlicesPerTask && state->batch.size() < kBatchBytes; ++count) {
          const PartitionLock partition = state->pin.get_replica().lock_partition();
          if (state->writer(state->batch, kSliceBudget)) return true;
        }
        return false;
      },
      scope_.wrap_task([this, previous_size = state_->batch.size()](bool is_last) {
        finish_slices(previous_size, is_last);
      }));
}

void BatchProducer::finish_slices(std::size_t previous_size, bool is_last) {
  std::string& batch = state_->batch;
  const Duration delay =
      is_paced_ ? rate_limiter_.reserve_bytes(loop_.get_time(), batch.size() - previous_size)
                : Duration();
  if (is_last || batch.size() >= kBatchBytes) {
    std::exchange(handler_, nullptr)(std::exchange(batch, {}), is_last);
  } else if (delay >= kMinPacingDelay) {
    pacing_timer_.start_if_idle(delay);
  } else {
    start_slices();
  }
}

}  // namespace epochgraph::storage
