#include "storage/aggregates/aggregate_builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph::storage {
namespace {

using Progress = AggregateWorker::Progress;

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kBlockedPause = 200us;
// The threads for builds: while a replica is cold, and beside queries. One more runs the updates.
constexpr std::ptrdiff_t kMaxColdBuildCount = 4;
constexpr std::ptrdiff_t kMaxBuildCount = 1;
constexpr std::size_t kMaxLaneCount = 6;
// Of one job. Each run applies the changes that have arrived during the previous one.
constexpr int kMaxRunCount = 8;
// A search repeats after this multiple of its duration, if the replica has changed.
constexpr int kSearchPauseFactor = 100;
constexpr Duration kCheckInterval = 1s;
// The pin of Partition::pin_cache_epoch follows the closed epoch by one to two such intervals, in
// which the aggregates can apply the changes of a stall that has ended.
constexpr Duration kPinInterval = 1s;
constexpr Duration kWarningInterval = 1min;
// The aggregates of a query outside of the stored sets are kept this long after its last use.
constexpr Duration kObservedDuration = 10min;
// If there are query sets, the gateways send them to a new server within this time.
constexpr Duration kDemandTimeout = 1s;
// A job that must wait for another one of its list is passed by this many.
constexpr std::size_t kMaxPassedJobCount = 64;

}  // namespace

AggregateBuilder::AggregateBuilder(StorageContext& context, const HostingCatalog& hosting,
                                   ReplicaSet& replica_set)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      timer_(context.loop, [this] { schedule_jobs(); }) {
  replica_set.get_shared().set_aggregate_use_handler(
      std::bind_front(&AggregateBuilder::handle_use, this));
}

void AggregateBuilder::start_service() {
  context_.messenger.register_handler<AggregateRequest>(
      [this](ServerId sender, AggregateRequest&& request) { handle_request(sender, request); });
  timer_.start_if_idle(kIdleInterval);
}

void AggregateBuilder::append_samples(MetricSamples& samples) const {
  std::size_t task_count = 0;
  std::size_t unbuilt_count = 0;
  std::size_t oversized_count = 0;
  const std::vector<QueryText> texts = demand_.list_texts();
  for (const auto& [partition, state] : states_) {
    task_count += state->schedule.get_task_count();
    unbuilt_count += state->schedule.count_unbuilt_tasks(texts);
    oversized_count += state->schedule.count_oversized_tasks(texts);
  }
  MetricWriter writer(samples);
  writer.add_gauge("storage_kept_aggregates",
                   "Pairs of a query and a long list that are maintained in the background.",
                   task_count);
  writer.add_gauge("storage_unbuilt_aggregates", "Those whose first build is not complete.",
                   unbuilt_count);
  writer.add_gauge("storage_oversized_aggregates", "Those of query sets that do not fit in memory.",
                   oversized_count);
}

// Gateways avoid a cold replica if its partition has others, so those moves need not wait.
bool AggregateBuilder::delays_move(PartitionId partition) {
  const std::vector<PartitionPlacement>& placements = hosting_.get_topology().partitions;
  if (partition.value >= placements.size() || placements[partition.value].replicas.size() != 1 ||
      std::ranges::count(placements[partition.value].learners, context_.server_id) == 0) {
    return false;
  }
  if (!demand_.has_stored_texts()) return context_.loop.get_time() < start_time_ + kDemandTimeout;
  const StatePtr state = find_state(partition);
  return state && state->is_cold && !is_built(*state, demand_.get_stored_texts()) &&
         context_.loop.get_time() < state->creation_time + kMaxAggregateDelay;
}

void AggregateBuilder::handle_request(ServerId sender, const AggregateRequest& request) {
  const std::uint64_t version = demand_.get_version();
  const std::vector<QueryText>* texts = demand_.record_request(request, context_.loop.get_time());
  AggregateReport report{.request_id = request.request_id, .needs_texts = texts == nullptr};
  if (demand_.get_version() != version) timer_.restart_timer({});
  for (const PartitionId partition : hosting_.get_hosted_partitions()) {
    if (texts == nullptr) break;
    const AggregateBuildState state = get_state(partition, request, *texts);
    if (state != AggregateBuildState::kBuilt) report.unbuilt_replicas.push_back({partition, state});
  }
  context_.messenger.send_message(sender, report);
}

