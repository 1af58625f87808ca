#include "storage/reads/read_service.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/defect.h"
#include "query/execution/execution_context.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kSliceBudget = 20'000;
// Every short read can wait for one background slice in each of its rounds.
constexpr WorkBudget kBackgroundSliceBudget = 5'000;
// Work that FragmentExecution does not count: for each read, for its payload, for a compilation.
constexpr WorkBudget kReadCost = 250;
constexpr WorkBudget kRefusalCost = 50;
constexpr std::size_t kPayloadBytesPerRow = 8;
constexpr WorkBudget kCompileCost = kSliceBudget;
// An interactive read moves to the background after this many slices.
constexpr std::int64_t kMaxShortSliceCount = 32;
// Only the first reads of a queue take turns, which bounds the memory of partial results.
constexpr std::size_t kMaxInterleavedReads = 4;
constexpr Duration kInteractiveLoadTimeout = 100ms;
constexpr Duration kPeriodicInterval = 1s;
constexpr Duration kMaxBackgroundPause = 20ms;
constexpr std::size_t kMaxIdleExecutions = 16;
// A larger read has enough rows to overlap its own cache misses.
constexpr std::size_t kMaxBatchedPayloadBytes = 2048;
constexpr std::size_t kMaxHeldReads = 8192;
constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;
// A gateway for which more replies than this are unsent gets refusals instead.
constexpr std::size_t kMaxUnsentBytes = std::size_t{64} << 20;
// Smaller replies are sent without that test, once their read has started.
constexpr std::size_t kLargeReplyBytes = 64 << 10;
constexpr std::chrono::microseconds kMaxTimeout = 24h;

bool can_join_batch(const ReadRequest& request) {
  return request.priority == ReadPriority::kInteractive && request.kind == ReadKind::kQuery &&
         request.payload.size() <= kMaxBatchedPayloadBytes;
}

// The caller has pinned `epoch`, which keeps the snapshot's timestamp and catalog valid.
Result<Snapshot> open_snapshot(const Partition& partition, Epoch epoch) {
  const ReadLatchScope latch_scope;
  partition.get_latch().hold_shared();
  return partition.get_snapshot(epoch);
}

std::size_t sum_payload_bytes(const std::deque<std::unique_ptr<ReadExecution>>& queue) {
  std::size_t byte_count = 0;
  for (const auto& execution : queue) byte_count += execution->get_payload_bytes();
  return byte_count;
}

}  // namespace

ReadService::ReadService(ServerContext context, const StorageSettings& settings,
                         SharedReplicas& replicas)
    : context_(std::move(context)),
      settings_(settings),
      replicas_(replicas, context_.loop, [this] { retry_held_reads(); }),
      plan_cache_(settings.query),
      backlog_(kSliceBudget),
      backlog_timer_(context_.loop, [this] { run_backlog(); }),
      hold_timer_(context_.loop, [this] { retry_held_reads(); }),
      short_slice_timer_(context_.loop, [this] { run_next_slice(short_reads_); }),
      long_pause_timer_(context_.loop, [this] { schedule_slices(); }),
      periodic_timer_(context_.loop, [this] { run_periodic_tasks(); }) {
  periodic_timer_.start_if_idle(kPeriodicInterval);
}

void ReadService::append_samples(MetricSamples& samples) const {
  metrics_.append_samples(samples);
  const std::size_t queued_count =
      backlog_.get_read_count() + short_reads_.size() + long_reads_.size();
  samples.push_back({"storage_queued_reads", "Sub-requests in the backlog, and long ones.",
                     MetricType::kGauge, static_cast<double>(queued_count)});
}

void ReadService::handle_request(ServerId sender, const ReadRequest& request) {
  ++metrics_.read_count;
  const MonotonicTime now = context_.loop.get_time();
  if (request.priority == ReadPriority::kInteractive) last_interactive_read_time_ = now;
  const AcceptedRead read{sender, request, now + std::clamp(request.timeout, 0us, kMaxTimeout)};
  if (!can_join_batch(request) || !backlog_.is_empty()) {
    if (!try_admit_read(read)) hold_read(read);
    return;
  }
  StoredRead& arrival = arrivals_[arrival_count_++];
  arrival.read = read;
  arrival.payload = request.payload;
  if (arrival_count_ == arrivals_.size()) return admit_arrivals();
  if (std::exchange(is_admission_scheduled_, true)) return;
  context_.loop.defer_task([this] {
    is_admission_scheduled_ = false;
    admit_arrivals();
  });
}

