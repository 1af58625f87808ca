// The operations of a bulk load. Its state is in the catalog and on the storage servers, so any
// gateway continues what another has begun. See load_types.h and journal/design/bulk-load.md.
// Threads: the main loop's. Each callback is called once, within the timeout.
#pragma once

#include <map>
#include <set>

#include "gateway/commands/command_runner.h"
#include "gateway/ingest/leader_submitter.h"
#include "gateway/load/load_summary.h"
#include "gateway/load/run_sender.h"

namespace epochgraph {

class AggregateMonitor;

class LoadCoordinator {
 public:
  template <typename T>
  using Callback = absl::AnyInvocable<void(Result<T>)>;

  LoadCoordinator(const ServerContext& context, const GatewaySettings& settings,
                  const ClusterView& view, ViewWaiters& waiters, LeaderSubmitter& submitter,
                  CommandRunner& commands, const AggregateMonitor& aggregates);

  void begin_load(LoadRequest request, const ClientCommand& client, Callback<LoadStatus> callback);
  // These three steps fail for a load that has begun after the epoch of `client`.
  // `body` owns the records of `run`.
  void send_run(LoadRun run, std::unique_ptr<std::string> body, const ClientCommand& client,
                Callback<void> callback);
  void finish_share(const LoadShare& share, const ClientCommand& client, Callback<void> callback);
  // Commits the load if every partition is built. Fails if one cannot be built.
  void commit_load(const LoadCommit& commit, const ClientCommand& client,
                   Callback<LoadStatus> callback);
  // Succeeds if there is no load.
  void abort_load(bool may_abort_restore, const ClientCommand& client, Callback<void> callback);
  void list_runs(Duration timeout, Callback<std::vector<StoredRun>> callback);
  // The status includes every change that any gateway acknowledged before the call.
  void fetch_status(Duration timeout, Callback<LoadStatus> callback);
  // Needs no sequencer, and never fails.
  void fetch_known_status(Callback<LoadStatus> callback);

 private:
  using ReportHandler = absl::AnyInvocable<void(const LoadReports&)>;
  struct ReportRound {
    std::set<ServerId> awaited_servers;
    LoadReports reports;
    ReportHandler handler;
    TimerId timer;
  };

  const CatalogPtr& get_catalog() const { return view_.get_timeline().get_newest_catalog(); }
  MonotonicTime compute_deadline(Duration timeout) const;
  // Passes a catalog with the load `stream` to `callback`, and renews that load.
  void find_load(std::string stream, const ClientCommand& client, MonotonicTime deadline,
                 Callback<CatalogPtr> callback);
  void renew_load(const format::StoredLoad& load);
  void submit_change(ChangeLoad command, MonotonicTime deadline, Callback<void> callback);
  void wait_for_commit(MonotonicTime deadline, Callback<LoadStatus> callback);
  void report_status(MonotonicTime deadline, Callback<LoadStatus> callback);
  LoadSummary summarize_reports(const LoadReports& reports) const;
  // The reports describe the load that get_catalog() has when `handler` runs.
  void gather_reports(bool includes_runs, MonotonicTime deadline, ReportHandler handler);
  void finish_round(std::uint64_t id);

  const ServerContext& context_;
  const ClusterView& view_;
  ViewWaiters& waiters_;
  LeaderSubmitter& submitter_;
  CommandRunner& commands_;
  const AggregateMonitor& aggregates_;
  RunSender sender_;
  std::map<std::uint64_t, ReportRound> rounds_;
  MonotonicTime next_renewal_time_ = MonotonicTime::min();
};

}  // namespace epochgraph
