#include "sequencer/log/log_store.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "format/convert_fields.h"
#include "format/sequencer_files.h"

namespace epochgraph {
namespace {

constexpr FileFormat kStateFormat{"EGSEQHST", 1};
constexpr std::string_view kSnapshotPrefix = "snapshot-";
constexpr std::size_t kStartupReadBytes = std::size_t{1} << 20;
constexpr std::string_view kLogLossFileName = "log_lost";

}  // namespace

LogStore::LogStore(FileSystem& file_system, const std::string& data_directory,
                   WalOptions wal_options)
    : file_system_(file_system),
      directory_(data_directory + "/sequencer"),
      wal_options_(wal_options) {}

Status LogStore::format_directory() {
  const auto names = file_system_.list_directory(directory_);
  RETURN_IF_ERROR(names);
  if (!names->empty()) {
    return make_error(ErrorCode::kInvalidRequest, "cannot format {}: it is not empty", directory_);
  }
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  return write_state_file({.hard_state = {.may_begin_log = true}});
}

Status LogStore::trust_directory() {
  Result<StateFile> state = read_state_file();
  if (!state) {
    return make_error(ErrorCode::kInvalidRequest, "{} has no intact sequencer state: {}",
                      directory_, state.get_error().message);
  }
  state->is_trusted = true;
  return write_state_file(*state);
}

Result<LoadedState> LogStore::load_state(const std::vector<ServerId>& initial_voters,
                                         std::uint64_t cache_bytes) {
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  const auto names = file_system_.list_directory(directory_);
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.ends_with(kTemporaryFileSuffix)) continue;
    RETURN_IF_ERROR(file_system_.remove_file(directory_ + "/" + name));
  }

  // A lost term and vote are those of an old disk, which every start assumes anyway.
  StateFile state;
  if (const Result<StateFile> stored = read_state_file()) {
    state = *stored;
  } else if (stored.get_error().code == ErrorCode::kDataLoss) {
    spdlog::warn("ignoring the stored term and vote: {}", stored.get_error().message);
  } else if (stored.get_error().code != ErrorCode::kNotFound) {
    return stored.get_error();
  }
  if (state.is_trusted) RETURN_IF_ERROR(write_state_file({state.hard_state, false}));

  const raft::Log empty_log(raft::LogPrefix{.voters = initial_voters});
  LoadedState loaded{.raft_state = {state.hard_state, empty_log, state.is_trusted}};
  has_log_loss_file_ = std::ranges::count(*names, kLogLossFileName) != 0;
  loaded.raft_state.has_lost_log = has_log_loss_file_;
  if (const Status status = load_log(loaded, cache_bytes); !status) {
    if (status.get_error().code != ErrorCode::kDataLoss) return status.get_error();
    wal_.reset();
    state.hard_state.may_begin_log = false;
    return LoadedState{{state.hard_state, empty_log, false}, {}, status.get_error()};
  }
  return loaded;
}

Status LogStore::load_log(LoadedState& loaded, std::uint64_t cache_bytes) {
  raft::Log& log = loaded.raft_state.log;
  // This reads whole segments, which may not fit into the memory beside the snapshot's state.
  RETURN_IF_ERROR(open_wal());
  const auto snapshot_indexes = list_snapshots();
  RETURN_IF_ERROR(snapshot_indexes);
  if (!snapshot_indexes->empty()) {
    const auto reader =
        SnapshotReader::open_file(file_system_, get_snapshot_path(snapshot_indexes->back()));
    RETURN_IF_ERROR(reader);
    auto state = ReplicatedState::decode_in_parts([&] { return (*reader)->read_next_part(); });
    RETURN_IF_ERROR(state);
    log = raft::Log((*reader)->get_prefix());
    loaded.snapshot_state = *std::move(state);
  }

  const raft::LogPrefix base = log.get_base();
  if (wal_->get_first_index() > base.index + 1) {
    return make_error(ErrorCode::kDataLoss, "{} lacks the entries {} to {}", directory_,
                      base.index + 1, wal_->get_first_index() - 1);
  }
  // A crash during the installation of a snapshot leaves the log that it replaces.
  bool is_replaced = wal_->get_next_index() <= base.index;
  if (!is_replaced && wal_->get_first_index() <= base.index) {
    const auto entries = read_entries(base.index, 0);
    RETURN_IF_ERROR(entries);
    is_replaced = entries->front().term != base.term;
  }
  if (is_replaced) return wal_->reset_to(base.index + 1);

  while (log.get_last_index() + 1 < wal_->get_next_index()) {
    auto entries = read_entries(log.get_last_index() + 1, kStartupReadBytes);
    RETURN_IF_ERROR(entries);
    for (raft::Entry& entry : *entries) log.append_entry(std::move(entry));
    log.evict_payloads(cache_bytes, log.get_last_index());
  }
  return {};
}

