#include "storage/recovery/checkpoint_load.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <iterator>
#include <utility>
#include <vector>

#include "io/thread_scheduling.h"

#include "storage/scheduling.h"

namespace epochgraph::storage {
namespace {

constexpr std::size_t kMaxThreadCount = 32;  // More would wait for the file reader.
constexpr std::uint64_t kSpareBytesPerRegionByte = 16;
constexpr std::size_t kMaxQueuedStepCount = 2;
constexpr std::size_t kMaxRegionTaskCount = 3;
constexpr std::size_t kMaxRegionsPerTask = 16;
constexpr std::size_t kMaxSpareRegionCount = 2 * kMaxRegionTaskCount * kMaxRegionsPerTask;
// Without the indexes. A node without properties takes this many times its size in the file.
constexpr std::uint64_t kGraphBytesPerFileByte = 8;
// A parallel load buffers each node with all its edges, up to those of an unsplit hub.
constexpr std::uint64_t kMaxLoadBufferBytes = std::uint64_t{2} << 30;
// A load with little memory has short runs. One for each thread, and two more, are charged but not
// yet built, and each takes up to kMemoryBytesPerShortRun with its graph.
constexpr std::size_t kMinShortRunBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxShortRunBytes = std::size_t{6} << 20;
constexpr std::uint64_t kMemoryBytesPerShortRun = std::uint64_t{24} << 20;
constexpr std::uint64_t kQueuedRunCount = 2;

// Ownership: its pending tasks keep it alive. `reader_` and `loader_` belong to their tasks.
class CheckpointLoad : public std::enable_shared_from_this<CheckpointLoad> {
 public:
  CheckpointLoad(StorageContext& context, std::string path,
                 const CheckpointLoader::Options& options, Task on_wait,
                 CheckpointLoadHandler handler)
      : context_(context),
        loop_(context.loop),
        reader_(context.file_system, std::move(path)),
        loader_(options),
        on_wait_(std::move(on_wait)),
        handler_(std::move(handler)) {}

  void start_tasks() {
    if (!handler_) return;
    if (!is_loading_ && !steps_.empty()) load_step();
    if (!is_reading_ && !has_read_last_step_ && steps_.size() < kMaxQueuedStepCount &&
        !(is_loading_ && was_read_refused_)) {
      read_step();
    }
    const std::size_t target_count = std::min<std::size_t>(
        kMaxSpareRegionCount, std::min(unread_bytes_, context_.memory_guard.get_spare_bytes() /
                                                          kSpareBytesPerRegionByte) /
                                  MemoryRegion::kBytes);
    const std::size_t task_size = std::min(kMaxRegionsPerTask, (target_count + 3) / 4);
    while (task_size > 0 && region_task_count_ < kMaxRegionTaskCount &&
           regions_.size() + loader_region_count_ + (region_task_count_ + 1) * task_size <=
               target_count) {
      create_regions(task_size);
    }
  }

 private:
  void read_step() {
    is_reading_ = true;
    run_for_result(
        loop_, WorkerQueue::kBulk,
        [self = shared_from_this(), is_loader_idle = !is_loading_] {
          Result<CheckpointFileReader::Step> step =
              self->reader_.read_step([&](std::uint64_t byte_count, bool is_first_batch) {
                // Reading ahead leaves the memory between the two floors to the loader.
                return self->context_.memory.try_charge_bytes(is_loader_idle && is_first_batch
                                                                  ? MemoryPriority::kClosingEpoch
                                                                  : MemoryPriority::kDeferrable,
                                                              byte_count);
              });
          if (is_loader_idle && step && step->is_refused()) self->loader_.discard_indexes();
          return step;
        },
        [self = shared_from_this(),
         was_loader_idle = !is_loading_](Result<CheckpointFileReader::Step> step) {
          if (!step) return self->finish_load(step.get_error());
          self->was_read_refused_ = step->is_refused();
          if (self->was_read_refused_ && was_loader_idle)
            return self->wait_for_memory([self] { self->read_step(); });
          self->is_reading_ = false;
          self->has_read_last_step_ = step->is_last;
          self->unread_bytes_ = step->unread_bytes;
          if (!self->was_read_refused_) self->steps_.push_back(*std::move(step));
          self->start_tasks();
        });
  }

  void create_regions(std::size_t count) {
    ++region_task_count_;
    run_for_result(
        loop_, WorkerQueue::kLargeInput,
        [count] { return MemoryRegion::create_resident_regions(count); },
        [self = shared_from_this()](std::vector<MemoryRegion> regions) {
          --self->region_task_count_;
          std::ranges::move(regions, std::back_inserter(self->regions_));
          self->start_tasks();
        });
  }

