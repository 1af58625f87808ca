#include "storage/recovery/checkpoint_file.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/codec.h"
#include "format/convert_fields.h"
#include "format/storage_files.h"
#include "io/direct_reader.h"
#include "resources/resource_sampler.h"

namespace epochgraph::storage {
namespace {

constexpr FileFormat kCheckpointFormat{"EGCHECKP", 1};
constexpr std::size_t kPartitionDigitCount = 10;

// Names sort by partition, then by epoch.
std::string format_name_prefix(PartitionId partition) {
  return fmt::format("{:0{}}-", partition.value, kPartitionDigitCount);
}

std::string format_name(const CheckpointHeader& header) {
  return fmt::format("{}{:020}", format_name_prefix(header.partition), header.position.epoch);
}

}  // namespace

Status load_checkpoint_batch(CheckpointLoader& loader, std::string_view batch) {
  for (ByteReader reader(batch); !reader.is_at_end();) {
    const std::string_view chunk = reader.read_string();
    if (!reader.is_ok()) return make_error(ErrorCode::kDataLoss, "malformed checkpoint batch");
    RETURN_IF_ERROR(loader.load_chunk(chunk));
  }
  return {};
}

Result<std::unique_ptr<Partition>> finish_checkpoint(CheckpointLoader& loader,
                                                     const CheckpointHeader& header) {
  Result<std::unique_ptr<Partition>> partition = loader.finish_loading();
  RETURN_IF_ERROR(partition);
  if ((*partition)->get_id() != header.partition ||
      (*partition)->get_applied_epoch() != header.position.epoch) {
    return make_error(ErrorCode::kDataLoss,
                      "checkpoint holds partition {} at epoch {}, expected {} at epoch {}",
                      (*partition)->get_id(), (*partition)->get_applied_epoch(), header.partition,
                      header.position.epoch);
  }
  return partition;
}

CheckpointFileWriter::CheckpointFileWriter(FileSystem& file_system, std::string directory,
                                           CheckpointHeader header, DiskAccount* disk)
    : file_system_(file_system),
      directory_(std::move(directory)),
      header_(header),
      disk_(disk),
      name_(format_name(header)) {}

Status CheckpointFileWriter::append_batch(std::string_view batch) {
  std::optional<DiskReservation> reservation;
  if (disk_ != nullptr) {
    disk_->measure_space();
    auto reserved = disk_->reserve_bytes(DiskPriority::kCheckpoint, "a checkpoint", batch.size());
    RETURN_IF_ERROR(reserved);
    reservation.emplace(*std::move(reserved));
  }
  if (!file_) {
    auto file =
        ChunkFileWriter::create_file(file_system_, directory_ + "/" + name_, kCheckpointFormat);
    RETURN_IF_ERROR(file);
    file_ = *std::move(file);
    RETURN_IF_ERROR(file_->append_chunk(
        encode_to_string(format::convert_fields<format::StoredCheckpointHeader>(header_))));
  }
  return file_->append_chunk(batch);
}

Status CheckpointFileWriter::commit_checkpoint() {
  RETURN_IF_ERROR(file_->commit_file());
  file_.reset();
  return remove_checkpoints(file_system_, directory_, header_.partition, name_);
}

Status CheckpointFileWriter::abandon_checkpoint() {
  file_.reset();
  return file_system_.remove_file(fmt::format("{}/{}{}", directory_, name_, kTemporaryFileSuffix));
}

Status write_checkpoint_file(FileSystem& file_system, const std::string& directory,
                             const CheckpointHeader& header, const Partition& partition,
                             DiskAccount* disk) {
  constexpr WorkBudget kChunkBudget = 10'000;
  constexpr std::size_t kBatchBytes = std::size_t{1} << 20;
  CheckpointFileWriter file(file_system, directory, header, disk);
  CheckpointWriter writer(partition, header.position.epoch);
  Status status;
  for (std::string batch; status && !writer.is_done(); batch.clear()) {
    while (!writer.is_done() && batch.size() < kBatchBytes)
      ByteWriter(batch).write_string(writer.write_chunk(kChunkBudget));
    status = file.append_batch(batch);
  }
  if (status) status = file.commit_checkpoint();
  // The next start removes the file if this fails.
  if (!status) (void)file.abandon_checkpoint();
  return status;
}

Status CheckpointFileReader::read_header(AllocationCheck may_allocate) {
  auto file = ChunkFileReader::open_file(file_system_, path_, kCheckpointFormat);
  RETURN_IF_ERROR(file);
  file_ = *std::move(file);
  if (may_allocate(DirectReader::kBlockCount * DirectReader::kBlockBytes, /*is_first_batch=*/false))
    file_->begin_sequential_read();
  const Result<std::optional<std::string>> chunk = file_->read_chunk();
  RETURN_IF_ERROR(chunk);
  const auto header = decode_from_string<format::StoredCheckpointHeader>(chunk->value_or(""));
  RETURN_IF_ERROR(header);
  header_ = format::convert_fields<CheckpointHeader>(*header);
  return {};
}

Result<CheckpointFileReader::Step> CheckpointFileReader::read_step(AllocationCheck may_allocate) {
  if (!file_) RETURN_IF_ERROR(read_header(may_allocate));
  Step step;
  for (const std::uint64_t end = file_->get_offset() + kStepBytes;
       file_->get_offset() < end && !step.is_last;) {
    Result<std::optional<std::string>> batch = file_->read_chunk(
        [&](std::uint64_t byte_count) { return may_allocate(byte_count, step.batches.empty()); });
    if (!batch && batch.get_error().code == ErrorCode::kThrottled) break;
    RETURN_IF_ERROR(batch);
    step.is_last = !*batch;
    if (*batch) step.batches.push_back(**std::move(batch));
  }
  // Otherwise the load would take twice the partition's memory from the system.
  file_->drop_read_pages();
  step.unread_bytes = file_->get_byte_count() - file_->get_offset();
  return step;
}

Result<std::map<PartitionId, std::string>> collect_checkpoints(FileSystem& file_system,
                                                               const std::string& directory) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  // A crash may have interrupted a commit between its rename and its sync.
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  const auto names = file_system.list_directory(directory);
  RETURN_IF_ERROR(names);
  std::map<PartitionId, std::string> paths;
  for (auto name = names->rbegin(); name != names->rend(); ++name) {
    PartitionId partition;
    if (!absl::SimpleAtoi(name->substr(0, kPartitionDigitCount), &partition.value)) continue;
    const std::string path = directory + "/" + *name;
    if (name->ends_with(kTemporaryFileSuffix) || !paths.emplace(partition, path).second) {
      RETURN_IF_ERROR(file_system.remove_file(path));
    }
  }
  return paths;
}

std::string get_checkpoint_path(const std::string& directory, const CheckpointHeader& header) {
  return directory + "/" + format_name(header);
}

std::uint64_t read_checkpoint_size(FileSystem& file_system, const std::string& directory,
                                   const CheckpointHeader& header) {
  const auto file = file_system.open_file(get_checkpoint_path(directory, header), OpenMode::kRead);
  if (!file) return 0;
  const Result<std::uint64_t> size = (*file)->get_size();
  return size ? *size : 0;
}

Epoch parse_checkpoint_epoch(const std::string& path) {
  Epoch epoch;
  return absl::SimpleAtoi(path.substr(path.rfind('-') + 1), &epoch.value) ? epoch : Epoch();
}

Status remove_checkpoints(FileSystem& file_system, const std::string& directory,
                          PartitionId partition, std::string_view kept_name) {
  const auto names = file_system.list_directory(directory);
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(format_name_prefix(partition)) || name == kept_name) continue;
    RETURN_IF_ERROR(file_system.remove_file(fmt::format("{}/{}", directory, name)));
  }
  return file_system.sync_directory(directory);
}

}  // namespace epochgraph::storage
