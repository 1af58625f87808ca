// What the files of stopped nodes prove about the committed log.
// Errors are thrown as ErrorException.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "model/slicer.h"
#include "rpc/log_messages.h"

namespace epochgraph {

// Storage nodes receive only committed epochs, so every position in their files is committed.
class CommittedPositions {
 public:
  // Fails if the epoch is known with another chain hash. `path` is for that error message.
  void add_position(const EpochPosition& position, std::string_view path) {
    if (is_contradicted(position)) throw_contradiction(position.epoch, path);
    chain_hashes_[position.epoch.value] = position.chain_hash;
  }
  // Timestamps increase with the epochs of one log. This reveals two logs without a common epoch.
  void check_timestamp(Epoch epoch, TimestampMs timestamp, std::string_view path) const {
    const auto later = timestamps_.upper_bound(epoch);
    const auto not_earlier = timestamps_.lower_bound(epoch);
    if ((later == timestamps_.end() || later->second > timestamp) &&
        (not_earlier == timestamps_.begin() || std::prev(not_earlier)->second < timestamp)) {
      return;
    }
    throw_error(ErrorCode::kDataLoss,
                "the time {} of epoch {} in {} is out of order with the epochs in the other "
                "directories; pass only the directories of one history",
                format_timestamp(timestamp), epoch, path);
  }
  void add_timestamp(Epoch epoch, TimestampMs timestamp, std::string_view path) {
    check_timestamp(epoch, timestamp, path);
    timestamps_[epoch] = timestamp;
  }
  bool contains_position(const EpochPosition& position) const {
    const auto entry = chain_hashes_.find(position.epoch.value);
    return entry != chain_hashes_.end() && entry->second == position.chain_hash;
  }
  bool is_contradicted(const EpochPosition& position) const {
    return chain_hashes_.contains(position.epoch.value) && !contains_position(position);
  }

  [[noreturn]] static void throw_contradiction(Epoch epoch, std::string_view path) {
    throw_error(ErrorCode::kDataLoss,
                "{} has another epoch {} than a replica in the other directories; pass only the "
                "directories of one history",
                path, epoch);
  }

 private:
  absl::flat_hash_map<std::uint64_t, std::uint64_t> chain_hashes_;
  absl::btree_map<Epoch, TimestampMs> timestamps_;
};

// Proves that directories hold one history. The chain hash covers all earlier epochs, so a
// directory is a prefix of any other that has its last position.
class HistoryChain {
 public:
  struct DirectoryEnd {
    std::string directory;
    EpochPosition position;
  };

  // `positions` are the directory's committed positions, in any order and with repetitions.
  void add_directory(std::string directory, const std::vector<EpochPosition>& positions) {
    if (positions.empty()) return;
    const EpochPosition last = std::ranges::max(positions, {}, &EpochPosition::epoch);
    if (last == EpochPosition()) return;
    ends_.push_back({std::move(directory), last});
    for (const EpochPosition& position : positions) {
      if (position != last) continued_positions_.emplace(position.epoch.value, position.chain_hash);
    }
  }

  // The directories that are neither the newest nor a prefix of a later one.
  std::vector<DirectoryEnd> list_unlinked_directories() const {
    std::vector<DirectoryEnd> unlinked;
    if (ends_.empty()) return unlinked;
    const EpochPosition newest = get_newest_end().position;
    for (const DirectoryEnd& end : ends_) {
      if (end.position != newest &&
          !continued_positions_.contains({end.position.epoch.value, end.position.chain_hash})) {
        unlinked.push_back(end);
      }
    }
    return unlinked;
  }
  // Requires a directory with a position.
  const DirectoryEnd& get_newest_end() const {
    return *std::ranges::max_element(ends_, {},
                                     [](const DirectoryEnd& end) { return end.position.epoch; });
  }

 private:
  std::vector<DirectoryEnd> ends_;
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> continued_positions_;
};

// The last epoch on the disk of each partition's newest replica. A replica reports an epoch without
// changes for its partition as durable before it writes it, so these differ even for closed epochs.
struct PartitionEpochs {
  std::vector<Epoch> last_epochs;  // Indexed by PartitionId.
  CatalogPtr catalog;              // At get_min_epoch().

  Epoch get_min_epoch() const { return std::ranges::min(last_epochs); }

  // Returns a partition that ends before `epoch` although the epoch changes it, by one of
  // `record_sequences` or by a new catalog. Exact only up to the first epoch with such a partition.
  std::optional<PartitionId> find_incomplete_partition(
      Epoch epoch, bool has_catalog, std::span<const std::string_view> record_sequences) const {
    if (epoch <= get_min_epoch()) return std::nullopt;
    const SlicedRecords slices(has_catalog ? record_sequences.first(0) : record_sequences, *catalog,
                               SliceLayout::kShared);
    for (PartitionId partition; partition.value < last_epochs.size(); ++partition) {
      if (last_epochs[partition.value] >= epoch) continue;
      if (has_catalog || slices.get_max_slice_size(partition) > 0) return partition;
    }
    return std::nullopt;
  }
};

// An epoch whose changes of `partition` no replica has.
struct IncompleteEpoch {
  Epoch epoch;
  PartitionId partition;
};

}  // namespace epochgraph
