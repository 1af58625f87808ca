// Finds numbered files of one import that share rows, in any order of rows and columns. Two files
// are compared on their endpoints and the properties that both have.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "tools/import/csv_header.h"

namespace epochgraph {

class SharedRowFinder {
 public:
  using FileIndexPair = std::pair<std::size_t, std::size_t>;

  // Called for all files before the first add_row.
  void add_file(std::size_t file_index, const CsvHeader& header, std::uint32_t type_hash,
                std::int64_t row_count);
  // Thread-safe. `event` is the row's line from CsvEventMapping::convert_block.
  void add_row(std::size_t file_index, const std::vector<CsvCell>& cells, std::string_view event);
  // Returns two files that share far more rows than each repeats within itself.
  std::optional<FileIndexPair> find_file_pair();

 private:
  using PropertyNames = std::set<std::string, std::less<>>;
  struct SampledRow {
    std::uint64_t hash = 0;
    std::size_t file_index = 0;
    // One for each of Projection::timestamp_names. They are part of the hash.
    absl::InlinedVector<std::optional<std::int64_t>, 1> times_ms;

    auto get_key() const { return std::pair(hash, file_index); }
  };
  // The properties that some two files have in common.
  struct Projection {
    std::uint32_t type_hash = 0;
    PropertyNames names;
    PropertyNames timestamp_names;  // A subset of `names`.
    std::vector<SampledRow> rows;
  };
  struct File {
    std::uint32_t type_hash = 0;
    PropertyNames names;
  };

  PropertyNames list_common_names(FileIndexPair pair) const;
  // True if the files share most rows of a range of one timestamp. `rows` are sorted and distinct.
  static bool shares_time_range(const std::vector<SampledRow>& rows, FileIndexPair pair,
                                std::size_t timestamp_index);
  std::optional<FileIndexPair> compare_files(Projection& projection) const;

  std::map<std::size_t, File> files_;
  std::vector<Projection> projections_;
  std::uint64_t row_count_ = 0;
  std::mutex mutex_;  // Guards Projection::rows.
};

}  // namespace epochgraph
