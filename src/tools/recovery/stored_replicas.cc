#include "tools/recovery/stored_replicas.h"

#include <fmt/format.h>

#include "storage/log/epoch_application.h"
#include "storage/recovery/checkpoint_file.h"

namespace epochgraph {
namespace {

using storage::LoggedEpoch;
using storage::Replica;

constexpr std::size_t kReadBytes = std::size_t{16} << 20;
constexpr WorkBudget kStepBudget = 50'000;

void tolerate_corruption(const Error& error) {
  if (error.code != ErrorCode::kDataLoss) throw ErrorException(error);
  fmt::print(stderr, "Ignoring a corrupt file: {}\n", error.message);
}

// The first epoch of every log has a catalog.
std::unique_ptr<Partition> create_empty_partition(PartitionId partition, const LoggedEpoch& first) {
  if (!first.epoch.catalog) {
    throw_error(ErrorCode::kDataLoss, "the first epoch of partition {} has no catalog", partition);
  }
  return std::make_unique<Partition>(partition, std::make_shared<const Catalog>(Catalog{
                                                    .id_hash_key = first.epoch.catalog->id_hash_key,
                                                    .topology = first.epoch.catalog->topology}));
}

void apply_logged_epoch(const LoggedEpoch& record, Replica& replica) {
  Partition& partition = replica.get_partition();
  const DeliveredEpoch& epoch = record.epoch;
  const CatalogPtr catalog =
      epoch.catalog ? std::make_shared<const Catalog>(*epoch.catalog) : nullptr;
  // An export needs no indexes.
  const MaintenanceLimits limits{.spare_bytes = 0};
  storage::EpochApplication application(record, {}, catalog, replica);
  while (!application.is_done())
    application.run_step(application.get_next_step(), kStepBudget, [&] { return limits; });
  application.record_result();
  replica.record_wal_sync({});
  replica.advance_horizon(epoch.position.epoch);
  partition.release_expired_versions();
  partition.take_hub_candidates();
  while (replica.is_collection_overdue(limits)) partition.run_maintenance_step(kStepBudget, limits);
}

}  // namespace

StoredReplicas::StoredReplicas(std::string storage_directory)
    : directory_(std::move(storage_directory)) {
  verify_checkpoints();
  auto log = WriteAheadLog::open_directory(file_system_, directory_ + "/wal", {});
  if (log) {
    log_ = *std::move(log);
  } else {
    tolerate_corruption(log.get_error());
  }
  std::map<PartitionId, Epoch> max_epochs;
  visit_records([&](const LoggedEpoch& record) {
    for (const PartitionId partition : record.partitions) {
      EpochPosition& position = replicas_[partition].last_position;
      if (position == record.epoch.previous && record.commits_load()) {
        // The loaded rows are in no WAL.
        fmt::print(stderr,
                   "{} lacks the checkpoint of partition {} for the bulk load of epoch {}\n",
                   directory_, partition, record.epoch.position.epoch);
      } else if (position == record.epoch.previous) {
        position = record.epoch.position;
      }
      max_epochs[partition] = std::max(max_epochs[partition], record.epoch.position.epoch);
    }
  });
  for (auto& [partition, replica] : replicas_) {
    replica.has_intact_wal =
        !max_epochs.empty() && max_epochs[partition] <= replica.last_position.epoch;
  }
  std::erase_if(replicas_,
                [](const auto& entry) { return entry.second.last_position == EpochPosition(); });
}

void StoredReplicas::verify_checkpoints() {
  for (const auto& [partition, path] :
       get_or_throw(storage::collect_checkpoints(file_system_, directory_ + "/checkpoints"))) {
    storage::CheckpointFileReader reader(file_system_, path);
    auto step = reader.read_step();
    while (step && !step->is_last) step = reader.read_step();
    const storage::CheckpointHeader& header = reader.get_header();
    if (step && header.partition != partition) {
      step = make_error(ErrorCode::kDataLoss, "{}: holds partition {}", path, header.partition);
    }
    if (step) {
      replicas_[partition] = {path, header.position, header.position};
    } else {
      tolerate_corruption(step.get_error());
    }
  }
}

void StoredReplicas::visit_records(absl::FunctionRef<void(const LoggedEpoch&)> visitor) const {
  if (!log_) return;
  for (std::uint64_t index = log_->get_first_index(); index < log_->get_next_index();) {
    for (std::string& bytes : get_or_throw(log_->read_records(index, kReadBytes))) {
      visitor(get_or_throw(storage::decode_logged_epoch(std::move(bytes), {})).record);
      ++index;
    }
  }
}

std::unique_ptr<Partition> StoredReplicas::load_checkpoint(const std::string& path) {
  storage::CheckpointFileReader reader(file_system_, path);
  CheckpointLoader loader;
  loader.discard_indexes();
  for (bool is_last = false; !is_last;) {
    const storage::CheckpointFileReader::Step step = get_or_throw(reader.read_step());
    for (const std::string& batch : step.batches) {
      get_or_throw(storage::load_checkpoint_batch(loader, batch));
    }
    is_last = step.is_last;
  }
  return get_or_throw(storage::finish_checkpoint(loader, reader.get_header()));
}

std::unique_ptr<Replica> StoredReplicas::load_replica(PartitionId partition, Epoch max_epoch) {
  const ReplicaFiles& files = replicas_.at(partition);
  const storage::RetainedEpoch start{files.first_position};
  std::unique_ptr<Replica> replica;
  if (!files.checkpoint_path.empty()) {
    replica = std::make_unique<Replica>(load_checkpoint(files.checkpoint_path), start);
  }
  visit_records([&](const LoggedEpoch& record) {
    if (!replica && record.epoch.previous == EpochPosition()) {
      replica = std::make_unique<Replica>(create_empty_partition(partition, record), start);
    }
    if (replica && record.epoch.position.epoch <= max_epoch && record.is_next_epoch_of(*replica)) {
      apply_logged_epoch(record, *replica);
    }
  });
  return replica;
}

}  // namespace epochgraph