void ReadService::admit_arrivals() {
  for (StoredRead& arrival : std::span(arrivals_).first(std::exchange(arrival_count_, 0))) {
    if (!try_admit_read(arrival.bind_payload(), true)) hold_read(arrival.read);
  }
  iteration_work_ += run_batch();
}

WorkBudget ReadService::run_batch() {
  ReadExecution::run_first_slices(batch_, kSliceBudget);
  WorkBudget work = 0;
  for (ExecutionPtr& execution : batch_) {
    work += execution->get_slice_work();
    backlog_.charge_work(execution->get_read(), execution->get_slice_work());
    if (execution->is_fragment_done()) {
      finish_execution(std::move(execution), ReadStatus::kOk);
    } else {
      queue_execution(std::move(execution));
    }
  }
  batch_.clear();
  return work;
}

WorkBudget ReadService::get_iteration_budget() const {
  return std::min(settings_.read_work_per_iteration, kUnlimitedWork / kRowCost) * kRowCost;
}

bool ReadService::try_admit_read(const AcceptedRead& read, bool joins_batch) {
  if (is_epoch_pending(read.request)) return false;
  if (iteration_work_ < get_iteration_budget() && backlog_.is_empty()) {
    if (iteration_work_ == 0) context_.loop.defer_task([this] { iteration_work_ = 0; });
    iteration_work_ += start_read(read, joins_batch);
  } else if (backlog_.try_push_read(read)) {
    ++metrics_.backlogged_read_count;
    backlog_timer_.start_if_idle({});
  } else {
    send_reply(read, ReadStatus::kOverloaded);
  }
  return true;
}

void ReadService::run_backlog() {
  const WorkBudget budget = get_iteration_budget();
  WorkBudget start_work = 0;
  WorkBudget continuation_work = 0;
  while (!backlog_.is_empty() && start_work + continuation_work < budget) {
    // Reads that have started get half of the work. They would otherwise all time out.
    if (continuation_work < start_work && !short_reads_.empty()) {
      continuation_work += kReadCost + run_next_slice(short_reads_);
    } else {
      start_work += start_backlogged_reads(budget - start_work - continuation_work);
    }
  }
  if (!backlog_.is_empty()) backlog_timer_.start_if_idle({});
}

WorkBudget ReadService::start_backlogged_reads(WorkBudget budget) {
  const MonotonicTime now = context_.loop.get_time();
  std::array<StoredRead, FragmentExecution::kMaxBatchSize> reads;  // Outlive run_batch.
  WorkBudget total_work = 0;
  for (StoredRead& stored : reads) {
    if (backlog_.is_empty() || total_work >= budget) break;
    stored = backlog_.pop_read();
    const AcceptedRead& read = stored.bind_payload();
    WorkBudget work = kRefusalCost;
    if (now >= read.deadline) {
      send_reply(read, ReadStatus::kTimedOut);
    } else if (is_epoch_pending(read.request)) {
      hold_read(read);
    } else {
      work = start_read(read, can_join_batch(read.request));
    }
    backlog_.charge_work(read, work);
    total_work += work;
  }
  return total_work + run_batch();
}

bool ReadService::is_epoch_pending(const ReadRequest& request) {
  const Replica* replica = replicas_.get_directory().find_replica(request.partition);
  const bool is_closed = request.is_epoch_closed || request.epoch <= replicas_.get_closed_epoch();
  return replica != nullptr &&
         check_readable(*replica, request.epoch, is_closed) == ReadStatus::kNotYetApplied &&
         replica->get_readable_epochs().is_serving;
}

