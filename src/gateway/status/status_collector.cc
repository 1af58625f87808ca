#include "gateway/status/status_collector.h"

namespace epochgraph {
namespace {

constexpr Duration kStatusTimeout = 250ms;
// For metrics, and for the first round, which opens the connections.
constexpr Duration kLongTimeout = 1s;

}  // namespace

StatusCollector::StatusCollector(const ServerContext& context, const ClusterFollower& follower)
    : context_(context),
      follower_(follower),
      next_round_id_((context.loop.generate_random() >> 1) + 1) {}

void StatusCollector::start() {
  Messenger& messenger = context_.messenger;
  messenger.register_handler<ClusterStatusReply>(
      [this](ServerId sender, ClusterStatusReply&& status) {
        handle_sequencer_status(sender, std::move(status));
      });
  messenger.register_connection_loss_handler(
      [this](ServerId peer) { handle_connection_loss(peer); });
}

void StatusCollector::gather_reports(Content content, Callback callback) {
  Round& round = rounds_[content];
  round.callbacks.push_back(std::move(callback));
  if (round.id != 0) return;
  round.id = next_round_id_++;
  const bool is_status = content == Content::kStatus;
  round.timer =
      context_.loop.start_timer(is_status && !versions_.empty() ? kStatusTimeout : kLongTimeout,
                                [this, content] { finish_round(content); });
  for (const ServerDescriptor& server : follower_.get_topology().servers) {
    const bool is_local = server.id == context_.server_id;
    if (content == Content::kLocalMetrics && !is_local) continue;
    context_.messenger.send_message(server.id, ServerReportRequest{round.id, !is_status});
    round.unanswered_servers.insert(server.id);
    const bool is_awaited = is_local || !silent_servers_.contains(server.id);
    if (is_awaited) round.awaited_servers.insert(server.id);
    if (!is_status || !server.is_sequencer) continue;
    context_.messenger.send_message(server.id, ClusterStatusRequest{round.id});
    if (is_awaited || follower_.get_next_hop() == server.id)
      round.awaited_sequencers.insert(server.id);
  }
}

void StatusCollector::handle_report(ServerId sender, ServerReport report) {
  silent_servers_.erase(sender);
  disconnected_servers_.erase(sender);
  versions_[sender] = report.version;
  for (auto& [content, round] : rounds_) {
    if (round.id != report.request_id) continue;
    round.unanswered_servers.erase(sender);
    round.awaited_servers.erase(sender);
    round.reports.servers[sender] = std::move(report);
    return finish_complete_rounds();
  }
}

void StatusCollector::handle_sequencer_status(ServerId sender, ClusterStatusReply status) {
  const auto entry = rounds_.find(Content::kStatus);
  if (entry == rounds_.end() || entry->second.id != status.request_id) return;
  Round& round = entry->second;
  round.awaited_sequencers.erase(sender);
  std::optional<ClusterStatusReply>& best = round.reports.sequencer_status;
  // Only the leader's own answer keeps its hint, which ranks it above the other members of a term.
  if (status.hint.leader != sender) status.hint.leader.reset();
  const auto get_rank = [](const ClusterStatusReply& reply) {
    // A member with an empty disk cannot tell what an election waits for.
    return std::tuple(reply.hint.term, reply.hint.leader.has_value(), reply.committed_epoch,
                      reply.clock_problems.size());
  };
  if (!best || get_rank(status) > get_rank(*best)) best = std::move(status);
  finish_complete_rounds();
}

void StatusCollector::handle_connection_loss(ServerId peer) {
  disconnected_servers_.insert(peer);
  for (auto& [content, round] : rounds_) {
    round.awaited_servers.erase(peer);
    round.awaited_sequencers.erase(peer);
  }
  finish_complete_rounds();
}

void StatusCollector::finish_complete_rounds() {
  for (const Content content :
       {Content::kStatus, Content::kLocalMetrics, Content::kClusterMetrics}) {
    const auto entry = rounds_.find(content);
    if (entry != rounds_.end() && entry->second.awaited_servers.empty() &&
        entry->second.awaited_sequencers.empty()) {
      finish_round(content);
    }
  }
}

void StatusCollector::finish_round(Content content) {
  Round round = std::move(rounds_.extract(content).mapped());
  context_.loop.cancel_timer(round.timer);
  silent_servers_.merge(round.unanswered_servers);
  round.reports.versions = versions_;
  round.reports.disconnected_servers = disconnected_servers_;
  const auto reports = std::make_shared<const ClusterReports>(std::move(round.reports));
  for (Callback& callback : round.callbacks) callback(reports);
}

}  // namespace epochgraph