AggregateBuildState AggregateBuilder::get_state(PartitionId partition,
                                                const AggregateRequest& request,
                                                std::span<const QueryText> texts) {
  const StatePtr state = find_state(partition);
  if (!state || state->replica.lock()->get_applied_epoch() < request.min_applied_epoch)
    return AggregateBuildState::kRecovering;
  if (state->is_cold && demand_.has_stored_texts())
    state->is_cold = !is_built(*state, demand_.get_stored_texts());
  if (!is_built(*state, texts)) {
    return state->is_cold && !request.is_proposal ? AggregateBuildState::kCold
                                                  : AggregateBuildState::kBuilding;
  }
  if (request.is_proposal) {
    return state->schedule.count_oversized_tasks(texts) > 0 ? AggregateBuildState::kOversized
                                                            : AggregateBuildState::kBuilt;
  }
  return read_clock(*state->replica.lock()).read_epoch < state->cold_build_epoch
             ? AggregateBuildState::kAheadOfClosedEpoch
             : AggregateBuildState::kBuilt;
}

bool AggregateBuilder::is_built(const ReplicaState& state, std::span<const QueryText> texts) const {
  return texts.empty() || (state.searched_version == demand_.get_version() &&
                           state.schedule.count_unbuilt_tasks(texts) == 0);
}

void AggregateBuilder::handle_use(const AggregateUse& use, std::string request) {
  const StatePtr state = find_state(use.partition);
  if (!state) return;
  const bool was_idle = state->schedule.get_task_count() == 0;
  QueryText text = std::make_shared<const std::string>(find_query_text(request));
  // The request has values of parameters, which may be deleted from the graph.
  const Duration duration = std::min(kObservedDuration, context_.settings.erasure.get_interval());
  state->schedule.add_observed_target(
      use.id, {.list = use.list, .text = std::move(text), .observed_request = std::move(request)},
      context_.loop.get_time() + duration, read_clock(*state->replica.lock()));
  if (was_idle) timer_.restart_timer({});
}

auto AggregateBuilder::find_state(PartitionId partition) -> StatePtr {
  const auto entry = replica_set_.get_replicas().find(partition);
  if (entry == replica_set_.get_replicas().end()) return nullptr;
  const ReplicaPtr& replica = entry->second;
  if (!replica->is_serving() || replica->is_disputed() || replica->is_dropped()) return nullptr;
  StatePtr& state = states_[partition];
  if (!state || state->replica.lock() != replica)
    state = std::make_shared<ReplicaState>(ReplicaState{replica, context_.loop.get_time()});
  return state;
}

// A query reads the closed epoch or a later one, so it seldom has to revert an update.
AggregateSchedule::Clock AggregateBuilder::read_clock(const Replica& replica) const {
  return {context_.loop.get_time(), replica.get_oldest_epoch(),
          replica.find_retained_epoch(replica_set_.get_closed_epoch()).position.epoch,
          replica.get_applied_epoch(), replica.get_readable_epochs().applied_epoch};
}

void AggregateBuilder::schedule_jobs() {
  demand_.expire_proposals(context_.loop.get_time());
  std::erase_if(states_, [](const auto& entry) {
    const ReplicaPtr replica = entry.second->replica.lock();
    return !replica || replica->is_dropped();
  });
  const std::size_t build_count = builds_.size();
  bool is_busy = !demand_.is_empty();
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const StatePtr state = find_state(partition);
    if (!state) continue;
    schedule_replica(state, *replica);
    is_busy |= state->schedule.get_task_count() > 0;
  }
  if (builds_.size() > build_count) {
    std::ranges::stable_sort(builds_, std::greater(), [](const Job& job) {
      return job.task ? job.task->target.list.row_count : UINT64_MAX;
    });
  }
  timer_.start_if_idle(is_busy ? kBusyInterval : kIdleInterval);
  start_jobs();
}