WorkBudget ReadService::start_read(AcceptedRead read, bool joins_batch) {
  const auto refuse_read = [&](ReadStatus status) {
    send_reply(read, status);
    return kRefusalCost;
  };
  if (is_connection_full(read.sender)) return refuse_read(ReadStatus::kOverloaded);
  ReadRequest& request = read.request;
  ReaderPin pin(replicas_, request.epoch);
  const Replica* replica = pin.get_directory().find_replica(request.partition);
  if (replica == nullptr) {
    const bool is_hosted =
        std::ranges::count(pin.get_directory().hosted_partitions, request.partition) > 0;
    return refuse_read(is_hosted ? ReadStatus::kRecovering : ReadStatus::kNotHosted);
  }
  if (request.epoch <= replicas_.get_closed_epoch()) request.is_epoch_closed = true;
  if (check_readable(*replica, request.epoch, request.is_epoch_closed) != ReadStatus::kOk) {
    // A replica that was copied recently lacks epochs that the cluster still retains.
    const bool is_expired = request.epoch < replicas_.get_horizon();
    return refuse_read(is_expired ? ReadStatus::kExpired : ReadStatus::kRecovering);
  }
  if (is_defect_injected(Defect::kReadHopAtLatestEpoch)) {
    request.epoch = replica->get_readable_epochs().applied_epoch;
    request.is_epoch_closed = true;
  }
  const Result<Snapshot> snapshot = open_snapshot(replica->get_partition(), request.epoch);
  // The epoch has just been released, or its number is in a gap between two epochs.
  if (!snapshot) return refuse_read(ReadStatus::kExpired);
  WorkBudget work =
      kReadCost + static_cast<WorkBudget>(request.payload.size() / kPayloadBytesPerRow) * kRowCost;
  record_work(work);
  if (request.payload.size() > kMaxInlineCompileBytes && request.kind == ReadKind::kQuery &&
      wait_for_plan(read, snapshot->get_catalog())) {
    return work;
  }

  if (idle_executions_.empty()) {
    idle_executions_.push_back(std::make_unique<ReadExecution>(settings_.query, plan_cache_));
  }
  ExecutionPtr execution = std::move(idle_executions_.back());
  idle_executions_.pop_back();
  if (const Status started = execution->begin_read(read, std::move(pin), *snapshot); !started) {
    send_error(read, ReadStatus::kQueryError, started.get_error());
    return work;
  }
  const std::uint64_t compile_count = plan_cache_.get_compile_count();
  if (joins_batch) {
    batch_.emplace_back(std::move(execution))->start_fragment();
  } else if (request.priority == ReadPriority::kInteractive) {
    const bool is_complete = execution->run_slice(kSliceBudget);
    work += execution->get_slice_work();
    is_complete ? finish_execution(std::move(execution), ReadStatus::kOk)
                : queue_execution(std::move(execution));
  } else {
    queue_execution(std::move(execution));
  }
  if (plan_cache_.get_compile_count() == compile_count) return work;
  record_work(kCompileCost);
  return work + kCompileCost;
}

bool ReadService::wait_for_plan(const AcceptedRead& read, const CatalogPtr& catalog) {
  const std::string_view text = find_query_text(read.request.payload);
  if (text.size() <= kMaxInlineCompileBytes || plan_cache_.find_plan(text, catalog->version)) {
    return false;
  }
  if (held_bytes_ >= kMaxHeldBytes) {
    send_reply(read, ReadStatus::kOverloaded);
    return true;
  }
  context_.messenger.send_message(read.sender, ReadDeferred{read.request.request_id});
  held_bytes_ += read.request.payload.size();
  compiler_.compile_on_worker(
      text, catalog, read.deadline,
      [this, read = read,
       payload = std::string(read.request.payload)](const Compilation& compilation) mutable {
        held_bytes_ -= payload.size();
        read.request.payload = payload;
        if (context_.loop.get_time() >= read.deadline) {
          send_reply(read, ReadStatus::kTimedOut);
        } else if (!compilation.plan) {
          send_error(read, ReadStatus::kDeclined,
                     make_compilation_decline(compilation.plan.get_error()));
        } else if (!try_admit_read(read)) {
          hold_read(read);
        }
      });
  return true;
}

void ReadService::hold_read(const AcceptedRead& read) {
  if (held_reads_.size() >= kMaxHeldReads || held_bytes_ >= kMaxHeldBytes) {
    send_reply(read, ReadStatus::kNotYetApplied);
    return;
  }
  ++metrics_.held_read_count;
  if (read.request.is_epoch_closed && read.request.priority == ReadPriority::kInteractive) {
    context_.messenger.send_message(read.sender, ReadHeld{read.request.request_id});
  }
  const Duration hold_time = std::chrono::milliseconds(settings_.read_hold_ms);
  held_bytes_ += read.request.payload.size();
  held_reads_.push_back(
      {{read, std::string(read.request.payload)}, context_.loop.get_time() + hold_time});
  hold_timer_.start_if_idle(hold_time);
  replicas_.request_notification();
  // Another thread may have applied the epoch since the caller's test.
  if (!is_epoch_pending(read.request)) hold_timer_.restart_timer({});
}