Status LogStore::store_log_loss(bool has_lost_log) {
  if (has_lost_log == has_log_loss_file_) return {};
  const std::string path = fmt::format("{}/{}", directory_, kLogLossFileName);
  if (has_lost_log) {
    RETURN_IF_ERROR(file_system_.open_file(path, OpenMode::kCreate));
  } else {
    RETURN_IF_ERROR(file_system_.remove_file(path));
  }
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  has_log_loss_file_ = has_lost_log;
  return {};
}

Status LogStore::write_changes(const raft::DiskWrite& write, bool is_only_voter) {
  if (write.snapshot || !write.entries.empty()) RETURN_IF_ERROR(store_log_loss(write.has_lost_log));
  if (write.hard_state) RETURN_IF_ERROR(write_state_file({*write.hard_state, false}));
  if (!wal_ && (write.snapshot || !write.entries.empty())) RETURN_IF_ERROR(discard_corrupt_files());
  if (write.snapshot) {
    RETURN_IF_ERROR(commit_incoming_snapshot(*write.snapshot));
    RETURN_IF_ERROR(wal_->reset_to(write.snapshot->prefix.index + 1));
  }
  if (!write.entries.empty()) {
    RETURN_IF_ERROR(abandon_incoming_snapshot());
    RETURN_IF_ERROR(write_entries(write, is_only_voter));
  }
  return write.incomplete_snapshot ? append_incoming_part(*write.incomplete_snapshot) : Status();
}

Status LogStore::append_incoming_part(const raft::SnapshotPart& part) {
  if (part.offset == 0) {
    RETURN_IF_ERROR(abandon_incoming_snapshot());
    auto file = start_snapshot(part.prefix);
    RETURN_IF_ERROR(file);
    incoming_ = {part.prefix.index, 0, *std::move(file)};
  }
  GRAPH_CHECK(
      incoming_ && incoming_->index == part.prefix.index &&
          (incoming_->byte_count == part.offset || incoming_->byte_count == part.get_end_offset()),
      "the part at offset {} of the snapshot at index {} continues no file", part.offset,
      part.prefix.index);
  if (incoming_->byte_count == part.get_end_offset()) return {};
  RETURN_IF_ERROR(incoming_->file->append_chunk(part.bytes.get_view()));
  incoming_->byte_count = part.get_end_offset();
  return {};
}

Status LogStore::commit_incoming_snapshot(const raft::SnapshotPart& last_part) {
  if (installed_index_ == last_part.prefix.index) return {};
  RETURN_IF_ERROR(append_incoming_part(last_part));
  RETURN_IF_ERROR(incoming_->file->commit_file());
  incoming_.reset();
  installed_index_ = last_part.prefix.index;
  return {};
}

Status LogStore::abandon_incoming_snapshot() {
  if (!incoming_) return {};
  const raft::LogIndex index = std::exchange(incoming_, std::nullopt)->index;
  return file_system_.remove_file(get_snapshot_path(index) + std::string(kTemporaryFileSuffix));
}

Status LogStore::write_entries(const raft::DiskWrite& write, bool is_only_voter) {
  std::vector<std::string> records;
  records.reserve(write.entries.size());
  for (const raft::Entry& entry : write.entries) {
    GRAPH_CHECK(entry.payload.has_value(), "entry {} has no payload",
                write.first_index + records.size());
    records.push_back(encode_to_string(
        format::StoredLogRecord{entry.term, entry.voters, entry.payload.get_view()}));
  }
  RETURN_IF_ERROR(wal_->append_records(write.first_index, records));
  // Otherwise, damage to the only copy of these entries would be dropped as a torn write.
  return is_only_voter ? wal_->record_end() : Status();
}

Result<std::vector<raft::Entry>> LogStore::read_entries(raft::LogIndex first_index,
                                                        std::size_t max_bytes) {
  const auto records = wal_->read_records(first_index, max_bytes);
  RETURN_IF_ERROR(records);
  std::vector<raft::Entry> entries;
  for (const std::string& record : *records) {
    const auto entry = decode_from_string<format::StoredLogRecord>(record);
    RETURN_IF_ERROR(entry);
    entries.push_back({entry->term, entry->voters, raft::SharedBytes(std::string(entry->payload))});
  }
  return entries;
}

