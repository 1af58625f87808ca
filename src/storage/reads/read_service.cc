#include "storage/reads/read_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/defect.h"
#include "base/query_isolation.h"
#include "query/execution/execution_context.h"

namespace epochgraph::storage {
namespace {

// Work that FragmentExecution does not count: for each read, for its payload, for a compilation.
constexpr WorkBudget kReadCost = 250;
constexpr std::size_t kPayloadBytesPerRow = 8;
constexpr WorkBudget kCompileCost = 20'000;
constexpr Duration kPeriodicInterval = 1s;
constexpr std::size_t kMaxIdleExecutions = 16;
// A larger read has enough rows to overlap its own cache misses.
constexpr std::size_t kMaxBatchedPayloadBytes = 2048;
constexpr std::size_t kMaxHeldReads = 8192;
constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20;
constexpr std::chrono::microseconds kMaxTimeout = 24h;

bool can_join_batch(const ReadRequest& request) {
  return request.priority == ReadPriority::kInteractive && request.kind == ReadKind::kQuery &&
         request.payload.size() <= kMaxBatchedPayloadBytes;
}

// A payload is copied and decoded before any other check. Its values take about four times its
// size.
Status check_payload_memory(std::size_t payload_bytes) {
  constexpr std::size_t kDecodingFactor = 4;
  if (kDecodingFactor * payload_bytes <= kMemoryGrantBytes) return {};
  RETURN_IF_ERROR(check_message_memory(payload_bytes));
  return run_isolated([&] { require_spare_memory(payload_bytes); });
}

// Each read may use its grant without a check, so only a few large ones wait without spare memory.
bool has_memory_to_wait(std::size_t payload_bytes, std::size_t waiting_count) {
  constexpr std::size_t kMaxUnchargedCount = 8;
  return payload_bytes <= kMaxBatchedPayloadBytes || waiting_count < kMaxUnchargedCount ||
         run_isolated([] { require_spare_memory(kMemoryGrantBytes); }).is_ok();
}

// The caller has pinned `epoch`, which keeps the snapshot's timestamp and catalog valid.
// Returns nothing while a writer has the latch.
std::optional<Result<Snapshot>> try_open_snapshot(const Partition& partition, Epoch epoch) {
  const ReadLatchScope latch_scope;
  if (!partition.get_latch().try_hold_shared()) return std::nullopt;
  return partition.get_snapshot(epoch);
}

}  // namespace

ReadService::ReadService(ServerContext context, const StorageSettings& settings,
                         SharedReplicas& replicas)
    : context_(std::move(context)),
      settings_(settings),
      replicas_(replicas, context_.loop, [this] { retry_held_reads(); }),
      plan_cache_(settings.query),
      backlog_(kReadSliceBudget),
      backlog_timer_(context_.loop, [this] { run_backlog(); }),
      hold_timer_(context_.loop, [this] { retry_held_reads(); }),
      scheduler_(
          context_.loop, settings_, replicas_,
          [this](ExecutionPtr execution, ReadStatus status) {
            finish_execution(std::move(execution), status);
          },
          [this](const ReadExecution& execution) { replier_.report_usage(execution); }),
      periodic_timer_(context_.loop, [this] { run_periodic_tasks(); }) {
  context_.messenger.set_local_reader(this);
  periodic_timer_.start_if_idle(kPeriodicInterval);
}

void ReadService::append_samples(MetricSamples& samples) const {
  metrics_.append_samples(samples);
  const std::size_t queued_count =
      backlog_.get_read_count() + scheduler_.get_read_count() + latch_waits_.get_read_count();
  samples.push_back({"storage_queued_reads", "Sub-requests in the backlog, and long ones.",
                     MetricType::kGauge, static_cast<double>(queued_count)});
  samples.push_back({"storage_threaded_reads_total",
                     "Long sub-requests that restarted outside of their event loop.",
                     MetricType::kCounter, static_cast<double>(scheduler_.get_restart_count())});
}

AcceptedRead ReadService::accept_read(ServerId sender, const ReadRequest& request) {
  ++metrics_.read_count;
  const MonotonicTime now = context_.loop.get_time();
  if (request.priority == ReadPriority::kInteractive) scheduler_.record_interactive_read(now);
  return {sender, request, now + std::clamp(request.timeout, 0us, kMaxTimeout), now};
}

void ReadService::admit_single_read(const AcceptedRead& read) {
  if (const Status status = check_payload_memory(read.request.payload.size()); !status) {
    return replier_.send_error(read, ReadStatus::kQueryError, status.get_error());
  }
  if (!try_admit_read(read)) hold_read(read);
}

void ReadService::run_local_read(const ReadRequest& request, LocalResultHandler on_result) {
  local_handler_ = &on_result;
  const absl::Cleanup reset_handler = [this] { local_handler_ = nullptr; };
  admit_single_read(accept_read(context_.server_id, request));
}

void ReadService::handle_request(ServerId sender, const ReadRequest& request) {
  const AcceptedRead read = accept_read(sender, request);
  if (!can_join_batch(request) || !backlog_.is_empty()) return admit_single_read(read);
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
  const MonotonicTime start_time = context_.loop.get_time();
  ReadExecution::run_first_slices(batch_, kReadSliceBudget);
  const Duration batch_time = context_.loop.get_time() - start_time;
  WorkBudget work = 0;
  for (const ExecutionPtr& execution : batch_) work += execution->get_slice_work();
  for (ExecutionPtr& execution : batch_) {
    // The reads have taken turns, so their work apportions the time.
    execution->add_cpu_time(batch_time * (execution->get_slice_work() + kReadCost) /
                            (work + kReadCost * std::ssize(batch_)));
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
    if (iteration_work_ == 0) context_.loop.defer_task([this] { finish_iteration(); });
    iteration_work_ += start_read(read, joins_batch);
  } else if (backlog_.try_push_read(read)) {
    ++metrics_.backlogged_read_count;
    backlog_timer_.start_if_idle({});
  } else {
    replier_.send_refusal(read, ReadStatus::kOverloaded);
  }
  return true;
}

// With only the scheduler's one slice per iteration, reads that have started would starve behind
// new ones whenever iterations are long. Their replies also join this iteration's writes.
void ReadService::finish_iteration() {
  WorkBudget slice_count = std::exchange(iteration_work_, 0) / kReadSliceBudget;
  for (; slice_count > 0 && scheduler_.has_short_reads(); --slice_count)
    scheduler_.run_short_slice();
}

void ReadService::run_backlog() {
  const WorkBudget budget = get_iteration_budget();
  WorkBudget start_work = 0;
  WorkBudget continuation_work = 0;
  while (!backlog_.is_empty() && start_work + continuation_work < budget) {
    // Reads that have started get half of the work. They would otherwise all time out.
    if (continuation_work < start_work && scheduler_.has_short_reads()) {
      continuation_work += kReadCost + scheduler_.run_short_slice();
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
    std::optional<StoredRead> next = backlog_.pop_read();
    if (!next) continue;
    stored = *std::move(next);
    const AcceptedRead& read = stored.bind_payload();
    WorkBudget work = kRefusalCost;
    if (now >= read.deadline) {
      replier_.send_refusal(read, ReadStatus::kTimedOut);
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
    replier_.send_refusal(read, status);
    return kRefusalCost;
  };
  // The gateway repeats a read after a silence. The running execution's reply answers both.
  if (!read.request.is_branch() &&
      deferred_reads_.contains(std::pair(read.sender, read.request.request_id))) {
    send_deferral(read);
    return kRefusalCost;
  }
  if (replier_.is_connection_full(read.sender)) return refuse_read(ReadStatus::kOverloaded);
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
  const auto opened = try_open_snapshot(replica->get_partition(), request.epoch);
  if (!opened) {
    suspend_read(StoredRead{read, std::string(request.payload)});
    return kRefusalCost;
  }
  const Result<Snapshot>& snapshot = *opened;
  // The epoch has just been released, or its number is in a gap between two epochs.
  if (!snapshot) return refuse_read(ReadStatus::kExpired);
  WorkBudget work =
      kReadCost + static_cast<WorkBudget>(request.payload.size() / kPayloadBytesPerRow) * kRowCost;
  record_work(work);
  if (request.kind == ReadKind::kQuery && wait_for_plan(read, snapshot->get_catalog())) {
    return work;
  }

  if (idle_executions_.empty()) {
    idle_executions_.push_back(std::make_unique<ReadExecution>(settings_.query, plan_cache_));
  }
  ExecutionPtr execution = std::move(idle_executions_.back());
  idle_executions_.pop_back();
  if (const Status started = execution->begin_read(read, std::move(pin), *snapshot); !started) {
    const Error& error = started.get_error();
    const bool is_declined = error.code == ErrorCode::kUnavailable;
    replier_.send_error(read, is_declined ? ReadStatus::kDeclined : ReadStatus::kQueryError, error);
    return work;
  }
  const std::uint64_t compile_count = plan_cache_.get_compile_count();
  if (joins_batch) {
    batch_.emplace_back(std::move(execution))->start_fragment();
  } else if (request.priority == ReadPriority::kInteractive) {
    work += run_first_slice(std::move(execution));
  } else {
    queue_execution(std::move(execution));
  }
  if (plan_cache_.get_compile_count() == compile_count) return work;
  record_work(kCompileCost);
  return work + kCompileCost;
}

bool ReadService::wait_for_plan(const AcceptedRead& read, const CatalogPtr& catalog) {
  const std::string_view text = find_query_text(read.request.payload);
  if (text.empty() || text.size() <= compute_max_inline_bytes(catalog->schema) ||
      plan_cache_.find_plan(text, catalog->version)) {
    return false;
  }
  if (held_bytes_ >= kMaxHeldBytes) {
    replier_.send_refusal(read, ReadStatus::kOverloaded);
    return true;
  }
  send_deferral(read);
  held_bytes_ += read.request.payload.size();
  compiler_.compile_on_worker(
      text, catalog, read.deadline,
      [this, read = read,
       payload = std::string(read.request.payload)](const Compilation& compilation) mutable {
        held_bytes_ -= payload.size();
        read.request.payload = payload;
        if (context_.loop.get_time() >= read.deadline) {
          replier_.send_refusal(read, ReadStatus::kTimedOut);
        } else if (!compilation.plan) {
          replier_.send_error(read, ReadStatus::kDeclined,
                              make_compilation_decline(compilation.plan.get_error()));
        } else if (!try_admit_read(read)) {
          hold_read(read);
        }
      });
  return true;
}

void ReadService::hold_read(const AcceptedRead& read) {
  if ((read.request.is_branch() && read.request.priority == ReadPriority::kInteractive) ||
      held_reads_.size() >= kMaxHeldReads || held_bytes_ >= kMaxHeldBytes ||
      !has_memory_to_wait(read.request.payload.size(), held_reads_.size())) {
    replier_.send_refusal(read, ReadStatus::kNotYetApplied);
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
      replier_.send_refusal(held.read, ReadStatus::kTimedOut);
    } else if (!try_admit_read(held.bind_payload())) {
      if (now < held.release_time) return false;
      replier_.send_refusal(held.read, ReadStatus::kNotYetApplied);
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

void ReadService::suspend_read(LatchWaitQueue::Entry entry) {
  ++metrics_.suspended_read_count;
  if (latch_waits_.try_add_entry(entry)) return;
  if (auto* execution = std::get_if<ExecutionPtr>(&entry))
    return finish_execution(std::move(*execution), ReadStatus::kOverloaded);
  replier_.send_refusal(LatchWaitQueue::get_read(entry), ReadStatus::kOverloaded);
}

void ReadService::resume_read(LatchWaitQueue::Entry& entry) {
  const bool has_expired = context_.loop.get_time() >= LatchWaitQueue::get_read(entry).deadline;
  if (auto* stored = std::get_if<StoredRead>(&entry)) {
    if (has_expired) return replier_.send_refusal(stored->read, ReadStatus::kTimedOut);
    if (!try_admit_read(stored->bind_payload())) hold_read(stored->read);
    return;
  }
  auto& execution = std::get<ExecutionPtr>(entry);
  if (has_expired) return finish_execution(std::move(execution), ReadStatus::kTimedOut);
  run_first_slice(std::move(execution));
}

WorkBudget ReadService::run_first_slice(ExecutionPtr execution) {
  const MonotonicTime start_time = context_.loop.get_time();
  const bool is_complete = execution->run_slice(kReadSliceBudget);
  execution->add_cpu_time(context_.loop.get_time() - start_time);
  const WorkBudget work = execution->get_slice_work();
  is_complete ? finish_execution(std::move(execution), ReadStatus::kOk)
              : queue_execution(std::move(execution));
  return work;
}

void ReadService::queue_execution(ExecutionPtr execution) {
  if (execution->is_blocked()) {
    execution->detach_read();
    return suspend_read(std::move(execution));
  }
  if (!scheduler_.has_capacity_for(*execution) ||
      !has_memory_to_wait(execution->get_payload_bytes(), scheduler_.get_read_count())) {
    return finish_execution(std::move(execution), ReadStatus::kOverloaded);
  }
  ++metrics_.background_read_count;
  const AcceptedRead& read = execution->get_read();
  if (!read.request.is_branch()) deferred_reads_.emplace(read.sender, read.request.request_id);
  send_deferral(read);
  scheduler_.queue_execution(std::move(execution));
}

void ReadService::send_deferral(const AcceptedRead& read) {
  if (read.request.is_branch()) return;
  context_.messenger.send_message(read.sender, ReadDeferred{read.request.request_id});
}

void ReadService::handle_cancel(ServerId sender, const ReadCancel& cancel) {
  admit_arrivals();
  if (cancelled_reads_.empty()) context_.loop.defer_task([this] { remove_cancelled_reads(); });
  cancelled_reads_.emplace(sender, cancel.request_id);
  backlog_.cancel_read(sender, cancel.request_id);
}

void ReadService::remove_cancelled_reads() {
  for (const auto& id : cancelled_reads_) deferred_reads_.erase(id);
  const auto is_cancelled = [ids = std::exchange(cancelled_reads_, {})](const AcceptedRead& read) {
    return ids.contains(std::pair(read.sender, read.request.request_id));
  };
  scheduler_.remove_reads(is_cancelled);
  std::erase_if(held_reads_, [&](const HeldRead& held) {
    if (!is_cancelled(held.read)) return false;
    held_bytes_ -= held.payload.size();
    return true;
  });
}

void ReadService::run_periodic_tasks() {
  periodic_timer_.start_if_idle(kPeriodicInterval);
  replicas_.refresh_directory();
  scheduler_.expire_reads();
}

void ReadService::finish_execution(ExecutionPtr execution, ReadStatus status) {
  if (const AcceptedRead& read = execution->get_read();
      !deferred_reads_.empty() && !read.request.is_branch()) {
    deferred_reads_.erase(std::pair(read.sender, read.request.request_id));
  }
  if (status == ReadStatus::kOk) {
    replier_.send_result(*execution, local_handler_);
  } else {
    replier_.send_refusal(execution->get_read(), status);
  }
  execution->clear_read();
  if (idle_executions_.size() < kMaxIdleExecutions && !execution->has_own_plan()) {
    idle_executions_.push_back(std::move(execution));
  }
}

}  // namespace epochgraph::storage