void ReadService::retry_held_reads() {
  if (held_reads_.empty()) return;
  const MonotonicTime now = context_.loop.get_time();
  record_work(std::ssize(held_reads_));
  replicas_.request_notification();
  absl::btree_set<PartitionId> lagging_partitions;
  std::erase_if(held_reads_, [&](HeldRead& held) {
    if (now >= held.read.deadline) {
      send_reply(held.read, ReadStatus::kTimedOut);
    } else if (!try_admit_read(held.bind_payload())) {
      if (now < held.release_time) return false;
      send_reply(held.read, ReadStatus::kNotYetApplied);
      lagging_partitions.insert(held.read.request.partition);
    }
    held_bytes_ -= held.payload.size();
    return true;
  });
  for (const PartitionId partition : lagging_partitions) replicas_.report_lagging(partition);
  if (held_reads_.empty()) {
    hold_timer_.cancel_timer();
  } else {
    // The lower bound keeps a long queue from being scanned once for each of its reads.
    hold_timer_.start_if_idle(std::max<Duration>(held_reads_.front().release_time - now, 1ms));
  }
}

void ReadService::queue_execution(ExecutionPtr execution) {
  const AcceptedRead& read = execution->get_read();
  std::deque<ExecutionPtr>& queue =
      read.request.priority == ReadPriority::kInteractive ? short_reads_ : long_reads_;
  const auto queue_limit = static_cast<std::size_t>(settings_.max_background_reads);
  // Small payloads need no sum: queue_limit bounds their total to kMaxQueuedBytes too.
  if (queue.size() >= queue_limit ||
      (execution->get_payload_bytes() > kMaxQueuedBytes / queue_limit &&
       sum_payload_bytes(queue) >= kMaxQueuedBytes)) {
    finish_execution(std::move(execution), ReadStatus::kOverloaded);
    return;
  }
  ++metrics_.background_read_count;
  context_.messenger.send_message(read.sender, ReadDeferred{read.request.request_id});
  execution->detach_read();
  queue.push_back(std::move(execution));
  schedule_slices();
}

void ReadService::schedule_slices() {
  if (!short_reads_.empty()) short_slice_timer_.start_if_idle({});
  if (long_reads_.empty() || long_pause_timer_.is_running()) return;
  if (std::exchange(is_long_slice_posted_, true)) return;
  context_.loop.post_background_task([this] { run_long_slice(); });
}

void ReadService::run_long_slice() {
  const MonotonicTime start_time = context_.loop.get_time();
  run_next_slice(long_reads_);
  is_long_slice_posted_ = false;
  const std::int64_t percent = settings_.background_read_cpu_percent;
  if (percent < 100 && start_time < last_interactive_read_time_ + kInteractiveLoadTimeout) {
    // Elapsed time includes preemption, so the pauses grow on a busy machine.
    const Duration slice_time = context_.loop.get_time() - start_time;
    long_pause_timer_.start_if_idle(
        std::min(slice_time * (100 - percent) / percent, kMaxBackgroundPause));
  }
  schedule_slices();
}

WorkBudget ReadService::run_next_slice(std::deque<ExecutionPtr>& queue) {
  // Expired reads do not use up the turns of the others.
  const MonotonicTime now = context_.loop.get_time();
  for (; !queue.empty() && now >= queue.front()->get_read().deadline; queue.pop_front()) {
    finish_execution(std::move(queue.front()), ReadStatus::kTimedOut);
  }
  if (queue.empty()) return 0;
  ExecutionPtr execution = std::move(queue.front());
  queue.pop_front();
  const bool is_complete =
      execution->run_slice(&queue == &long_reads_ ? kBackgroundSliceBudget : kSliceBudget);
  const WorkBudget work = execution->get_slice_work();
  if (is_complete) {
    finish_execution(std::move(execution), ReadStatus::kOk);
  } else if (&queue == &short_reads_ && execution->get_slice_count() >= kMaxShortSliceCount) {
    if (std::cmp_less(long_reads_.size(), settings_.max_background_reads)) {
      long_reads_.push_back(std::move(execution));
    } else {
      finish_execution(std::move(execution), ReadStatus::kOverloaded);
    }
  } else {
    const auto position =
        static_cast<std::ptrdiff_t>(std::min(queue.size(), kMaxInterleavedReads - 1));
    queue.insert(queue.begin() + position, std::move(execution));
  }
  schedule_slices();
  return work;
}

