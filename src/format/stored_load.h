// What a bulk load stores: its state, which is a part of the catalog, and the headers of its runs.
// docs/formats.md says how to change a stored struct.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace epochgraph::format {

struct StoredRun {
  std::uint64_t number = 0;
  std::uint64_t checksum = 0;
  std::uint64_t row_count = 0;  // In all partitions.
  auto operator<=>(const StoredRun&) const = default;
};

// Identifies a set of runs.
struct RunTotals {
  std::uint64_t run_count = 0;
  std::uint64_t row_count = 0;
  std::uint64_t checksum_sum = 0;  // Modulo 2^64.

  void add_totals(const RunTotals& other) {
    run_count += other.run_count;
    row_count += other.row_count;
    checksum_sum += other.checksum_sum;
  }
  bool operator==(const RunTotals&) const = default;
};

// The schema that replaces the catalog's at the commit of a restore's load.
struct StoredReplacementSchema {
  std::string schema_json;
  // Pairs of a LabelId and a PropertyId.
  std::vector<std::pair<std::uint16_t, std::uint16_t>> replicated_properties;
  bool operator==(const StoredReplacementSchema&) const = default;
};

// A load begins, is sealed when its last share is finished, and is committed. An abort removes it.
struct StoredLoad {
  Epoch begin_epoch;  // Identifies the load.
  std::string stream;
  std::uint32_t share_count = 0;
  std::map<std::uint32_t, RunTotals> finished_shares;
  // Replicas build their partitions as of this epoch. 0 until the load is sealed.
  Epoch seal_epoch;
  std::int64_t seal_timestamp_ms = 0;
  // The epoch whose graph is the built one. It has no records. 0 until the load is committed.
  Epoch commit_epoch;
  std::vector<std::uint64_t> state_hashes;  // Of the committed partitions, indexed by PartitionId.
  std::optional<StoredReplacementSchema> replacement;  // Until the commit.
  bool has_replaced_schema =
      false;  // The ids of all catalogs before the commit have another meaning.
  std::vector<std::string> record_streams;  // Of the finished shares, until the commit.

  bool is_sealed() const { return seal_epoch != Epoch(); }
  bool is_committed() const { return commit_epoch != Epoch(); }
  // Every partition has a part of every run.
  RunTotals compute_totals() const {
    RunTotals totals;
    for (const auto& [index, share] : finished_shares) totals.add_totals(share);
    return totals;
  }
  bool operator==(const StoredLoad&) const = default;
};

// Describes one partition's part of a run.
struct RunPartHeader {
  StoredRun run;
  // For each bucket, or empty if all are 0. A piece that is not empty ends with its checksum.
  std::vector<std::uint32_t> piece_sizes;
};

}  // namespace epochgraph::format
