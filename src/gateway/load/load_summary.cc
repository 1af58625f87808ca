#include "gateway/load/load_summary.h"

#include <algorithm>
#include <limits>
#include <set>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxProblemCount = 16;

// The largest value that a majority of `values` reaches.
std::uint64_t select_majority_value(std::vector<std::uint64_t> values) {
  std::ranges::sort(values, std::greater());
  return values[values.size() / 2];
}

const ReplicaLoadReport* find_replica_report(const LoadReports& reports, ServerId server,
                                             PartitionId partition) {
  const auto report = reports.find(server);
  if (report == reports.end()) return nullptr;
  const std::vector<ReplicaLoadReport>& replicas = report->second.replicas;
  const auto replica = std::ranges::find(replicas, partition, &ReplicaLoadReport::partition);
  return replica == replicas.end() ? nullptr : &*replica;
}

void add_problem(std::string problem, LoadStatus& status) {
  if (status.problems.size() < kMaxProblemCount &&
      std::ranges::count(status.problems, problem) == 0)
    status.problems.push_back(std::move(problem));
}

void summarize_partition(const Topology& topology, PartitionId partition,
                         const LoadReports& reports, LoadSummary& summary) {
  const std::vector<ServerId>& servers = topology.partitions[partition.value].replicas;
  LoadStatus& status = summary.status;
  std::vector<std::uint64_t> run_counts;
  std::vector<std::uint64_t> row_counts;
  std::map<std::uint64_t, std::size_t> hash_counts;
  std::size_t error_count = 0;
  for (const ServerId server : servers) {
    const ReplicaLoadReport* replica = find_replica_report(reports, server, partition);
    const std::string& name = topology.find_server(server)->name;
    run_counts.push_back(replica != nullptr ? replica->stored.run_count : 0);
    row_counts.push_back(replica != nullptr ? replica->stored.row_count : 0);
    if (replica == nullptr) {
      if (!reports.contains(server)) add_problem(name + " does not answer", status);
    } else if (replica->state_hash) {
      if (++hash_counts[*replica->state_hash] == servers.size() / 2 + 1)
        summary.state_hashes.push_back(*replica->state_hash);
    } else if (replica->error) {
      Error error = make_error(replica->error->code, "{}: {}", name, replica->error->message);
      add_problem(error.message, status);
      if (++error_count > (servers.size() - 1) / 2) summary.error = std::move(error);
    }
  }
  if (hash_counts.size() > 1)
    add_problem(fmt::format("the replicas of partition {} built different graphs", partition),
                status);
  status.stored_run_count = std::min(status.stored_run_count, select_majority_value(run_counts));
  status.stored_row_count = std::min(status.stored_row_count, select_majority_value(row_counts));
}

}  // namespace

LoadSummary summarize_load(const Catalog& catalog, Epoch saved_epoch, const LoadReports& reports) {
  LoadSummary summary;
  if (!catalog.load) return summary;
  const format::StoredLoad& load = *catalog.load;
  LoadStatus& status = summary.status;
  status = {.stream = load.stream,
            .share_count = load.share_count,
            .partition_count = catalog.get_partition_count(),
            .commit_epoch = load.commit_epoch};
  for (const auto& [index, totals] : load.finished_shares) status.finished_shares.push_back(index);
  if (load.is_committed()) {
    status.phase = saved_epoch < load.commit_epoch ? LoadPhase::kCommitting : LoadPhase::kCommitted;
    status.stored_run_count = load.compute_totals().run_count;
    status.stored_row_count = load.compute_totals().row_count;
    status.built_partition_count = status.partition_count;
    return summary;
  }
  status.phase = load.is_sealed() ? LoadPhase::kBuilding : LoadPhase::kReceiving;
  status.stored_run_count = status.stored_row_count = std::numeric_limits<std::uint64_t>::max();
  for (PartitionId partition; partition.value < status.partition_count; ++partition)
    summarize_partition(catalog.topology, partition, reports, summary);
  status.built_partition_count = static_cast<std::uint32_t>(summary.state_hashes.size());
  return summary;
}

std::vector<StoredRun> list_majority_runs(const Topology& topology, const LoadReports& reports) {
  std::set<StoredRun> runs;
  for (const ServerId server : topology.partitions.front().replicas) {
    if (const auto report = reports.find(server); report != reports.end())
      runs.insert(report->second.runs.begin(), report->second.runs.end());
  }
  for (const PartitionPlacement& placement : topology.partitions) {
    std::erase_if(runs, [&](const StoredRun& run) {
      const auto has_run = [&](ServerId server) {
        const auto report = reports.find(server);
        return report != reports.end() && std::ranges::binary_search(report->second.runs, run);
      };
      return 2 * std::ranges::count_if(placement.replicas, has_run) <=
             std::ssize(placement.replicas);
    });
  }
  return {runs.begin(), runs.end()};
}

}  // namespace epochgraph