Result<raft::SnapshotPart> LogStore::read_snapshot_part(raft::LogIndex index,
                                                        std::uint64_t offset) {
  if (sent_layout_.index != index) {
    const auto reader = SnapshotReader::open_file(file_system_, get_snapshot_path(index));
    RETURN_IF_ERROR(reader);
    Result<SnapshotLayout> layout = (*reader)->read_layout();
    RETURN_IF_ERROR(layout);
    sent_layout_ = *std::move(layout);
  }
  const auto reader = SnapshotReader::open_file(file_system_, get_snapshot_path(index));
  RETURN_IF_ERROR(reader);
  return (*reader)->read_part_at(sent_layout_, offset);
}

Result<ReplicatedState> LogStore::decode_snapshot(raft::LogIndex index) {
  const auto reader = SnapshotReader::open_file(file_system_, get_snapshot_path(index));
  RETURN_IF_ERROR(reader);
  return ReplicatedState::decode_in_parts([&] { return (*reader)->read_next_part(); });
}

Result<std::size_t> LogStore::trim_log(const raft::LogPrefix& prefix,
                                       const ReplicatedState& state) {
  const auto write_snapshot = [&]() -> Result<std::size_t> {
    const auto file = start_snapshot(prefix);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(
        state.encode_in_parts([&](std::string_view part) { return (*file)->append_chunk(part); }));
    const std::size_t size = (*file)->get_byte_count();
    RETURN_IF_ERROR((*file)->commit_file());
    return size;
  };
  Result<std::size_t> byte_count = write_snapshot();
  const bool had_failed = std::exchange(has_snapshot_failed_, !byte_count);
  if (!byte_count) {
    if (!had_failed) spdlog::error("cannot trim the log: {}", byte_count.get_error().message);
    // The incomplete file has taken the last space, which the log needs for further epochs.
    (void)file_system_.remove_file(get_snapshot_path(prefix.index) +
                                   std::string(kTemporaryFileSuffix));
    return byte_count;
  }
  RETURN_IF_ERROR(remove_snapshots_before(prefix.index));
  RETURN_IF_ERROR(wal_->trim_prefix(prefix.index + 1));
  return byte_count;
}

Result<LogStore::StateFile> LogStore::read_state_file() {
  const auto bytes = read_checked_file(file_system_, directory_ + "/state", kStateFormat);
  RETURN_IF_ERROR(bytes);
  const auto file = decode_from_string<format::StoredStateFile>(*bytes);
  RETURN_IF_ERROR(file);
  return format::convert_fields<StateFile>(*file);
}

Status LogStore::write_state_file(const StateFile& state) {
  return write_checked_file(
      file_system_, directory_ + "/state", kStateFormat,
      encode_to_string(format::convert_fields<format::StoredStateFile>(state)));
}

Status LogStore::open_wal() {
  auto wal = WriteAheadLog::open_directory(file_system_, directory_ + "/log", wal_options_);
  RETURN_IF_ERROR(wal);
  wal_ = *std::move(wal);
  return {};
}

Status LogStore::discard_corrupt_files() {
  RETURN_IF_ERROR(WriteAheadLog::remove_files(file_system_, directory_ + "/log"));
  RETURN_IF_ERROR(remove_snapshots_before(std::numeric_limits<raft::LogIndex>::max()));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return open_wal();
}

Result<std::vector<raft::LogIndex>> LogStore::list_snapshots() {
  const auto names = file_system_.list_directory(directory_);
  RETURN_IF_ERROR(names);
  std::vector<raft::LogIndex> indexes;
  for (const std::string& name : *names) {
    raft::LogIndex index = 0;
    if (name.starts_with(kSnapshotPrefix) &&
        absl::SimpleAtoi(name.substr(kSnapshotPrefix.size()), &index)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

Result<std::unique_ptr<ChunkFileWriter>> LogStore::start_snapshot(const raft::LogPrefix& prefix) {
  const auto& [index, term, voters] = prefix;
  auto file = ChunkFileWriter::create_file(file_system_, get_snapshot_path(index), kSnapshotFormat);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(
      (*file)->append_chunk(encode_to_string(format::StoredSnapshotFile{index, term, voters})));
  return file;
}

Status LogStore::remove_snapshots_before(raft::LogIndex index) {
  const auto indexes = list_snapshots();
  RETURN_IF_ERROR(indexes);
  for (const raft::LogIndex stored_index : *indexes) {
    if (stored_index >= index) break;
    RETURN_IF_ERROR(file_system_.remove_file(get_snapshot_path(stored_index)));
  }
  return {};
}

std::string LogStore::get_snapshot_path(raft::LogIndex index) const {
  return fmt::format("{}/{}{:020}", directory_, kSnapshotPrefix, index);
}

}  // namespace epochgraph
