// One process's side of a bulk load; gateway/load/load_types.h describes the protocol.
// Errors are thrown as ErrorException.
// Threads: send_run is concurrent for different values of `thread_index`.
#pragma once

#include <atomic>
#include <mutex>

#include "gateway/load/load_types.h"
#include "model/schema.h"
#include "tools/api_client.h"
#include "tools/load/progress_wait.h"
#include "tools/shard.h"

namespace epochgraph {

struct BulkLoadOptions {
  ClientOptions client;
  Shard shard;
  std::size_t thread_count = 1;
  Duration retry_duration = 60s;
  Duration wait_timeout = kDefaultWaitSeconds * 1s;
  std::string_view route_prefix = "/v1/load";
};

class BulkLoad {
 public:
  explicit BulkLoad(const BulkLoadOptions& options);

  // Another client has had an answer from the same URLs, so the first request is retried too.
  void mark_urls_as_verified();
  // A server without bulk load has the phase kNone.
  LoadStatus fetch_status(std::size_t thread_index = 0);
  // A committed load has that phase again while the query sets of a restore are being built.
  void wait_while_committing();
  // Returns once no load but that of `own_stream` is in progress. Fails if the other load receives
  // nothing for the retry duration, or its build stalls for the wait timeout.
  void wait_for_other_load(std::string_view own_stream);
  // Begins or resumes the load. Returns an error only if the cluster needs the log instead.
  // A restore passes the schema of its records.
  Status begin_load(const std::string& stream, std::optional<std::string> schema_json = {});
  void abort_load();

  // The methods below require begin_load. These two describe the load at that time.
  bool is_committed() const { return initial_status_.phase == LoadPhase::kCommitted; }
  std::uint64_t get_stored_row_count() const { return initial_status_.stored_row_count; }

  // Whether an earlier or a concurrent process has sent all runs of the shard.
  bool is_shard_finished() const { return is_shard_finished_; }
  // The schema with which records are encoded. It cannot change during the load.
  Schema fetch_schema();
  // Returns once the record sequence `records` is stored. Its rows have consecutive positions from
  // `first_position`, which no other row of the load has. Rows combine in position order.
  void send_run(std::size_t thread_index, std::uint64_t first_position, std::uint64_t row_count,
                std::string_view records);
  // Before send_run. See LoadRun::unique_edge_types.
  void set_unique_edge_types(std::vector<EdgeTypeId> types) {
    unique_edge_types_.value = std::move(types);
  }
  // Before finish_shard. See FinishLoadShare::record_stream.
  void set_record_stream(std::string stream) { share_.record_stream.value = std::move(stream); }
  // Requires send_run for every run of the shard, also for those of an earlier attempt.
  void finish_shard();
  // Waits for the other shards and the build, unless they stall for the wait timeout. Returns the
  // epoch from which all rows are visible.
  Epoch commit_load(const std::vector<StreamPosition>& positions = {});

 private:
  // Returns false if the run has several rows and exceeds the gateways' max_request_bytes.
  bool upload_run(std::size_t thread_index, const StoredRun& run, std::string_view records);
  ApiRequest make_request(std::string_view method, std::string_view path,
                          std::string_view body = {}) const;
  Result<std::string> fetch_state(std::string_view path, std::size_t thread_index = 0);
  // Fails if another load has replaced that of begin_load.
  Result<std::string> send_step(std::string_view path, std::string_view body,
                                std::size_t thread_index = 0);

  const std::uint32_t shard_count_;
  const Duration retry_duration_;
  const Duration wait_timeout_;
  const std::string route_prefix_;
  std::vector<ApiClient> clients_;  // By thread.
  LoadStatus initial_status_;
  Epoch load_epoch_;  // Read after the load had begun.
  std::vector<StoredRun> stored_runs_;
  TrailingField<std::vector<EdgeTypeId>> unique_edge_types_;
  std::atomic<bool> is_shard_finished_ = false;
  std::atomic<std::size_t> accepted_body_size_ = 0;
  std::atomic<std::size_t> refused_body_size_ = SIZE_MAX;
  std::mutex mutex_;  // Guards the totals of share_.
  LoadShare share_;
  bool has_sent_totals_ = false;
};

}  // namespace epochgraph