void ReadService::handle_cancel(ServerId sender, const ReadCancel& cancel) {
  admit_arrivals();
  if (cancelled_reads_.empty()) context_.loop.defer_task([this] { remove_cancelled_reads(); });
  cancelled_reads_.emplace(sender, cancel.request_id);
}

void ReadService::remove_cancelled_reads() {
  const auto is_cancelled = [ids = std::exchange(cancelled_reads_, {})](const AcceptedRead& read) {
    return ids.contains(std::pair(read.sender, read.request.request_id));
  };
  for (std::deque<ExecutionPtr>* queue : {&short_reads_, &long_reads_}) {
    std::erase_if(
        *queue, [&](const ExecutionPtr& execution) { return is_cancelled(execution->get_read()); });
  }
  std::erase_if(held_reads_, [&](const HeldRead& held) {
    if (!is_cancelled(held.read)) return false;
    held_bytes_ -= held.payload.size();
    return true;
  });
}

void ReadService::run_periodic_tasks() {
  periodic_timer_.start_if_idle(kPeriodicInterval);
  replicas_.refresh_directory();
  const MonotonicTime now = context_.loop.get_time();
  for (std::deque<ExecutionPtr>* queue : {&short_reads_, &long_reads_}) {
    for (ExecutionPtr& execution : *queue) {
      if (now < execution->get_read().deadline) continue;
      finish_execution(std::move(execution), ReadStatus::kTimedOut);
    }
    std::erase(*queue, nullptr);
  }
}

void ReadService::finish_execution(ExecutionPtr execution, ReadStatus status) {
  if (const Error* reason = execution->find_decline_reason()) {
    send_error(execution->get_read(), ReadStatus::kDeclined, *reason);
  } else if (execution->get_reply().size() > kLargeReplyBytes &&
             is_connection_full(execution->get_read().sender)) {
    send_reply(execution->get_read(), ReadStatus::kOverloaded);
  } else {
    send_reply(execution->get_read(), status,
               status == ReadStatus::kOk ? execution->get_reply() : std::string_view());
  }
  execution->clear_read();
  if (idle_executions_.size() < kMaxIdleExecutions) {
    idle_executions_.push_back(std::move(execution));
  }
}

bool ReadService::is_connection_full(ServerId gateway) const {
  return context_.messenger.get_network().get_queued_bytes(gateway) > kMaxUnsentBytes;
}

void ReadService::send_error(const AcceptedRead& read, ReadStatus status, const Error& error) {
  if (status == ReadStatus::kDeclined) ++metrics_.refused_read_count;
  context_.messenger.send_message(read.sender, ReadReply{.request_id = read.request.request_id,
                                                         .status = status,
                                                         .applied_epoch = read.request.epoch,
                                                         .error = error});
}

ReadService::AppliedEpoch ReadService::find_applied_epoch(PartitionId partition) {
  const Replica* replica = replicas_.get_directory().find_replica(partition);
  if (replica == nullptr) return {};
  if (replica->get_readable_epochs().applied_epoch.load() != last_applied_.epoch) {
    const ReadLatchScope latch_scope;
    replica->get_partition().get_latch().hold_shared();
    const Snapshot snapshot = replica->get_partition().get_latest_snapshot();
    last_applied_ = {snapshot.get_epoch(), snapshot.get_timestamp()};
  }
  return last_applied_;
}

void ReadService::send_reply(const AcceptedRead& read, ReadStatus status,
                             std::string_view payload) {
  if (status != ReadStatus::kOk) {
    ++metrics_.refused_read_count;
    record_work(kRefusalCost);
  }
  const AppliedEpoch applied = find_applied_epoch(read.request.partition);
  context_.messenger.send_message(read.sender, ReadReply{.request_id = read.request.request_id,
                                                         .status = status,
                                                         .applied_epoch = applied.epoch,
                                                         .applied_time = applied.timestamp,
                                                         .payload = payload});
}

}  // namespace epochgraph::storage