void AggregateBuilder::pin_closed_epoch(ReplicaState& state, Replica& replica,
                                        const AggregateSchedule::Clock& clock) {
  if (clock.time < state.next_pin_time) return;
  state.next_pin_time = clock.time + kPinInterval;
  replica.get_partition().pin_cache_epoch(state.next_pinned_epoch.value_or(clock.read_epoch));
  state.next_pinned_epoch = clock.read_epoch;
}

void AggregateBuilder::schedule_replica(const StatePtr& state, Replica& replica) {
  const AggregateSchedule::Clock clock = read_clock(replica);
  pin_closed_epoch(*state, replica, clock);
  const bool has_spare_memory = context_.memory_guard.get_spare_bytes() > 0;
  state->schedule.expire_observed_tasks(has_spare_memory ? clock.time : MonotonicTime::max());
  if (state->removal_count != demand_.get_removal_count()) {
    state->removal_count = demand_.get_removal_count();
    state->schedule.remove_texts([&](const QueryText& text) { return !demand_.has_text(text); });
  }
  if (begin_search(*state, replica)) builds_.push_back({state});
  for (AggregateTaskPtr& task :
       state->schedule.take_due_tasks(clock, replica.get_partition().take_changed_incarnations())) {
    (task->is_built ? updates_ : builds_).push_back({state, std::move(task)});
  }
}

bool AggregateBuilder::begin_search(ReplicaState& state, const Replica& replica) const {
  const MonotonicTime now = context_.loop.get_time();
  const bool has_new_text = state.searched_version != demand_.get_version();
  if (state.is_searching || demand_.is_empty() || (!has_new_text && now < state.next_check_time))
    return false;
  state.next_check_time = now + kCheckInterval;
  const PartitionLock partition = replica.lock_partition();
  const std::uint64_t record_count = partition->get_statistics().applied_record_count;
  const Epoch version = partition->get_latest_snapshot().get_catalog()->version;
  // A split or a schema change may have invalidated any aggregate.
  const bool has_new_catalog = std::exchange(state.searched_catalog_version, version) != version;
  if (has_new_catalog) state.schedule.mark_tasks_changed(version);
  state.is_searching =
      has_new_text || has_new_catalog ||
      (record_count != state.searched_record_count && now >= state.next_search_time);
  if (state.is_searching) state.searched_record_count = record_count;
  return state.is_searching;
}

void AggregateBuilder::start_jobs() {
  const auto count_lanes = [&](bool is_long) {
    return std::ranges::count_if(
        lanes_, [&](const auto& lane) { return lane->job && lane->is_long == is_long; });
  };
  if (count_lanes(false) == 0) try_start_job(updates_, false);
  const bool is_cold =
      std::ranges::any_of(states_, [](const auto& entry) { return entry.second->is_cold; });
  while (count_lanes(true) < (is_cold ? kMaxColdBuildCount : kMaxBuildCount) &&
         try_start_job(builds_, true)) {
  }
}

bool AggregateBuilder::try_start_job(std::deque<Job>& queue, bool is_long) {
  auto lane = std::ranges::find_if(lanes_, [](const auto& candidate) { return !candidate->job; });
  if (lane == lanes_.end() && lanes_.size() == kMaxLaneCount) return false;
  // The tiles of one list share a mutex.
  const auto has_conflict = [&](const AggregateTask& task) {
    return is_long && task.has_tiles() && std::ranges::any_of(lanes_, [&](const auto& other) {
             return other->job && other->is_long && other->job->task &&
                    other->job->task->has_tiles() &&
                    other->job->task->target.list.node == task.target.list.node;
           });
  };
  for (std::size_t index = 0; index < std::min(queue.size(), kMaxPassedJobCount);) {
    if (queue[index].task && has_conflict(*queue[index].task)) {
      ++index;
      continue;
    }
    Job job = std::move(queue[index]);
    queue.erase(queue.begin() + static_cast<std::ptrdiff_t>(index));
    const ReplicaPtr replica = job.state->replica.lock();
    if (!replica || replica->is_dropped() || (job.task && job.task->is_removed)) continue;
    if (lane == lanes_.end())
      lane = lanes_.insert(lane, std::make_unique<Lane>(context_.settings.query));
    Lane& free_lane = **lane;
    free_lane.job = std::move(job);
    free_lane.is_long = is_long;
    free_lane.start_time = context_.loop.get_time();
    free_lane.demand_version = demand_.get_version();
    free_lane.run_count = 0;
    start_run(free_lane, replica);
    return true;
  }
  return false;
}

