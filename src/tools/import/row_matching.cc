#include "tools/import/row_matching.h"

#include <xxhash.h>

#include <filesystem>

namespace epochgraph {
namespace {

// Files are similar if one of this many sampled rows recurs. Unrelated files may share a few rows.
constexpr std::size_t kSimilarityDivisor = 4;

// Returns the index of the first file with a row of `sample`, if enough of its rows recur.
std::optional<std::size_t> match_sample(const std::vector<std::uint64_t>& sample,
                                        const FileIndexes& file_indexes) {
  std::vector<std::size_t> matches;
  for (const std::uint64_t hash : sample) {
    if (file_indexes.contains(hash)) matches.push_back(file_indexes.at(hash));
  }
  if (matches.empty() || matches.size() * kSimilarityDivisor < sample.size()) return std::nullopt;
  return std::ranges::min(matches);
}

}  // namespace

std::uint64_t hash_name_and_endpoints(const NumberedRows::File& file) {
  if (file.sample.endpoint_hashes.is_full()) return file.sample.endpoint_hash_sum;
  const std::string name = std::filesystem::path(file.path).filename();
  return XXH3_64bits_withSeed(name.data(), name.size(), file.sample.endpoint_hash_sum);
}

const NumberedRows::File* find_similar_file(const NumberedRows& rows,
                                            const NumberedFileRecord& record,
                                            const FileIndexes& file_indexes) {
  const std::optional<std::size_t> cell_match = match_sample(record.cell_hashes, file_indexes);
  const std::optional<std::size_t> event_match = match_sample(record.event_hashes, file_indexes);
  for (const NumberedRows::File& file : rows.files) {
    if (file.type_hash != record.numbers.type_hash) continue;
    if (file.file_index == cell_match || file.file_index == event_match ||
        file.outer_row_hashes[0] == record.first_row_hash ||
        file.outer_row_hashes[1] == record.last_row_hash ||
        hash_name_and_endpoints(file) == record.name_and_endpoint_hash) {
      return &file;
    }
  }
  return nullptr;
}

const NumberedRows::File* find_overlapping_file(const NumberedRows& rows,
                                                const NumberedFileRecord& record,
                                                const FileIndexes& file_indexes) {
  for (const NumberedRows::File& file : rows.files) {
    const auto has_rows = [&](const std::vector<std::uint64_t>& hashes) {
      return !hashes.empty() && std::ranges::all_of(hashes, [&](std::uint64_t hash) {
        return file_indexes.contains(hash);
      }) && file_indexes.at(hashes.front()) == file.file_index;
    };
    if (file.outer_row_hashes[0] == ~record.last_row_hash ||
        ~file.outer_row_hashes[1] == record.first_row_hash || has_rows(record.head_hashes) ||
        has_rows(record.tail_hashes)) {
      return &file;
    }
  }
  return nullptr;
}

bool has_outer_row(const Reservation& other, const NumberedRows::File& file) {
  return std::ranges::find_first_of(other.row_hashes, file.outer_row_hashes) !=
         other.row_hashes.end();
}

bool has_overlapping_rows(const Reservation& other, const NumberedRows::File& file,
                          const FileIndexes& file_indexes) {
  for (std::size_t index = 0; index + 1 < other.row_hashes.size(); index += 2) {
    const std::uint32_t first_hash = other.row_hashes[index];
    const std::uint32_t last_hash = ~other.row_hashes[index + 1];
    if (file.outer_row_hashes[0] == last_hash || ~file.outer_row_hashes[1] == first_hash ||
        (file_indexes.contains(first_hash) && file_indexes.contains(last_hash) &&
         file_indexes.at(first_hash) == file.file_index)) {
      return true;
    }
  }
  return false;
}

bool has_shifted_first_row(const Reservation& other, const NumberedRows& rows,
                           const FileIndexes& file_indexes) {
  for (std::size_t index = 0; index < other.row_hashes.size(); index += 2) {
    const std::uint32_t hash = other.row_hashes[index];
    const auto starts_with_row = [&](const NumberedRows::File& file) {
      return file.outer_row_hashes[0] == hash;
    };
    if (file_indexes.contains(hash) && std::ranges::none_of(rows.files, starts_with_row))
      return true;
  }
  return false;
}

bool has_shifted_last_row(const Reservation& other, const NumberedRows& rows,
                          const FileIndexes& file_indexes) {
  if (other.type_hashes.size() != 1) return false;
  for (std::size_t index = 1; index < other.row_hashes.size(); index += 2) {
    const std::uint32_t hash = ~other.row_hashes[index];
    const auto ends_with_row = [&](const NumberedRows::File& file) {
      return file.outer_row_hashes[1] == other.row_hashes[index];
    };
    if (!file_indexes.contains(hash) || std::ranges::any_of(rows.files, ends_with_row)) continue;
    for (const NumberedRows::File& file : rows.files) {
      if (file.file_index == file_indexes.at(hash) &&
          file.row_offset + file.row_count <= other.number_count) {
        return true;
      }
    }
  }
  return false;
}

std::array<std::string, 2> get_outer_events(const NumberedRows::File& file,
                                            const SampledRows& rows) {
  const auto first = rows.outer_events.find(file.sample.head_hashes.front());
  const auto last = rows.outer_events.find(file.sample.tail_hashes.back());
  if (first == rows.outer_events.end() || last == rows.outer_events.end())
    throw_error(ErrorCode::kInvalidRequest, "{} changed after it was validated", file.path);
  return {first->second, last->second};
}

bool has_unknown_file_offsets(const Reservation& other, const NumberedRows& rows) {
  const std::vector<std::uint32_t>& hashes = other.row_hashes;
  if (hashes.size() <= 2 * other.type_hashes.size() && hashes.size() < kMaxHashCount) {
    return std::ranges::any_of(rows.files, [&](const NumberedRows::File& file) {
      return has_outer_row(other, file) &&
             (file.row_offset >= other.number_count ||
              (hashes.size() == 2 && file.row_offset + file.row_count < other.number_count));
    });
  }
  if (hashes.size() >= kMaxHashCount || hashes.size() != 2 * rows.files.size() ||
      other.number_count != rows.number_count) {
    return true;
  }
  for (std::size_t index = 0; index < rows.files.size(); ++index) {
    const auto& own_hashes = rows.files[index].outer_row_hashes;
    if (own_hashes[0] != hashes[2 * index] && own_hashes[1] != hashes[2 * index + 1]) return true;
  }
  return false;
}

}  // namespace epochgraph
