#include "gateway/load/load_coordinator.h"

#include <functional>

#include "base/text.h"
#include "gateway/deadline.h"
#include "gateway/scorer/aggregate_monitor.h"

namespace epochgraph {
namespace {

constexpr Duration kReportTimeout = 2s;
constexpr Duration kKnownStatusTimeout = 500ms;
constexpr Duration kMaxCommitWait = 1s;
constexpr Duration kRenewalInterval = 1s;

}  // namespace

LoadCoordinator::LoadCoordinator(const ServerContext& context, const GatewaySettings& settings,
                                 const ClusterView& view, ViewWaiters& waiters,
                                 LeaderSubmitter& submitter, CommandRunner& commands,
                                 const AggregateMonitor& aggregates)
    : context_(context),
      view_(view),
      waiters_(waiters),
      submitter_(submitter),
      commands_(commands),
      aggregates_(aggregates),
      sender_(context, settings, view, std::bind_front(&LoadCoordinator::submit_change, this)) {
  sender_.register_handlers();
  context.messenger.register_handler<LoadReport>([this](ServerId server, LoadReport&& report) {
    const auto round = rounds_.find(report.request_id);
    if (round == rounds_.end()) return;
    round->second.reports[server] = std::move(report);
    round->second.awaited_servers.erase(server);
    if (round->second.awaited_servers.empty()) finish_round(round->first);
  });
  context.messenger.register_connection_loss_handler([this](ServerId server) {
    std::vector<std::uint64_t> finished_ids;
    for (auto& [id, round] : rounds_) {
      round.awaited_servers.erase(server);
      if (round.awaited_servers.empty()) finished_ids.push_back(id);
    }
    for (const std::uint64_t id : finished_ids) finish_round(id);
  });
}

MonotonicTime LoadCoordinator::compute_deadline(Duration timeout) const {
  return compute_reply_deadline(context_.loop.get_time(), timeout);
}

void LoadCoordinator::find_load(std::string stream, const ClientCommand& client,
                                MonotonicTime deadline, Callback<CatalogPtr> callback) {
  waiters_.wait_until_synchronized(
      deadline, [this, stream = std::move(stream), client,
                 callback = std::move(callback)](const Status& status) mutable {
        if (!status) return callback(status.get_error());
        const CatalogPtr& catalog = get_catalog();
        if (!catalog->load || catalog->load->stream != stream ||
            (client.has_epoch() && catalog->load->begin_epoch > client.identity.epoch)) {
          return callback(make_error(ErrorCode::kInvalidRequest,
                                     "the bulk load {} has not begun, or was aborted, possibly "
                                     "after half of erasure_delay_ms without a request",
                                     quote_text(stream)));
        }
        renew_load(*catalog->load);
        callback(catalog);
      });
}

void LoadCoordinator::renew_load(const format::StoredLoad& load) {
  const MonotonicTime now = context_.loop.get_time();
  if (load.is_committed() || now < next_renewal_time_) return;
  next_renewal_time_ = now + kRenewalInterval;
  submitter_.submit_command(ChangeLoad{load.begin_epoch, RenewLoad{}}, next_renewal_time_,
                            [](const Result<Acceptance>&) {});
}

void LoadCoordinator::submit_change(ChangeLoad command, MonotonicTime deadline,
                                    Callback<void> callback) {
  submitter_.submit_command(
      std::move(command), deadline,
      [this, deadline, callback = std::move(callback)](const Result<Acceptance>& accepted) mutable {
        if (!accepted) return callback(accepted.get_error());
        waiters_.wait_until_synchronized(deadline, std::move(callback));
      });
}

void LoadCoordinator::begin_load(LoadRequest request, const ClientCommand& client,
                                 Callback<LoadStatus> callback) {
  const BeginLoad begin{std::move(request.stream), request.share_count,
                        std::move(request.schema_json.value)};
  commands_.run_command(
      {.subject = std::string(kLoadSubject),
       .client = client,
       .prepare_command = [this, begin]() -> Result<PreparedCommand> {
         // A leader of an earlier release cannot decode the command.
         RETURN_IF_ERROR(check_version_supports_loads(*get_catalog()));
         return PreparedCommand{ChangeLoad{.change = begin}};
       },
       .is_satisfied = [this, begin] { return begin.is_resumption_of(get_catalog()->load); }},
      [this, deadline = compute_deadline(client.timeout),
       callback = std::move(callback)](const Result<Epoch>& epoch) mutable {
        if (!epoch) return callback(epoch.get_error());
        report_status(deadline, std::move(callback));
      });
}

void LoadCoordinator::send_run(LoadRun run, std::unique_ptr<std::string> body,
                               const ClientCommand& client, Callback<void> callback) {
  const MonotonicTime deadline = compute_deadline(client.timeout);
  std::string stream = run.stream;
  find_load(std::move(stream), client, deadline,
            [this, deadline, run = std::move(run), body = std::move(body),
             callback = std::move(callback)](Result<CatalogPtr> catalog) mutable {
              if (!catalog) return callback(catalog.get_error());
              if ((*catalog)->load->is_committed()) {
                return callback(make_error(ErrorCode::kInvalidRequest,
                                           "run {} follows the commit of its load", run.number));
              }
              sender_.send_run(std::move(run), std::move(body), *std::move(catalog), deadline,
                               std::move(callback));
            });
}

void LoadCoordinator::finish_share(const LoadShare& share, const ClientCommand& client,
                                   Callback<void> callback) {
  const MonotonicTime deadline = compute_deadline(client.timeout);
  const FinishLoadShare change{share.index,
                               {share.run_count, share.row_count, share.checksum_sum},
                               share.record_stream.value};
  find_load(share.stream, client, deadline,
            [this, deadline, change,
             callback = std::move(callback)](const Result<CatalogPtr>& catalog) mutable {
              if (!catalog) return callback(catalog.get_error());
              submit_change({(*catalog)->load->begin_epoch, change}, deadline, std::move(callback));
            });
}

void LoadCoordinator::commit_load(const LoadCommit& commit, const ClientCommand& client,
                                  Callback<LoadStatus> callback) {
  const MonotonicTime deadline = compute_deadline(client.timeout);
  find_load(commit.stream, client, deadline,
            [this, deadline, positions = commit.positions,
             callback = std::move(callback)](const Result<CatalogPtr>& catalog) mutable {
              if (!catalog) return callback(catalog.get_error());
              gather_reports(
                  false, deadline,
                  [this, deadline, begin_epoch = (*catalog)->load->begin_epoch,
                   positions = std::move(positions),
                   callback = std::move(callback)](const LoadReports& reports) mutable {
                    LoadSummary summary = summarize_reports(reports);
                    if (summary.status.phase == LoadPhase::kCommitting)
                      return wait_for_commit(deadline, std::move(callback));
                    if (summary.error) return callback(*std::move(summary.error));
                    if (summary.state_hashes.size() < get_catalog()->get_partition_count())
                      return callback(std::move(summary.status));
                    CommitLoad change{std::move(summary.state_hashes)};
                    for (const auto& [stream, position] : positions)
                      change.positions[stream] = position;
                    submit_change({begin_epoch, std::move(change)}, deadline,
                                  [this, deadline,
                                   callback = std::move(callback)](const Status& status) mutable {
                                    if (!status) return callback(status.get_error());
                                    wait_for_commit(deadline, std::move(callback));
                                  });
                  });
            });
}

void LoadCoordinator::wait_for_commit(MonotonicTime deadline, Callback<LoadStatus> callback) {
  waiters_.wait_until_saved(get_catalog()->load.value().commit_epoch,
                            std::min(deadline, context_.loop.get_time() + kMaxCommitWait),
                            [this, callback = std::move(callback)](const Status&) mutable {
                              callback(summarize_reports({}).status);
                            });
}

void LoadCoordinator::abort_load(bool may_abort_restore, const ClientCommand& client,
                                 Callback<void> callback) {
  commands_.run_command({.subject = std::string(kLoadSubject),
                         .client = client,
                         .prepare_command = [this, may_abort_restore]() -> Result<PreparedCommand> {
                           const std::optional<format::StoredLoad>& load = get_catalog()->load;
                           // It is still recorded, so that a late copy of an earlier command begins
                           // no load.
                           if (!load) return PreparedCommand{UpdateMetadata()};
                           if (!may_abort_restore && load->stream.starts_with(kRestoreStreamPrefix))
                             return make_error(ErrorCode::kInvalidRequest,
                                               "the bulk load belongs to a restore");
                           return PreparedCommand{ChangeLoad{load->begin_epoch, AbortLoad{}}};
                         },
                         .is_satisfied = [this] { return !get_catalog()->load; }},
                        [callback = std::move(callback)](const Result<Epoch>& epoch) mutable {
                          callback(epoch ? Status() : epoch.get_error());
                        });
}

void LoadCoordinator::list_runs(Duration timeout, Callback<std::vector<StoredRun>> callback) {
  const MonotonicTime deadline = compute_deadline(timeout);
  waiters_.wait_until_synchronized(
      deadline, [this, deadline, callback = std::move(callback)](const Status& status) mutable {
        if (!status) return callback(status.get_error());
        gather_reports(true, deadline,
                       [this, callback = std::move(callback)](const LoadReports& reports) mutable {
                         callback(list_majority_runs(view_.get_topology(), reports));
                       });
      });
}

void LoadCoordinator::fetch_status(Duration timeout, Callback<LoadStatus> callback) {
  const MonotonicTime deadline = compute_deadline(timeout);
  waiters_.wait_until_synchronized(
      deadline, [this, deadline, callback = std::move(callback)](const Status& status) mutable {
        status ? report_status(deadline, std::move(callback)) : callback(status.get_error());
      });
}

void LoadCoordinator::fetch_known_status(Callback<LoadStatus> callback) {
  report_status(context_.loop.get_time() + kKnownStatusTimeout, std::move(callback));
}

void LoadCoordinator::report_status(MonotonicTime deadline, Callback<LoadStatus> callback) {
  gather_reports(false, deadline,
                 [this, callback = std::move(callback)](const LoadReports& reports) mutable {
                   callback(summarize_reports(reports).status);
                 });
}

LoadSummary LoadCoordinator::summarize_reports(const LoadReports& reports) const {
  LoadSummary summary =
      summarize_load(*get_catalog(), view_.get_timeline().get_saved_epoch(), reports);
  LoadStatus& status = summary.status;
  if (status.phase == LoadPhase::kCommitted && aggregates_.is_delaying_load(status.commit_epoch))
    status.phase = LoadPhase::kCommitting;
  return summary;
}

void LoadCoordinator::gather_reports(bool includes_runs, MonotonicTime deadline,
                                     ReportHandler handler) {
  const Catalog& catalog = *get_catalog();
  if (!catalog.load || catalog.load->is_committed()) return handler({});
  const LoadReportRequest request{context_.loop.generate_random(), catalog.load->begin_epoch,
                                  includes_runs};
  ReportRound& round = rounds_[request.request_id];
  round.handler = [this, request,
                   handler = std::move(handler)](const LoadReports& reports) mutable {
    const std::optional<format::StoredLoad>& load = get_catalog()->load;
    load && load->begin_epoch == request.begin_epoch ? handler(reports) : handler({});
  };
  for (const PartitionPlacement& placement : catalog.topology.partitions)
    round.awaited_servers.insert(placement.replicas.begin(), placement.replicas.end());
  for (const ServerId server : round.awaited_servers)
    context_.messenger.send_message(server, request);
  // A server that does not answer must leave time for the commit.
  round.timer = context_.loop.start_timer(
      std::clamp((deadline - context_.loop.get_time()) / 2, Duration(), kReportTimeout),
      [this, id = request.request_id] { finish_round(id); });
}

void LoadCoordinator::finish_round(std::uint64_t id) {
  ReportRound round = std::move(rounds_.extract(id).mapped());
  context_.loop.cancel_timer(round.timer);
  round.handler(round.reports);
}

}  // namespace epochgraph
