#include "gateway/scorer/aggregate_monitor.h"

#include <spdlog/spdlog.h>

#include <set>

namespace epochgraph {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kIdleInterval = 200ms;
// Afterwards, slow answers for the largest hubs are better than none for anybody.
constexpr Duration kMaxDelay = 180s;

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

void AggregateMonitor::handle_view() {
  const TimelineView& timeline = view_.get_timeline();
  const QuerySetTablePtr& sets = timeline.get_query_sets();
  if (!is_enabled() || (!is_started_ && !sets && proposals_.empty())) {
    if (timeline.get_closed_epoch() != Epoch()) has_first_reports_ = was_warm_ = true;
    return;
  }
  const std::optional<format::StoredLoad>& load = timeline.get_newest_catalog()->load;
  const Epoch load_epoch = load && load->is_committed() ? load->commit_epoch : Epoch();
  const bool is_new_load = load_epoch > poll_.get_min_applied_epoch();
  if (is_started_ && sets == query_sets_ && !is_new_load) return;
  query_sets_ = sets;
  // At the end of an upgrade every replica reports its first build, although none has restarted
  // just now. So that delay counts as spent.
  if (!is_started_ && was_warm_) cold_start_time_ = context_.loop.get_time() - kMaxDelay;
  if (std::exchange(is_started_, true) && is_new_load) load_start_time_ = context_.loop.get_time();
  const std::set<std::string> texts = collect_texts(sets);
  poll_.set_demand({texts.begin(), texts.end()},
                   std::max(load_epoch, poll_.get_min_applied_epoch()));
  run_polls();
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
    if (!is_complete(summary) && now + kPollInterval < proposal.deadline) return false;
    callbacks.emplace_back(
        [callback = std::move(proposal.callback),
         is_built = !summary.has_unbuilt_replica]() mutable { callback(is_built); });
    return true;
  });
  const bool is_idle = is_complete(summary_) && proposals_.empty();
  context_.loop.cancel_timer(timer_);
  timer_ =
      context_.loop.start_timer(is_idle ? kIdleInterval : kPollInterval, [this] { run_polls(); });
  for (Task& callback : callbacks) callback();
}

void AggregateMonitor::update_readiness() {
  const std::size_t partition_count = get_topology().partitions.size();
  const std::size_t max_cold_count = was_warm_ ? partition_count / 2 : 0;
  if (summary_.cold_partition_count > max_cold_count && !cold_start_time_) {
    spdlog::info("gateway: /readyz fails until {} partitions have the aggregates of the query sets",
                 summary_.cold_partition_count);
    cold_start_time_ = context_.loop.get_time();
  }
  has_first_reports_ |= !summary_.has_awaited_server;
  was_warm_ |= summary_.warm_partition_count == partition_count || !poll_.has_texts();
  if (is_complete(summary_)) cold_start_time_.reset();
}

bool AggregateMonitor::is_delaying_readiness() const {
  return (!has_first_reports_ && poll_.has_texts()) || is_delaying_load(Epoch()) ||
         (cold_start_time_ && context_.loop.get_time() < *cold_start_time_ + kMaxDelay);
}

bool AggregateMonitor::is_delaying_load(Epoch commit_epoch) const {
  // The caller may be an earlier listener of the update with the commit.
  if (commit_epoch > poll_.get_min_applied_epoch()) return poll_.has_texts();
  return load_start_time_ && context_.loop.get_time() < *load_start_time_ + kMaxDelay;
}

void AggregateMonitor::prepare_query_set(const QuerySet& set, MonotonicTime deadline,
                                         absl::AnyInvocable<void(bool)> callback) {
  const std::set<std::string> stored_texts = collect_texts(view_.get_timeline().get_query_sets());
  std::set<std::string> texts;
  for (const SavedQuery& query : set.queries) {
    if (!stored_texts.contains(query.text)) texts.insert(query.text);
  }
  if (texts.empty() || !is_enabled()) return callback(true);
  Proposal& proposal = proposals_.emplace_back(
      Proposal{AggregatePoll(context_, true), deadline, std::move(callback)});
  proposal.poll.set_demand({texts.begin(), texts.end()}, poll_.get_min_applied_epoch());
  handle_view();
  run_polls();
}

}  // namespace epochgraph
