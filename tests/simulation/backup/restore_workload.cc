#include "tests/simulation/backup/restore_workload.h"

#include <spdlog/spdlog.h>

#include "tools/backup/restore.h"

namespace epochgraph::simulation {
namespace {

// A cluster makes at most one epoch per millisecond, and a restore raises them far above this.
constexpr Epoch kMaxUnrestoredEpoch(1'000'000);

bool is_empty(const QueryResponse& reply) {
  return reply.label.positions.empty() &&
         std::ranges::none_of(reply.results, [](const auto& result) {
           return result && result->get_row_count() > 0;
         });
}

}  // namespace

void RestoreWorkload::start_restores(const std::vector<FinishedBackup>& backups,
                                     const History& old_history) {
  last_old_epoch_ = old_history.get_closed_epoch();
  for (const FinishedBackup& backup : backups) {
    const BackupManifest& manifest = backup.manifest;
    candidates_.push_back({backup, old_history.make_restored_history(manifest.epoch)});
    if (!manifest.sources.empty())
      candidates_.back().history.get_source().creation_epoch = manifest.epoch;
  }
  Candidate& candidate = random_.draw_element(candidates_);
  if (random_.draw_bool(0.45)) {
    start_operator(candidates_.front(), {}, false);
    start_operator(candidates_.back(), {}, false);
    ++counts_[candidates_.size() > 1 ? "competing_restores" : "duplicate_restores"];
  } else if (random_.draw_bool(0.3)) {
    for (const std::uint32_t index : {0, 1}) start_operator(candidate, {index, 2}, false);
    ++counts_["sharded_restores"];
  } else {
    start_operator(candidate, {}, true);
  }
  run_reader();
}

bool RestoreWorkload::is_running() const {
  return std::ranges::any_of(processes_,
                             [](const auto& process) { return !process.get_exit_status(); });
}

void RestoreWorkload::start_operator(Candidate& first_candidate, Shard shard, bool may_abort) {
  processes_.emplace_back(simulator_, [=, this, candidate = &first_candidate]() mutable {
    for (auto kill_count = random_.draw_integer(0, 2);; --kill_count) {
      get_thread_runtime().sleep_for(random_.draw_duration(0ms, 300ms));
      const bool must_fail = restored_ != nullptr && restored_ != candidate;
      if (run_restore(*candidate, shard, kill_count > 0 ? random_.draw_duration(0ms, 1s) : 1h))
        break;
      if (must_fail) return;
      if (may_abort && kill_count > 0 && random_.draw_bool() && run_abort())
        candidate = &random_.draw_element(candidates_);
    }
    if (random_.draw_bool(0.7)) return;
    while (!run_restore(*candidate, shard, 1h)) get_thread_runtime().sleep_for(100ms);
    ++counts_["repeated_restores"];
  });
}

bool RestoreWorkload::run_restore(Candidate& candidate, Shard shard, Duration kill_delay) {
  const RestoreOptions options{.client = apis_.make_client_options(),
                               .directory = candidate.backup.directory,
                               .thread_count = random_.draw_index(3) + 1,
                               .shard = shard};
  const Epoch backup_epoch = candidate.backup.manifest.epoch;
  spdlog::info("simulation: restoring shard {} of the backup of epoch {}", shard.index,
               backup_epoch);
  Epoch epoch;
  const Status status = ClientProcess(simulator_, [&] {
                          epoch = restore_backup(options).epoch;
                        }).wait_for_exit(kill_delay);
  if (!status) {
    last_error_ = status.get_error().message;
    spdlog::info("simulation: the restore of epoch {} failed: {}", backup_epoch, last_error_);
    ++counts_[status.get_error().code == ErrorCode::kCancelled ? "interrupted_restores"
                                                               : "failed_restores"];
    return false;
  }
  const Candidate* previous = std::exchange(restored_, &candidate);
  if (previous != nullptr && previous != &candidate)
    history_.report_violation(ViolationKind::kLostEvent,
                              "the restores of two backups have succeeded");
  if (epoch <= last_old_epoch_) {
    history_.report_violation(ViolationKind::kInconsistentEpoch,
                              fmt::format("the restore has reused the epoch number {}", epoch));
  }
  return true;
}

bool RestoreWorkload::run_abort() {
  has_begun_abort_ = true;
  const Result<bool> was_running = catch_error(
      [&] { return abort_restore({.client = apis_.make_client_options(), .thread_count = 1}); });
  if (was_running && *was_running) ++counts_["aborted_restores"];
  return was_running.is_ok();
}

void RestoreWorkload::run_reader() {
  if (is_history_adopted_) return;
  simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 50ms), [this] { run_reader(); });
  const std::span<const ProbeQuery> queries = get_probe_queries();
  SentQuery sent{simulator_.scheduler.get_elapsed_time(),
                 {.timeout = 500ms, .include_positions = true}};
  QueryRequest request{.options = sent.options, .is_label_always_reported = true};
  while (sent.queries.size() < 2) {
    const ProbeQuery& query = random_.draw_element(queries);
    // The others need $numbers, or have a row in an empty graph.
    if (!query.text.starts_with("MATCH") || query.text.find('$') != std::string_view::npos)
      continue;
    sent.queries.push_back(&query);
    request.statements.push_back({query.text});
  }
  const ServerId gateway = random_.draw_element(cluster_.get_gateway_ids());
  cluster_.call_worker(gateway, random_.draw_bits(),
                       [this, sent, request = std::move(request)](QueryFrontend& frontend) mutable {
                         frontend.execute_queries(std::move(request),
                                                  [this, sent](const Result<QueryResponse>& reply) {
                                                    check_reply(sent, reply);
                                                  });
                       });
}

