// Partitions, storage-side executors and a coordinator in one thread, without any I/O.
#pragma once

#include <functional>
#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "graph/partition.h"
#include "query/coordinator/query_execution.h"
#include "query/subrequest/fragment_execution.h"

namespace epochgraph {

struct InProcessOptions {
  std::uint32_t partition_count = 1;
  // Partition p is on server p % server_count. 0 gives each partition its own server.
  std::uint32_t server_count = 0;
  // A server serves only the partition that a sub-request is addressed to, as if the others lagged.
  bool serves_only_target = false;
  WorkBudget work_budget = 50'000;     // Of each slice, on both sides.
  std::uint32_t reply_order_seed = 0;  // Other than 0: replies arrive shuffled, and twice.
  bool forwards_hops = false;          // Some forwarded requests fail.
  bool replicates_indexes = true;
  bool retains_epochs = false;   // Earlier epochs stay readable.
  bool runs_maintenance = true;  // After every epoch, and not only after a new catalog.
  ClusterVersion cluster_version = kNewestClusterVersion;
  QuerySettings settings;
};

struct QueryOutcome {
  std::vector<std::string> columns;
  std::vector<std::vector<Value>> rows;
  Value profile;
  QueryCounters counters;
};

class InProcessCluster {
 public:
  // Epoch n has the timestamp kStartTime + n ms: 2027-01-06T00:00:00Z.
  static constexpr TimestampMs kStartTime = 1'799'193'600'000;

  static Result<std::unique_ptr<InProcessCluster>> create(std::string_view schema_json,
                                                          const InProcessOptions& options);
  ~InProcessCluster();

  // Applies JSON Lines events, with `seq`, as one epoch.
  Status apply_events(std::string_view event_lines);
  void apply_records(std::string_view records);
  // Applies an epoch with `catalog`, whose version it sets.
  void change_catalog(Catalog catalog);
  // Prepares the split of a node and cuts over, in two epochs.
  void split_node(const NodeKey& key);

  // Reads the latest epoch. `parameters_json` is an object.
  Result<QueryOutcome> run_query(std::string_view text, std::string_view parameters_json = "{}");
  Result<QueryOutcome> run_query(std::string_view text, const Value& parameters);
  // An earlier epoch requires InProcessOptions::retains_epochs.
  Result<QueryOutcome> run_query(std::string_view text, const Value& parameters, Epoch epoch);
  Result<QueryOutcome> run_query(std::string_view text, std::string_view parameters_json,
                                 Epoch epoch);
  // Runs one sub-request at `epoch`, and returns its reply.
  std::string_view run_fragment(PartitionId partition, std::string_view request, Epoch epoch);
  // Replaces the bytes of each request with its reply. Each server runs its requests in batches of
  // `batch_size`, which is at most FragmentExecution::kMaxBatchSize.
  void run_fragments(std::span<SubRequest> requests, Epoch epoch, std::size_t batch_size);

  // Discards all cached plans.
  void set_disabled_rules(const PlannerRuleSet& rules);
  const CatalogPtr& get_catalog() const { return catalog_; }
  Epoch get_epoch() const { return epoch_; }
  std::span<std::unique_ptr<Partition>> get_partitions() { return partitions_; }
  // The row as the HTTP API writes it.
  std::string format_row(std::span<const Value> row) const;

  // Called after every slice of a sub-request that has not finished.
  std::function<void()> slice_callback;

 private:
  class Server;

  InProcessCluster(const InProcessOptions& options, CatalogPtr catalog);
  // Like run_fragment, but merges the replies of up to `max_request_count` forwarded requests.
  std::string run_forwarding_fragment(PartitionId partition, std::string_view request, Epoch epoch,
                                      std::size_t max_request_count);
  std::string_view finish_fragment(FragmentExecution& fragment) const;
  void run_batch(Server& server, Epoch epoch);
  void apply_epoch(std::string_view records, CatalogPtr new_catalog);

  InProcessOptions options_;
  CatalogPtr catalog_;
  std::vector<CatalogPtr> catalogs_{catalog_};  // By epoch.
  PartitionId target_partition_;
  Epoch epoch_;
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::vector<std::unique_ptr<Server>> servers_;
  PlanCache plan_cache_;
  QueryExecution execution_;
  std::mt19937 random_;
  std::uint64_t query_count_ = 0;
};

}  // namespace epochgraph
