#include "bench/apply/simulated_server.h"

#include <ctime>
#include <fstream>

#include "graph/checkpoint/checkpoint.h"
#include "graph/maintenance/graph_hasher.h"
#include "model/slicer.h"

namespace epochgraph::bench {
namespace {

// As in storage/log.
constexpr WorkBudget kApplyStepBudget = 2'000;
constexpr WorkBudget kBackgroundStepBudget = 10'000;
constexpr int kMaxMaintenanceStepsPerEpoch = 4;
constexpr std::uint64_t kEpochsPerHubSample = 100;

void write_string(std::ostream& file, std::string_view text) {
  const std::uint64_t size = text.size();
  file.write(reinterpret_cast<const char*>(&size), sizeof(size)) << text;
  GRAPH_CHECK(file.good(), "a write of {} bytes failed", size);
}

// Returns false at the end of `file`.
bool read_string(std::istream& file, std::string& text) {
  std::uint64_t size = 0;
  if (!file.read(reinterpret_cast<char*>(&size), sizeof(size))) return false;
  text.resize(size);
  return file.read(text.data(), static_cast<std::streamsize>(size)).good();
}

}  // namespace

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

SimulatedServer::SimulatedServer(CatalogPtr catalog, const std::vector<PartitionId>& partition_ids,
                                 std::uint64_t retained_epoch_count)
    : catalog_(std::move(catalog)), retained_epoch_count_(retained_epoch_count) {
  for (const PartitionId id : partition_ids)
    partitions_.emplace_back(std::make_unique<Partition>(id, catalog_))->join_pool(pool_);
}

std::string SimulatedServer::encode_delivery(std::string_view records) const {
  const SlicedRecords sliced(std::array{records}, *catalog_, SliceLayout::kShared);
  std::string delivery;
  ByteWriter writer(delivery);
  writer.write_string(sliced.copy_slice(kReplicatedSliceId));
  for (const auto& partition : partitions_)
    writer.write_string(sliced.copy_slice(partition->get_id()));
  return delivery;
}

void SimulatedServer::apply_epoch(TimestampMs timestamp, std::string_view delivery) {
  const Epoch epoch = partitions_.front()->get_applied_epoch() + 1;
  const Duration start_time = get_thread_cpu_time();
  ByteReader reader(delivery);
  const std::string_view replicated_records = reader.read_string();
  for (const auto& partition : partitions_) {
    partition->begin_epoch(epoch, timestamp, nullptr, reader.read_string(), replicated_records);
    while (partition->has_replicated_work()) partition->apply_replicated_step(kApplyStepBudget);
    for (bool is_done = false; !is_done;) is_done = partition->apply_step(kApplyStepBudget);
    if (epoch.value % kEpochsPerHubSample == 0) partition->take_hub_candidates();
    if (epoch.value > retained_epoch_count_)
      partition->advance_horizon(epoch - retained_epoch_count_);
  }
  const Duration applied_time = get_thread_cpu_time();
  for (const auto& partition : partitions_) {
    for (int step = 0; step < kMaxMaintenanceStepsPerEpoch && partition->has_maintenance_work();
         ++step) {
      partition->run_maintenance_step(kBackgroundStepBudget);
    }
  }
  costs_.apply_time += applied_time - start_time;
  costs_.maintenance_time += get_thread_cpu_time() - applied_time;
}

Duration SimulatedServer::verify_indexes() {
  const Duration start_time = get_thread_cpu_time();
  for (const auto& partition : partitions_) {
    for (bool is_done = false; !is_done;)
      is_done = get_or_throw(partition->verify_indexes(kBackgroundStepBudget)).is_pass_complete;
  }
  return get_thread_cpu_time() - start_time;
}

Duration SimulatedServer::hash_graphs() const {
  const Duration start_time = get_thread_cpu_time();
  for (const auto& partition : partitions_) {
    WorkBudget budget = kUnlimitedWork;
    GraphHasher(partition->get_latest_snapshot()).run_step(budget);
  }
  return get_thread_cpu_time() - start_time;
}

Duration SimulatedServer::encode_checkpoints() const {
  const Duration start_time = get_thread_cpu_time();
  for (const auto& partition : partitions_) {
    for (CheckpointWriter writer(*partition, partition->get_applied_epoch()); !writer.is_done();)
      writer.write_chunk(kBackgroundStepBudget);
  }
  return get_thread_cpu_time() - start_time;
}

// An empty string ends the chunks of a replica.
void SimulatedServer::write_checkpoints(const std::filesystem::path& path) const {
  std::ofstream file(path, std::ios::binary);
  for (const auto& partition : partitions_) {
    for (CheckpointWriter writer(*partition, partition->get_applied_epoch()); !writer.is_done();)
      write_string(file, writer.write_chunk(kBackgroundStepBudget));
    write_string(file, {});
  }
}

void SimulatedServer::load_checkpoints(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  pool_ = std::make_shared<ReplicatedStorePool>();
  for (auto& partition : partitions_) {
    CheckpointLoader loader;
    for (std::string chunk; read_string(file, chunk) && !chunk.empty();)
      get_or_throw(loader.load_chunk(chunk));
    partition = get_or_throw(loader.finish_loading());
    partition->join_pool(pool_);
  }
}

PartitionStatistics SimulatedServer::get_statistics() const {
  PartitionStatistics total;
  for (const auto& partition : partitions_) {
    const PartitionStatistics statistics = partition->get_statistics();
    for (const auto field :
         {&PartitionStatistics::node_count, &PartitionStatistics::half_edge_count,
          &PartitionStatistics::applied_record_count, &PartitionStatistics::graph_bytes,
          &PartitionStatistics::graph_used_bytes, &PartitionStatistics::version_bytes,
          &PartitionStatistics::index_bytes}) {
      total.*field += statistics.*field;
    }
  }
  return total;
}

std::uint64_t SimulatedServer::get_digest() const {
  std::uint64_t sum = 0;
  for (const auto& partition : partitions_) sum += partition->get_latest_snapshot().get_digest();
  return sum;
}

void write_strings(const std::filesystem::path& path, const std::vector<std::string>& strings) {
  std::ofstream file(path, std::ios::binary);
  for (const std::string& text : strings) write_string(file, text);
}

std::vector<std::string> read_strings(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<std::string> strings;
  for (std::string text; read_string(file, text);) strings.push_back(text);
  return strings;
}

}  // namespace epochgraph::bench
