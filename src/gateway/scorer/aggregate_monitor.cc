#include "gateway/scorer/aggregate_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "gateway/view/restore_state.h"

namespace epochgraph {
namespace {

constexpr Duration kProposalInterval = 10ms;  // A command's timeout may be short.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kIdleInterval = 200ms;

std::set<std::string> collect_texts(const QuerySetTablePtr& table) {
  std::set<std::string> texts;
  if (!table) return texts;
  for (const auto& [name, set] : table->sets) {
    for (const SavedQuery& query : set->queries) texts.insert(query.text);
  }
  return texts;
}

bool is_complete(const AggregatePoll::Summary& summary) {
  return !summary.has_awaited_server && !summary.has_unbuilt_replica;
}

AggregateBuildState get_build_state(const AggregatePoll::Summary& summary) {
  if (summary.has_oversized_replica) return AggregateBuildState::kOversized;
  return is_complete(summary) ? AggregateBuildState::kBuilt : AggregateBuildState::kBuilding;
}

}  // namespace

AggregateMonitor::AggregateMonitor(const ServerContext& context, ClusterView& view,
                                   SharedColdReplicas& cold_replicas)
    : context_(context), view_(view), cold_replicas_(cold_replicas) {
  view.add_listener([this] { handle_view(); });
  context.messenger.register_handler<AggregateReport>(
      [this](ServerId server, AggregateReport&& report) { handle_report(server, report); });
  context.messenger.register_connection_loss_handler([this](ServerId server) {
    poll_.handle_connection_loss(server);
    for (Proposal& proposal : proposals_) proposal.poll.handle_connection_loss(server);
  });
}

// A server of an earlier release cannot decode the request.
bool AggregateMonitor::is_enabled() const {
  const TimelineView& timeline = view_.get_timeline();
  return timeline.has_history() &&
         timeline.get_newest_catalog()->cluster_version >= kFifthClusterVersion;
}

const Topology& AggregateMonitor::get_topology() const {
  return view_.get_timeline().get_newest_catalog()->topology;
}

bool AggregateMonitor::has_new_restored_sets() const {
  const TimelineView& timeline = view_.get_timeline();
  return is_enabled() && timeline.get_query_sets() && timeline.get_query_sets() != query_sets_ &&
         !check_no_restore_is_running(timeline);
}

void AggregateMonitor::handle_view() {
  const TimelineView& timeline = view_.get_timeline();
  const QuerySetTablePtr& sets = timeline.get_query_sets();
  if (!is_enabled() || (!is_started_ && !sets && proposals_.empty())) {
    if (timeline.get_closed_epoch() != Epoch()) has_served_ = true;
    return;
  }
  handle_catalog();
  const std::optional<format::StoredLoad>& load = timeline.get_newest_catalog()->load;
  const Epoch load_epoch = load && load->is_committed() ? load->commit_epoch : Epoch();
  const bool is_new_load = load_epoch > poll_.get_min_applied_epoch();
  if (is_started_ && sets == query_sets_ && !is_new_load) return;
  if ((is_started_ && is_new_load) || has_new_restored_sets())
    load_start_time_ = context_.loop.get_time();
  is_started_ = true;
  query_sets_ = sets;
  const std::set<std::string> texts = collect_texts(sets);
  poll_.set_demand({texts.begin(), texts.end()},
                   std::max(load_epoch, poll_.get_min_applied_epoch()));
  run_polls();
}

void AggregateMonitor::handle_catalog() {
  const CatalogPtr& catalog = view_.get_timeline().get_newest_catalog();
  if (catalog == catalog_) return;
  const CatalogPtr previous = std::exchange(catalog_, catalog);
  if (!previous) return;
  const std::vector<PartitionPlacement>& old_partitions = previous->topology.partitions;
  for (std::size_t index = 0; index < catalog->topology.partitions.size(); ++index) {
    for (const ServerId server : catalog->topology.partitions[index].replicas) {
      if (index >= old_partitions.size() ||
          std::ranges::count(old_partitions[index].replicas, server) == 0) {
        poll_.handle_new_replica(server);
      }
    }
  }
}

void AggregateMonitor::handle_report(ServerId server, AggregateReport& report) {
  const Epoch epoch = view_.get_timeline().get_newest_epoch();
  if (poll_.handle_report(server, report, epoch)) return;
  for (Proposal& proposal : proposals_) {
    if (proposal.poll.handle_report(server, report, epoch)) return;
  }
}

void AggregateMonitor::run_polls() {
  const MonotonicTime now = context_.loop.get_time();
  const Epoch epoch = view_.get_timeline().get_newest_epoch();
  poll_.send_requests(get_topology(), epoch);
  summary_ = poll_.summarize_reports(get_topology());
  cold_replicas_.publish_replicas(summary_.cold_replicas);
  update_readiness();
  if (is_complete(summary_)) load_start_time_.reset();

  std::vector<Task> callbacks;
  std::erase_if(proposals_, [&](Proposal& proposal) {
    proposal.poll.send_requests(get_topology(), epoch);
    const AggregatePoll::Summary summary = proposal.poll.summarize_reports(get_topology());
    if (!is_complete(summary) && now + kProposalInterval < proposal.deadline) return false;
    callbacks.emplace_back([callback = std::move(proposal.callback),
                            state = get_build_state(summary)]() mutable { callback(state); });
    return true;
  });
  const Duration interval = is_complete(summary_) ? kIdleInterval : kPollInterval;
  context_.loop.cancel_timer(timer_);
  timer_ = context_.loop.start_timer(proposals_.empty() ? interval : kProposalInterval,
                                     [this] { run_polls(); });
  for (Task& callback : callbacks) callback();
}

// A partition whose replicas are all silent delays nobody. But while that holds for most, the
// gateway serves little, and it still waits once they return.
void AggregateMonitor::update_readiness() {
  if (has_served_) return;
  const MonotonicTime now = context_.loop.get_time();
  const std::size_t partition_count = get_topology().partitions.size();
  const bool is_waiting =
      summary_.cold_partition_count > 0 ||
      (summary_.has_awaited_server && summary_.warm_partition_count < partition_count);
  if (!is_waiting) {
    cold_start_time_.reset();
    has_served_ = !poll_.has_texts() || 2 * summary_.warm_partition_count > partition_count;
  } else if (!cold_start_time_) {
    spdlog::info("gateway: /readyz fails until each partition has the query sets' aggregates");
    cold_start_time_ = now;
  } else {
    has_served_ = now >= *cold_start_time_ + kMaxAggregateDelay;
  }
}

bool AggregateMonitor::is_delaying_readiness() const {
  return (!has_served_ && cold_start_time_) || is_delaying_load(Epoch());
}

bool AggregateMonitor::is_delaying_load(Epoch commit_epoch) const {
  // The caller may be an earlier listener of the update with the commit or the sets.
  if (has_new_restored_sets()) return true;
  if (commit_epoch > poll_.get_min_applied_epoch()) return poll_.has_texts();
  return load_start_time_ && context_.loop.get_time() < *load_start_time_ + kMaxAggregateDelay;
}

void AggregateMonitor::prepare_query_set(const QuerySet& set, MonotonicTime deadline,
                                         absl::AnyInvocable<void(AggregateBuildState)> callback) {
  const std::set<std::string> stored_texts = collect_texts(view_.get_timeline().get_query_sets());
  std::set<std::string> texts;
  for (const SavedQuery& query : set.queries) {
    if (!stored_texts.contains(query.text)) texts.insert(query.text);
  }
  if (texts.empty() || !is_enabled()) return callback(AggregateBuildState::kBuilt);
  Proposal& proposal = proposals_.emplace_back(
      Proposal{AggregatePoll(context_, true), deadline, std::move(callback)});
  // Otherwise, a paused server would fail each repetition of a command with a short timeout.
  proposal.poll.copy_silence_times(poll_);
  proposal.poll.set_demand({texts.begin(), texts.end()}, poll_.get_min_applied_epoch());
  handle_view();
  run_polls();
}

}  // namespace epochgraph