void RestoreWorkload::check_reply(const SentQuery& sent, const Result<QueryResponse>& reply) {
  if (is_history_adopted_) return;
  if (!reply) {
    if (reply.get_error().message.find("restore") != std::string::npos)
      ++counts_["queries_refused_by_restores"];
    return;
  }
  if (is_empty(*reply) && (has_begun_abort_ || reply->label.epoch <= kMaxUnrestoredEpoch)) return;
  for (Candidate& candidate : candidates_)
    candidate.history.check_query_reply(sent, reply, simulator_.scheduler.get_elapsed_time());
}

void RestoreWorkload::adopt_restored_history() {
  is_history_adopted_ = true;
  history_ = restored_->history;
  ++counts_["restores"];
}

void RestoreWorkload::start_final_check() {
  processes_.emplace_back(simulator_, [this] {
    ApiClient client(apis_.make_client_options());
    const auto expect_error = [&](ErrorCode code, const std::string& path,
                                  const std::string& body) {
      const Result<std::string> reply = client.send_with_retries({"POST", path, body}, 10s);
      if (!reply && reply.get_error().code == code) return;
      history_.report_violation(
          ViolationKind::kWrongAnswer,
          fmt::format("after a restore, {} got {} instead of {}", body,
                      reply ? *reply : reply.get_error().message, get_error_name(code)));
    };
    const BackupManifest& manifest = restored_->backup.manifest;
    const auto expect_expiry = [&](std::string_view option, Epoch epoch) {
      expect_error(ErrorCode::kSnapshotExpired, "/v1/query",
                   fmt::format(R"({{"query": "RETURN 1", "{}": {}}})", option, epoch));
    };
    expect_expiry("at_epoch", manifest.epoch);
    expect_expiry("min_epoch", manifest.epoch + 1);
    expect_expiry("min_epoch", last_old_epoch_ + 1);
    for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) {
      const std::uint64_t seq = restored_->history.get_acknowledged_seq(stream);
      if (seq == history_.get_loaded_seq(stream)) continue;
      expect_error(ErrorCode::kSequenceConflict,
                   fmt::format("/v1/streams/{}/events", History::get_stream_name(stream)),
                   format_event_line({.key = {ElementKind::kAccount, -1}}, seq));
      ++counts_["refused_changed_replays"];
    }
  });
}

}  // namespace epochgraph::simulation
