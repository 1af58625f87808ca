#include "sequencer/log/history_files.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "resources/memory_budget.h"
#include "sequencer/sequencer_disk.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

constexpr FileFormat kHistoryFormat{"EGSEQEPH", 1};
constexpr std::string_view kFilePrefix = "history-";
// A file is decoded before its records are charged, and that takes up to about 10 times its size.
// So it may have at most this share of the records' budget.
constexpr std::uint64_t kFileSizeDivisor = 4;

Result<std::string> read_history_file(FileSystem& file_system, const std::string& path,
                                      std::uint64_t max_bytes) {
  const auto reader = ChunkFileReader::open_file(file_system, path, kHistoryFormat);
  RETURN_IF_ERROR(reader);
  if ((*reader)->get_byte_count() > max_bytes) {
    return make_error(ErrorCode::kUnavailable,
                      "it has {} bytes, and the available memory allows decoding {}",
                      (*reader)->get_byte_count(), max_bytes);
  }
  return read_checked_file(file_system, path, kHistoryFormat);
}

}  // namespace

void HistoryFiles::load_files() {
  const auto names = context_.file_system.list_directory(directory_);
  if (!names) return;
  std::set<Epoch> epochs;
  for (const std::string& name : *names) {
    Epoch epoch;
    if (name.starts_with(kFilePrefix) &&
        absl::SimpleAtoi(name.substr(kFilePrefix.size()), &epoch.value))
      epochs.insert(epoch);
  }
  if (epochs.empty()) return;
  context_.memory.measure_usage();
  std::uint64_t remaining_bytes =
      compute_history_limit(context_.memory.get_spare_bytes(MemoryPriority::kRequest));
  const std::uint64_t max_file_bytes = remaining_bytes / kFileSizeDivisor;
  while (epochs.contains(history_.get_first_retained_epoch())) {
    const Epoch epoch = history_.get_first_retained_epoch();
    const auto bytes = read_history_file(context_.file_system, get_path(epoch), max_file_bytes);
    const Status status =
        bytes ? history_.restore_trimmed_epochs(*bytes, remaining_bytes) : bytes.get_error();
    if (!status) {
      spdlog::warn("ignoring {} and earlier files: {}", get_path(epoch),
                   status.get_error().message);
      break;
    }
    stored_epochs_.insert(epochs.extract(epoch));
  }
  for (const Epoch epoch : epochs) (void)context_.file_system.remove_file(get_path(epoch));
}

void HistoryFiles::store_epochs(const TrimPoint& point) {
  const Epoch epoch = point.state->position.epoch;
  if (epoch <= history_.get_state().horizon) return;
  std::optional<std::string> bytes = history_.encode_trimmed_epochs(point);
  if (!bytes) return;
  Result<DiskReservation> reservation = get_sequencer_disk(context_).reserve_bytes(
      DiskPriority::kOptional, "a history file", bytes->size());
  if (!reservation) return;
  stored_epochs_.insert(epoch);
  context_.loop.run_on_worker(
      WorkerQueue::kBulk,
      [&file_system = context_.file_system, path = get_path(epoch), bytes = *std::move(bytes),
       reservation = *std::move(reservation)] {
        const Status status = write_checked_file(file_system, path, kHistoryFormat, bytes);
        if (status) return;
        spdlog::warn("cannot store the trimmed epochs: {}", status.get_error().message);
        (void)file_system.remove_file(path + std::string(kTemporaryFileSuffix));
      },
      [] {});
}

void HistoryFiles::remove_files() {
  const bool is_disk_short = !get_sequencer_disk(context_).has_room(DiskPriority::kOptional);
  while (!stored_epochs_.empty() &&
         (*stored_epochs_.begin() <= history_.get_state().horizon || is_disk_short)) {
    // The next start removes the file if this fails.
    context_.loop.run_on_worker(
        WorkerQueue::kBulk,
        [&file_system = context_.file_system, path = get_path(*stored_epochs_.begin())] {
          (void)file_system.remove_file(path);
        },
        [] {});
    stored_epochs_.erase(stored_epochs_.begin());
  }
}

std::string HistoryFiles::get_path(Epoch epoch) const {
  return fmt::format("{}/{}{:020}", directory_, kFilePrefix, epoch.value);
}

}  // namespace epochgraph
