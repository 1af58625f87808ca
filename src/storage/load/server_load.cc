#include "storage/load/server_load.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <set>

#include "graph/nodes/replicated_view.h"
#include "io/thread_scheduling.h"
#include "model/loaded_catalog.h"
#include "model/slicer.h"
#include "storage/recovery/checkpoint_file.h"

namespace epochgraph::storage {
namespace {

constexpr Duration kResourceRetryDelay = 5s;
constexpr std::uint64_t kRunBytesPerThread = std::uint64_t{32} << 20;
// Keeps the order of the builds in a simulation independent of the host.
constexpr std::size_t kMinBuildThreadLimit = 8;
// Typical of the pieces of a bucket, its sorted rows, and its part of the graph.
constexpr std::uint64_t kBuildBytesPerRunByte = 8;
// RunFile::read_bucket copies each segment into its buffer.
constexpr std::uint64_t kReadBytesPerRunByte = 2;
// The buckets that are built at the same time take at most this fraction of the spare memory.
constexpr std::uint64_t kBuildMemoryDivisor = 4;
// The same for one pass, whose reservation counts twice once its memory is measured.
constexpr std::uint64_t kPassMemoryDivisor = 6;
constexpr std::size_t kMaxCheckpointCount = 8;

// The other servers that receive the parts of `partition`, which may be kReplicatedSliceId.
std::vector<ServerId> list_peers(const Topology& topology, PartitionId partition, ServerId self) {
  std::set<ServerId> peers;
  for (PartitionId index; index.value < topology.partitions.size(); ++index) {
    const std::vector<ServerId>& replicas = topology.partitions[index.value].replicas;
    if (index == partition || partition == kReplicatedSliceId)
      peers.insert(replicas.begin(), replicas.end());
  }
  peers.erase(self);
  return {peers.begin(), peers.end()};
}

// Before the commit, a load that does not fit can still be aborted, so it must leave room for the
// indexes. Afterwards the build has the limits of a restart.
Result<BuildMemory::Reservation> reserve_build_memory(MemoryGuard& guard, bool is_committed,
                                                      std::uint64_t byte_count) {
  const bool has_room = is_committed || guard.has_room_for_indexes();
  if (Result<MemoryReservation> reservation = guard.reserve_bytes(byte_count);
      has_room && reservation)
    return BuildMemory::Reservation(std::make_shared<MemoryReservation>(*std::move(reservation)));
  return make_error(ErrorCode::kLimitExceeded,
                    "the graph does not fit in the memory of this storage node");
}

void destroy_on_worker(EventLoop& loop, std::unique_ptr<Partition> graph) {
  if (graph == nullptr) return;
  loop.run_on_worker(
      WorkerQueue::kBulk, [graph = std::move(graph)]() mutable { graph.reset(); }, [] {});
}

}  // namespace

ServerLoad::ServerLoad(StorageContext& context, CatalogPtr catalog,
                       std::span<const PartitionId> partitions)
    : context_(context),
      catalog_(std::move(catalog)),
      store_(context, get_begin_epoch(), [this] { advance_load(); }) {
  store_.open_partition(kReplicatedSliceId);
  for (const PartitionId partition : partitions) {
    partitions_.try_emplace(partition);
    store_.open_partition(partition);
  }
}

ServerLoad::~ServerLoad() { *is_cancelled_ = true; }

std::vector<PartitionId> ServerLoad::list_partitions() const {
  std::vector<PartitionId> partitions;
  partitions.reserve(partitions_.size());
  for (const auto& [partition, state] : partitions_) partitions.push_back(partition);
  return partitions;
}

void ServerLoad::set_catalog(CatalogPtr catalog) {
  if (!commit_) catalog_ = std::move(catalog);
}

void ServerLoad::install_partition(PartitionId partition, const LoadCommitEpoch& commit,
                                   InstallCallback callback) {
  commit_ = commit;
  catalog_ = commit.catalog;
  partitions_.at(partition).install_callback = std::move(callback);
  advance_load();
}

void ServerLoad::remove_partition(PartitionId partition) {
  if (const PartitionState& state = partitions_.at(partition); state.install_callback) {
    const bool is_writing = state.state_hash && state.graph == nullptr;
    if (!is_writing) finish_install(partition, nullptr);
    return;
  }
  destroy_on_worker(context_.loop, std::move(partitions_.extract(partition).mapped().graph));
  repairs_.erase(partition);
  store_.remove_partition(partition);
}

void ServerLoad::advance_load() {
  if (!catalog_->load->is_sealed()) return;
  store_.set_max_run_count(catalog_->load->compute_totals().run_count);
  if (context_.loop.get_time() >= retry_time_) resource_status_ = {};
  if (waiting_work_) context_.waits.record_wait(*waiting_work_);
  update_repair(kReplicatedSliceId);
  for (const PartitionId partition : list_partitions()) {
    update_repair(partition);
    advance_install(partition, partitions_.at(partition));
  }
  // A catalog after the commit epoch may have another schema.
  if (commit_ || !catalog_->load->is_committed()) start_builds();
}

bool ServerLoad::has_all_runs(PartitionId partition) const {
  const StoredRuns& stored = *store_.find_runs(partition);
  return stored.file != nullptr && stored.totals == catalog_->load->compute_totals();
}

bool ServerLoad::lacks_runs(PartitionId partition) const {
  return store_.find_runs(partition)->file != nullptr && !has_all_runs(partition);
}

void ServerLoad::update_repair(PartitionId partition) {
  // After the commit, peers remove their runs, and serve copies of the graph instead.
  if (catalog_->load->is_committed() || !lacks_runs(partition)) {
    repairs_.erase(partition);
  } else if (!repairs_.contains(partition)) {
    repairs_.try_emplace(partition, context_, store_, get_begin_epoch(), partition,
                         list_peers(catalog_->topology, partition, context_.server_id));
  }
}

Status ServerLoad::check_repair(PartitionId partition) const {
  const auto entry = repairs_.find(partition);
  // A complete repair is removed only once the flush of all partitions has ended.
  if (entry == repairs_.end() || has_all_runs(partition)) return {};
  const Status& status = entry->second.get_store_status();
  if (!status && !is_retryable(status.get_error().code)) return status;
  const format::RunTotals& stored = store_.find_runs(partition)->totals;
  const format::RunTotals expected = catalog_->load->compute_totals();
  if (stored.run_count < expected.run_count && !entry->second.is_exhausted()) return {};
  return make_error(ErrorCode::kSequenceConflict,
                    "the {} stored runs of {} rows differ from the {} runs of {} rows that the "
                    "shares list; send the runs again, or abort the load",
                    stored.run_count, stored.row_count, expected.run_count, expected.row_count);
}

void ServerLoad::discard_runs(PartitionId partition) {
  if (store_.find_runs(partition) == nullptr) return;
  ++context_.metrics.corrupt_file_count;
  repairs_.erase(partition);
  store_.remove_partition(partition);
  store_.open_partition(partition);
}

BuildInput ServerLoad::make_build_input(PartitionId partition) const {
  const format::StoredLoad& load = *catalog_->load;
  const StoredRuns& stored = *store_.find_runs(partition);
  const auto catalog = std::make_shared<Catalog>(make_loaded_catalog(*catalog_));
  catalog->version = load.seal_epoch;
  MemoryGuard& guard = context_.memory_guard;
  const auto reserve_bytes =
      std::bind_front(reserve_build_memory, std::ref(guard), load.is_committed());
  return {.catalog = catalog,
          .epoch = load.seal_epoch,
          .timestamp = load.seal_timestamp_ms,
          .thread_count = build_thread_counts_.at(partition),
          .read_bucket = [file = stored.file, is_cancelled = is_cancelled_,
                          reserve_bytes](std::size_t bucket) -> Result<LoadedBucket> {
            if (*is_cancelled) return make_error(ErrorCode::kCancelled, "the load has ended");
            const Result<BuildMemory::Reservation> reservation =
                reserve_bytes(kReadBytesPerRunByte * file->count_bucket_bytes(bucket));
            RETURN_IF_ERROR(reservation);
            return file->read_bucket(bucket);
          },
          .may_extend_indexes = std::bind_front(&MemoryGuard::try_charge_index_bytes, &guard),
          .memory = {reserve_bytes,
                     [&guard] { return guard.get_reservable_bytes() / kPassMemoryDivisor; }}};
}

void ServerLoad::handle_failure(PartitionId partition, const Error& error) {
  if (error.code == ErrorCode::kLimitExceeded || is_disk_full(error)) {
    spdlog::error("the bulk load is delayed: {}", error.message);
    resource_status_ = Error{ErrorCode::kLimitExceeded, error.message};
    waiting_work_ = is_disk_full(error) ? WaitingWork::kCheckpointWrite : WaitingWork::kBulkBuild;
    retry_time_ = context_.loop.get_time() + kResourceRetryDelay;
  } else if (error.code == ErrorCode::kInvalidRequest && !catalog_->load->is_committed()) {
    // The runs are sealed, so only an abort ends this.
    spdlog::error("the bulk load cannot be built: {}", error.message);
    input_status_ = error;
  } else if (error.code == ErrorCode::kDataLoss || error.code == ErrorCode::kInvalidRequest) {
    // A majority may have committed runs that were sent before the cluster had version 5.
    spdlog::error("{}; recovering the runs from peers", error.message);
    discard_runs(partition);
  } else {
    context_.loop.stop_with_failure(error.message);
  }
}

std::size_t ServerLoad::compute_thread_count(PartitionId partition) const {
  const std::uint64_t run_bytes = store_.find_runs(partition)->byte_count;
  const std::uint64_t bytes_per_thread = kBuildBytesPerRunByte * (run_bytes / kLoadBucketCount + 1);
  const std::uint64_t usable_bytes = context_.memory_guard.get_spare_bytes() / kBuildMemoryDivisor;
  return std::clamp<std::size_t>(
      std::min(run_bytes / kRunBytesPerThread, usable_bytes / bytes_per_thread), 1,
      count_available_cpus());
}

bool ServerLoad::reserve_build_threads(PartitionId partition) {
  const std::size_t thread_count = compute_thread_count(partition);
  std::size_t total_count = thread_count;
  for (const auto& [other, count] : build_thread_counts_) total_count += count;
  return total_count <= std::max(count_available_cpus(), kMinBuildThreadLimit) &&
         build_thread_counts_.emplace(partition, thread_count).second;
}

void ServerLoad::start_builds() {
  if (!resource_status_ || (!input_status_ && !catalog_->load->is_committed())) return;
  if (replicated_pin_ == nullptr) {
    if (has_all_runs(kReplicatedSliceId) && reserve_build_threads(kReplicatedSliceId))
      start_replicated_build();
    return;
  }
  for (const auto& [partition, state] : partitions_) {
    if (!state.state_hash && has_all_runs(partition) && reserve_build_threads(partition))
      start_partition_build(partition);
  }
}

void ServerLoad::start_replicated_build() {
  run_for_result(
      context_.loop, WorkerQueue::kLargeInput,
      [input = make_build_input(kReplicatedSliceId)] { return build_replicated_store(input); },
      scope_.wrap_task([this](Result<std::shared_ptr<graph_internal::ReplicatedStore>> store) {
        build_thread_counts_.erase(kReplicatedSliceId);
        if (!store) return handle_failure(kReplicatedSliceId, store.get_error());
        replicated_pin_ = std::make_shared<graph_internal::ReplicatedPin>(
            *std::move(store), catalog_->load->seal_epoch);
        advance_load();
      }));
}

void ServerLoad::start_partition_build(PartitionId partition) {
  run_for_result(
      context_.loop, WorkerQueue::kLargeInput,
      [partition, input = make_build_input(partition), pin = replicated_pin_] {
        return build_partition(partition, input, pin->get_store());
      },
      scope_.wrap_task(
          [this, partition, start_time = context_.loop.get_time()](Result<BuiltPartition> built) {
            build_thread_counts_.erase(partition);
            if (!built) return handle_failure(partition, built.get_error());
            if (has_partition(partition)) {
              spdlog::info("built partition {} from {} bytes of runs in {} ms", partition,
                           store_.find_runs(partition)->byte_count,
                           (context_.loop.get_time() - start_time) / 1ms);
              PartitionState& state = partitions_.at(partition);
              state.checkpoint_bytes = built->partition->estimate_checkpoint_bytes() +
                                       replicated_pin_->get_store()->estimate_checkpoint_bytes();
              state.graph = std::move(built->partition);
              state.state_hash = built->state_hash;
              waiting_work_.reset();
            }
            advance_load();
          }));
}

void ServerLoad::advance_install(PartitionId partition, PartitionState& state) {
  if (!state.install_callback) return;
  if (!state.state_hash) {
    if (lacks_runs(partition) || (replicated_pin_ == nullptr && lacks_runs(kReplicatedSliceId)))
      finish_install(partition, nullptr);
    return;
  }
  if (const std::uint64_t expected_hash = catalog_->load->state_hashes.at(partition.value);
      state.state_hash != expected_hash) {
    spdlog::error("partition {} was built with the hash {:016x}, expected {:016x}", partition,
                  *state.state_hash, expected_hash);
    return finish_install(partition, nullptr);
  }
  // Each checkpoint frees its runs, so a disk that is nearly full takes them one at a time.
  const bool has_space = checkpoint_count_ == 0 ||
                         context_.disk.has_room(DiskPriority::kCheckpoint,
                                                2 * (checkpoint_bytes_ + state.checkpoint_bytes));
  if (state.graph && resource_status_ && has_space && checkpoint_count_ < kMaxCheckpointCount)
    write_checkpoint(partition, state);
}

void ServerLoad::write_checkpoint(PartitionId partition, PartitionState& state) {
  ++checkpoint_count_;
  checkpoint_bytes_ += state.checkpoint_bytes;
  auto write_file = [graph = std::move(state.graph), commit = *commit_, &disk = context_.disk,
                     &file_system = context_.file_system,
                     directory = context_.get_checkpoint_directory()]() mutable {
    const Epoch epoch = commit.position.epoch;
    if (graph->get_applied_epoch() < epoch) {
      graph->apply_epoch(epoch, commit.timestamp, commit.catalog, {});
      graph->advance_horizon(epoch);
    }
    Status status = write_checkpoint_file(file_system, directory,
                                          {graph->get_id(), commit.position}, *graph, &disk);
    return std::pair(std::move(status), std::move(graph));
  };
  run_for_result(context_.loop, WorkerQueue::kLargeInput, std::move(write_file),
                 scope_.wrap_task([this, partition, &state, start_time = context_.loop.get_time()](
                                      std::pair<Status, std::unique_ptr<Partition>> result) {
                   auto& [status, graph] = result;
                   --checkpoint_count_;
                   checkpoint_bytes_ -= state.checkpoint_bytes;
                   if (!status) {
                     state.graph = std::move(graph);
                     return handle_failure(partition, status.get_error());
                   }
                   spdlog::info("wrote the checkpoint of the loaded partition {} in {} ms",
                                partition, (context_.loop.get_time() - start_time) / 1ms);
                   waiting_work_.reset();
                   finish_install(partition, std::move(graph));
                   advance_load();
                 }));
}

void ServerLoad::finish_install(PartitionId partition, std::unique_ptr<Partition> graph) {
  context_.loop.defer_task(
      [callback = std::exchange(partitions_.at(partition).install_callback, nullptr),
       graph = std::move(graph)]() mutable { callback(std::move(graph)); });
  remove_partition(partition);
}

void ServerLoad::handle_delivery(ServerId sender, const RunDelivery& delivery) {
  store_.store_parts(delivery.parts,
                     [this, sender, id = delivery.request_id](const Status& status) {
                       RunReceipt receipt{id};
                       if (!status) receipt.error = status.get_error();
                       context_.messenger.send_message(sender, receipt);
                     });
}

void ServerLoad::handle_repair_request(ServerId sender, RunRepairRequest request) {
  const PartitionId partition = request.partition;
  const StoredRuns* stored = store_.find_runs(partition);
  if (stored == nullptr || stored->file == nullptr) return;
  serve_run_repair(context_, stored->file, sender, std::move(request),
                   scope_.wrap_task([this, partition] { discard_runs(partition); }));
}

void ServerLoad::handle_repair_reply(const RunRepairReply& reply) {
  for (auto& [partition, repair] : repairs_) repair.handle_reply(reply);
}

// Each checkpoint frees the runs of its partition.
std::uint64_t ServerLoad::estimate_install_disk_bytes() const {
  std::uint64_t growth_bytes = 0;
  std::uint64_t max_replaced_bytes = 0;
  for (const auto& [partition, state] : partitions_) {
    const std::uint64_t replaced_bytes =
        std::min(state.checkpoint_bytes, store_.find_runs(partition)->byte_count);
    growth_bytes += state.checkpoint_bytes - replaced_bytes;
    max_replaced_bytes = std::max(max_replaced_bytes, replaced_bytes);
  }
  return growth_bytes + max_replaced_bytes;
}

LoadReport ServerLoad::make_report(const LoadReportRequest& request) const {
  LoadReport report{request.request_id};
  const Status disk_status = context_.disk.check_room(DiskPriority::kGrowth, "a load's checkpoints",
                                                      estimate_install_disk_bytes());
  for (const auto& [partition, state] : partitions_) {
    ReplicaLoadReport replica{partition, store_.find_runs(partition)->totals};
    if (disk_status && has_all_runs(partition) && has_all_runs(kReplicatedSliceId))
      replica.state_hash = state.state_hash;
    for (const Status& status : {resource_status_, disk_status, check_repair(kReplicatedSliceId),
                                 check_repair(partition), input_status_}) {
      if (!status && !replica.state_hash) replica.error = status.get_error();
    }
    report.replicas.push_back(std::move(replica));
  }
  if (request.includes_runs) report.runs = store_.list_common_runs();
  return report;
}

}  // namespace epochgraph::storage
