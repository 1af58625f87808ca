#include "tools/recovery/stored_log.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "io/posix_file_system.h"
#include "sequencer/log/log_store.h"

namespace epochgraph {
namespace {

constexpr std::size_t kReadBytes = std::size_t{16} << 20;

void visit_entries(LogStore& store, const raft::Log& log,
                   absl::FunctionRef<void(const EpochEntry&, std::string_view)> visitor) {
  for (raft::LogIndex index = log.get_base().index + 1; index <= log.get_last_index();) {
    for (const raft::Entry& entry : get_or_throw(store.read_entries(index, kReadBytes))) {
      const std::string_view payload = entry.payload.get_view();
      visitor(get_or_throw(decode_from_string<EpochEntry>(payload)), payload);
      ++index;
    }
  }
}

std::vector<std::string_view> list_record_sequences(const EpochEntry& entry) {
  std::vector<std::string_view> sequences;
  for (const LoggedBatch& batch : entry.batches) {
    if (!batch.is_backfill()) sequences.push_back(batch.records);
  }
  return sequences;
}

}  // namespace

StoredLog read_stored_log(const std::string& data_directory, const CommittedPositions& positions,
                          const PartitionEpochs& partitions, Epoch max_epoch) {
  PosixFileSystem file_system;
  LogStore store(file_system, data_directory);
  LoadedState loaded = get_or_throw(store.load_state({}, 0));
  if (loaded.corruption) {
    fmt::print(stderr, "Ignoring a corrupt file: {}\n", loaded.corruption->message);
    return {};
  }
  ReplicatedState state = std::move(loaded.snapshot_state).value_or(ReplicatedState());
  StoredLog result{.committed_positions = {state.position},
                   .snapshot_epoch = state.position.epoch,
                   .closed_epoch = state.closed_epoch};

  // The log may end with entries that were never committed, and whose events are in no replica.
  Epoch committed_epoch = state.position.epoch;
  EpochPosition position = state.position;
  std::optional<Epoch> contradicted_epoch;
  if (positions.is_contradicted(position)) contradicted_epoch = position.epoch;
  visit_entries(store, loaded.raft_state.log,
                [&](const EpochEntry& entry, std::string_view payload) {
                  result.closed_epoch = std::max(result.closed_epoch, entry.closed_epoch);
                  if (entry.is_close_record(position.epoch)) return;
                  position = {entry.epoch, compute_chain_hash(position.chain_hash, payload)};
                  result.committed_positions.push_back(position);
                  if (positions.contains_position(position)) committed_epoch = entry.epoch;
                  if (!contradicted_epoch && positions.is_contradicted(position))
                    contradicted_epoch = entry.epoch;
                });
  committed_epoch = std::max(committed_epoch, result.closed_epoch);
  std::erase_if(result.committed_positions,
                [&](const EpochPosition& logged) { return logged.epoch > committed_epoch; });
  if (contradicted_epoch && *contradicted_epoch <= committed_epoch) {
    CommittedPositions::throw_contradiction(*contradicted_epoch, data_directory + "/sequencer");
  }
  // The entries before the snapshot cannot be compared with the partitions that end earlier.
  if (result.snapshot_epoch > partitions.get_min_epoch()) return result;

  visit_entries(store, loaded.raft_state.log,
                [&](const EpochEntry& entry, std::string_view payload) {
                  if (entry.epoch > committed_epoch || result.first_incomplete_epoch ||
                      entry.is_close_record(state.position.epoch))
                    return;
                  if (const auto partition = partitions.find_incomplete_partition(
                          entry.epoch, entry.catalog.has_value(), list_record_sequences(entry))) {
                    result.first_incomplete_epoch = {entry.epoch, *partition};
                  } else if (entry.epoch <= max_epoch) {
                    state.apply_entry(entry, payload);
                  }
                });
  if (!state.catalog) return result;
  positions.check_timestamp(state.position.epoch, state.timestamp, data_directory + "/sequencer");
  result.state = std::move(state);
  return result;
}

}  // namespace epochgraph