void AggregateBuilder::start_run(Lane& lane, const ReplicaPtr& replica) {
  const AggregateTaskPtr& task = lane.job->task;
  // A search needs the newest catalog.
  lane.epoch = task ? AggregateSchedule::select_run_epoch(*task, read_clock(*replica))
                    : replica->get_applied_epoch();
  lane.pins.emplace_back(replica, lane.epoch);
  if (lane.pins.size() > 2) lane.pins.pop_front();
  ++lane.run_count;
  if (task) {
    lane.worker.start_build(replica->get_partition(), lane.epoch, task->target);
  } else {
    lane.worker.start_search(replica->get_partition(), lane.epoch, demand_.list_texts());
  }
  run_step(lane);
}

void AggregateBuilder::run_step(Lane& lane) {
  run_for_result(
      context_.loop, WorkerQueue::kLargeInput, [&lane] { return lane.worker.run_step(); },
      [this, &lane](Progress progress) { finish_step(lane, progress); });
}

void AggregateBuilder::finish_step(Lane& lane, Progress progress) {
  const ReplicaPtr replica = lane.job->state->replica.lock();
  const AggregateTaskPtr& task = lane.job->task;
  const bool is_cancelled = replica->is_dropped() || (task && task->is_removed);
  lane.is_long |= lane.worker.is_long();
  if (!is_cancelled && progress == Progress::kBlocked) {
    context_.loop.start_timer(kBlockedPause, [this, &lane] { run_step(lane); });
  } else if (!is_cancelled && progress == Progress::kRunnable) {
    run_step(lane);
  } else if (!is_cancelled && task && lane.worker.is_long() && lane.run_count < kMaxRunCount &&
             lane.worker.get_build().is_stored) {
    start_run(lane, replica);
  } else {
    if (!is_cancelled) finish_job(lane, *replica);
    lane.worker.clear();
    lane.pins.clear();
    lane.job.reset();
  }
  start_jobs();
}

void AggregateBuilder::finish_job(Lane& lane, const Replica& replica) {
  const AggregateSchedule::Clock clock = read_clock(replica);
  const Duration duration = clock.time - lane.start_time;
  ReplicaState& state = *lane.job->state;
  if (lane.job->task) {
    if (state.is_cold) state.cold_build_epoch = std::max(state.cold_build_epoch, lane.epoch);
    if (lane.worker.get_build().lacks_memory && clock.time >= next_warning_time_) {
      next_warning_time_ = clock.time + kWarningInterval;
      spdlog::warn(
          "partition {}: an aggregate of a query set on a list of {} edges does not fit in memory, "
          "so its queries scan the list",
          replica.get_id(), lane.job->task->target.list.row_count);
    }
    return AggregateSchedule::record_run(*lane.job->task, lane.worker.get_build(), lane.epoch,
                                         duration, clock);
  }
  state.schedule.set_targets(lane.worker.take_targets(), clock);
  state.is_searching = false;
  state.removal_count = 0;  // A text may have been removed during the search.
  state.searched_version = lane.demand_version;
  if (state.schedule.count_unbuilt_tasks(demand_.list_texts()) > 0) timer_.restart_timer({});
  state.next_search_time = clock.time + kSearchPauseFactor * duration;
}

}  // namespace epochgraph::storage