  void load_step() {
    is_loading_ = true;
    for (MemoryRegion& region : std::exchange(regions_, {})) loader_.add_region(std::move(region));
    // The step takes about its own size from them.
    const std::size_t used_count = CheckpointFileReader::kStepBytes / MemoryRegion::kBytes;
    loader_region_count_ = std::max(loader_.get_spare_region_count(), used_count) - used_count;
    const auto step = std::make_shared<CheckpointFileReader::Step>(std::move(steps_.front()));
    steps_.pop_front();
    load_batches(step);
  }

  // Removes the loaded batches from `step`.
  void load_batches(const std::shared_ptr<CheckpointFileReader::Step>& step) {
    run_for_result(
        loop_, WorkerQueue::kLargeInput,
        [self = shared_from_this(), step]() -> Result<std::unique_ptr<Partition>> {
          for (std::vector<std::string>& batches = step->batches; !batches.empty();
               batches.erase(batches.begin())) {
            const std::uint64_t byte_count = kGraphBytesPerFileByte * batches.front().size();
            // Several threads load batches at once. A small one may run without a reservation.
            const Result<MemoryReservation> reservation = self->context_.memory.reserve_bytes(
                MemoryPriority::kClosingEpoch, MemoryConsumer::kReplicaLoads, byte_count);
            if (!reservation && !self->context_.memory_guard.try_charge_bytes(byte_count)) {
              self->loader_.discard_indexes();
              return std::unique_ptr<Partition>();
            }
            if (!self->context_.memory_guard.has_room_for_indexes()) self->loader_.stop_buffering();
            RETURN_IF_ERROR(load_checkpoint_batch(self->loader_, batches.front()));
          }
          if (!step->is_last) return std::unique_ptr<Partition>();
          return finish_checkpoint(self->loader_, self->reader_.get_header());
        },
        [self = shared_from_this(), step](Result<std::unique_ptr<Partition>> partition) {
          if (!partition) return self->finish_load(partition.get_error());
          if (!step->batches.empty())
            return self->wait_for_memory([self, step] { self->load_batches(step); });
          self->is_loading_ = false;
          if (*partition == nullptr) return self->start_tasks();
          self->finish_load(LoadedCheckpoint{self->reader_.get_header(), *std::move(partition)});
        });
  }

  void wait_for_memory(Task retry) {
    if (!handler_) return;
    context_.waits.record_wait(WaitingWork::kCheckpointLoad);
    on_wait_();
    loop_.start_timer(kMemoryRetryDelay, std::move(retry));
  }

  void finish_load(Result<LoadedCheckpoint> result) {
    if (handler_) std::exchange(handler_, nullptr)(std::move(result));
  }

  StorageContext& context_;
  EventLoop& loop_;
  CheckpointFileReader reader_;
  CheckpointLoader loader_;
  Task on_wait_;
  CheckpointLoadHandler handler_;  // Empty once called.
  std::deque<CheckpointFileReader::Step> steps_;
  std::vector<MemoryRegion> regions_;
  std::uint64_t unread_bytes_ = 0;
  std::size_t region_task_count_ = 0;
  std::size_t loader_region_count_ = 0;  // Those that the running step is expected to leave.
  bool is_reading_ = false;
  bool was_read_refused_ = false;  // The last read had no memory for any batch.
  bool is_loading_ = false;
  bool has_read_last_step_ = false;
};

}  // namespace

std::uint64_t estimate_load_bytes(std::uint64_t file_bytes) {
  return 2 * file_bytes + std::min(kMaxLoadBufferBytes, 5 * file_bytes);
}

CheckpointLoader::Options plan_bounded_load(std::uint64_t limit_bytes, std::size_t cpu_count) {
  // The load stops buffering at half of the reserve, so the unbuilt runs leave a quarter of it.
  const std::uint64_t run_count =
      compute_memory_reserve(limit_bytes, limit_bytes / 2) / 4 / kMemoryBytesPerShortRun;
  return {.thread_count = std::clamp<std::uint64_t>(
              std::min<std::uint64_t>(run_count - std::min(run_count, kQueuedRunCount), cpu_count),
              1, kMaxThreadCount),
          .min_run_bytes = kMinShortRunBytes,
          .max_run_bytes = kMaxShortRunBytes};
}

void start_checkpoint_load(StorageContext& context, std::string path,
                           std::optional<std::size_t> load_count, Task on_wait,
                           CheckpointLoadHandler handler) {
  CheckpointLoader::Options options;
  if (load_count) {
    options.thread_count =
        std::clamp<std::size_t>(count_available_cpus() / *load_count, 1, kMaxThreadCount);
  } else {
    options = plan_bounded_load(context.memory.get_limit_bytes(), count_available_cpus());
  }
  options.may_extend_indexes =
      std::bind_front(&MemoryGuard::try_charge_index_bytes, &context.memory_guard);
  std::make_shared<CheckpointLoad>(context, std::move(path), options, std::move(on_wait),
                                   std::move(handler))
      ->start_tasks();
}

}  // namespace epochgraph::storage
