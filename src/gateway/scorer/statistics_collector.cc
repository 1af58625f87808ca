#include "gateway/scorer/statistics_collector.h"

#include <algorithm>

#include "gateway/query_frontend.h"
#include "gateway/scorer/query_statistics.h"
#include "io/loop_visit.h"

namespace epochgraph {
namespace {

constexpr Duration kAnswerTimeout = 2s;

}  // namespace

void StatisticsCollector::start() {
  Messenger& messenger = context_.messenger;
  messenger.register_handler<QueryStatisticsRequest>(
      [this](ServerId sender, const QueryStatisticsRequest& request) {
        handle_request(sender, request);
      });
  messenger.register_handler<QueryStatisticsReply>(
      [this](ServerId sender, QueryStatisticsReply&& reply) {
        const std::uint64_t id = reply.request_id;
        record_answer(id, sender, std::move(reply));
      });
  messenger.register_connection_loss_handler([this](ServerId peer) {
    std::vector<std::uint64_t> ids;
    for (const auto& [id, round] : rounds_) ids.push_back(id);
    for (const std::uint64_t id : ids) record_answer(id, peer, std::nullopt);
  });
}

void StatisticsCollector::gather_statistics(bool is_reset, Callback callback) {
  const std::uint64_t id = context_.loop.generate_random();
  Round& round = rounds_[id];
  round.callback = std::move(callback);
  round.timer = context_.loop.start_timer(kAnswerTimeout, [this, id] { finish_round(id); });
  round.awaited_servers.insert(context_.server_id);
  const bool do_all_answer =
      view_.get_timeline().get_newest_catalog()->cluster_version >= kFourthClusterVersion;
  for (const ServerDescriptor& server : view_.get_topology().servers) {
    if (!server.is_gateway || server.id == context_.server_id) continue;
    if (do_all_answer) {
      round.awaited_servers.insert(server.id);
    } else {
      round.statistics.missing_nodes.push_back(server.name);
    }
  }
  for (const ServerId server : std::set(round.awaited_servers))
    context_.messenger.send_message(server, QueryStatisticsRequest{id, is_reset});
}

void StatisticsCollector::handle_request(ServerId sender, const QueryStatisticsRequest& request) {
  if (request.is_reset) start_time_ = context_.loop.get_wall_time();
  const auto reports = std::make_shared<std::vector<QueryStatisticsReport>>();
  const auto reply =
      std::make_shared<QueryStatisticsReply>(QueryStatisticsReply{request.request_id});
  visit_on_loops(
      context_.loop, std::span(shared_.frontends),
      [reports, is_reset = request.is_reset](QueryFrontend& frontend) {
        if (is_reset) frontend.get_statistics() = {};
        reports->push_back(frontend.get_statistics().make_report());
      },
      [this, sender, reports, reply] {
        context_.loop.run_on_worker(
            WorkerQueue::kCompute,
            [reports, reply] {
              for (QueryStatisticsReport& report : *reports)
                merge_reports(std::move(report), reply->report);
            },
            [this, sender, reply] { send_reply(sender, std::move(*reply)); });
      });
}

void StatisticsCollector::send_reply(ServerId receiver, QueryStatisticsReply reply) {
  if (view_.get_timeline().has_history() &&
      view_.get_timeline().get_newest_catalog()->cluster_version >= kFifthClusterVersion) {
    StatisticsDetails& details = reply.details.value.emplace(StatisticsDetails{start_time_});
    for (const QueryTotals& totals : reply.report.queries)
      details.query_set_names.push_back(totals.query_set_name);
  }
  context_.messenger.send_message(receiver, reply);
}

void StatisticsCollector::record_answer(std::uint64_t id, ServerId server,
                                        std::optional<QueryStatisticsReply> reply) {
  const auto found = rounds_.find(id);
  if (found == rounds_.end() || found->second.awaited_servers.erase(server) == 0) return;
  Round& round = found->second;
  if (reply) {
    std::vector<QueryTotals>& queries = reply->report.queries;
    if (std::optional<StatisticsDetails>& details = reply->details.value;
        details && details->query_set_names.size() == queries.size()) {
      for (std::size_t index = 0; index < queries.size(); ++index)
        queries[index].query_set_name = std::move(details->query_set_names[index]);
      round.statistics.complete_since =
          std::max(round.statistics.complete_since, std::optional(details->start_time));
    }
    merge_reports(std::move(reply->report), round.statistics.report);
  } else {
    round.statistics.missing_nodes.push_back(view_.get_server_name(server));
  }
  if (round.awaited_servers.empty()) finish_round(id);
}

void StatisticsCollector::finish_round(std::uint64_t id) {
  Round round = std::move(rounds_.extract(id).mapped());
  context_.loop.cancel_timer(round.timer);
  for (const ServerId server : round.awaited_servers)
    round.statistics.missing_nodes.push_back(view_.get_server_name(server));
  std::ranges::sort(round.statistics.missing_nodes);
  round.callback(std::move(round.statistics));
}

}  // namespace epochgraph
