#include "tools/import/row_numbering.h"

#include <sodium.h>
#include <xxhash.h>

#include <filesystem>
#include <thread>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// Two lists of this length fit in a stream's name.
constexpr std::size_t kMaxHashCount = 32;
// Files are similar if one of this many sampled rows recurs. Unrelated files may share a few rows.
constexpr std::size_t kSimilarityDivisor = 4;
// The edge ids of a live stream are unknown, above all its future ones. Numbers beside one start in
// one of these intervals, which no counter or current timestamp reaches and a double holds exactly.
constexpr std::int64_t kFirstIntervalStart = 4'000'000'000'000'000;
constexpr std::int64_t kIntervalSize = 1'000'000'000;
constexpr std::uint64_t kIntervalCount = 4'000'000;

using FileIndexes = absl::flat_hash_map<std::uint64_t, std::size_t>;

std::vector<EdgeIdRange> list_number_ranges(const Reservation& reservation) {
  std::vector<EdgeIdRange> ranges;
  EdgeIdRange range{.min_id = reservation.first_number, .max_id = reservation.get_end_number() - 1};
  for (const std::uint32_t type_hash : reservation.type_hashes) {
    range.type_hash = type_hash;
    ranges.push_back(range);
  }
  if (ranges.empty()) ranges.push_back(range);
  return ranges;
}

bool have_overlap(const std::vector<EdgeIdRange>& left, const std::vector<EdgeIdRange>& right) {
  return std::ranges::find_first_of(left, right, &EdgeIdRange::has_overlap) != left.end();
}

EdgeIdRange compute_file_numbers(const NumberedRows::File& file, std::int64_t first_number) {
  const std::int64_t min_id = first_number + file.row_offset;
  return {file.type_hash, min_id, min_id + file.row_count - 1};
}

// Survives a correction of every row's properties. Few endpoints are no evidence without the name.
std::uint64_t hash_name_and_endpoints(const NumberedRows::File& file) {
  if (file.sample.endpoint_hashes.is_full()) return file.sample.endpoint_hash_sum;
  const std::string name = std::filesystem::path(file.path).filename();
  return XXH3_64bits_withSeed(name.data(), name.size(), file.sample.endpoint_hash_sum);
}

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

const NumberedRows::File* find_similar_file(const NumberedRows& rows,
                                            const NumberedFileRecord& record,
                                            const FileIndexes& file_indexes) {
  const std::optional<std::size_t> cell_match = match_sample(record.cell_hashes, file_indexes);
  const std::optional<std::size_t> event_match = match_sample(record.event_hashes, file_indexes);
  for (const NumberedRows::File& file : rows.files) {
    if (file.file_index == cell_match || file.file_index == event_match ||
        file.outer_row_hashes[0] == record.first_row_hash ||
        file.outer_row_hashes[1] == record.last_row_hash ||
        hash_name_and_endpoints(file) == record.name_and_endpoint_hash) {
      return &file;
    }
  }
  return nullptr;
}

// An incremental export may begin before the end of the previous one, in either sort order.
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

// A reservation has no row count per file, so only a repetition of all its files can be verified.
bool has_unknown_file_offsets(const Reservation& other, const NumberedRows& rows) {
  const std::vector<std::uint32_t>& hashes = other.row_hashes;
  if (hashes.size() <= 2 * other.type_hashes.size() && hashes.size() < kMaxHashCount) return false;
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

}  // namespace

RowNumbering::RowNumbering(ImportStreams& streams, RowLookup& lookup, const ImportFiles& files)
    : streams_(streams), lookup_(lookup), files_(files), rows_(files.describe_numbered_rows()) {}

Reservation RowNumbering::make_reservation(std::int64_t first_number) const {
  Reservation own{first_number, rows_.number_count, rows_.content_hash, rows_.type_hashes};
  if (own.type_hashes.size() > kMaxHashCount) own.type_hashes.clear();
  for (const NumberedRows::File& file : rows_.files) {
    for (const std::uint32_t hash : file.outer_row_hashes) {
      if (own.row_hashes.size() < kMaxHashCount) own.row_hashes.push_back(hash);
    }
  }
  return own;
}

std::string RowNumbering::format_file_stream(const NumberedRows::File& file,
                                             std::int64_t first_number) const {
  return encode_stream_name(
      kNumberedFilePrefix,
      NumberedFileRecord{rows_.content_hash, compute_file_numbers(file, first_number),
                         file.outer_row_hashes[0], file.outer_row_hashes[1],
                         hash_name_and_endpoints(file), file.sample.cell_hashes.get_hashes(),
                         file.sample.event_hashes.get_hashes(), file.sample.head_hashes,
                         file.sample.tail_hashes});
}

bool RowNumbering::is_confirmed(const Reservation& reservation) const {
  return streams_.get_accepted_seq(reservation.format_stream_name()) >= kConfirmedSeq;
}

bool RowNumbering::may_precede_unrecorded_ids(const std::vector<Reservation>& reservations) const {
  if (!streams_.find_import_without_id_ranges()) return false;
  absl::flat_hash_set<std::uint64_t> recorded_hashes;
  for (const auto& record : streams_.list_records<NumberedFileRecord>(kNumberedFilePrefix))
    recorded_hashes.insert(record.content_hash);
  return std::ranges::any_of(reservations, [&](const Reservation& reservation) {
    return streams_.get_accepted_seq(reservation.format_stream_name()) >= kAdoptedSeq ||
           (is_confirmed(reservation) && !recorded_hashes.contains(reservation.content_hash));
  });
}

std::vector<Reservation> RowNumbering::list_reservations() const {
  std::vector<Reservation> reservations = streams_.list_records<Reservation>(kReservationPrefix);
  std::erase_if(reservations, [&](const Reservation& other) {
    return !other.type_hashes.empty() &&
           std::ranges::find_first_of(other.type_hashes, rows_.type_hashes) ==
               other.type_hashes.end();
  });
  std::ranges::sort(reservations, {}, &Reservation::first_number);
  return reservations;
}

std::vector<EdgeIdRange> RowNumbering::list_id_ranges() const {
  std::vector<EdgeIdRange> ranges = streams_.list_id_ranges();
  std::ranges::copy(files_.list_id_ranges(), std::back_inserter(ranges));
  std::ranges::sort(ranges, {}, &EdgeIdRange::min_id);
  return ranges;
}

std::vector<RowNumbering::EarlierRows> RowNumbering::list_earlier_rows(
    bool is_similarity_needed) const {
  const auto records = streams_.list_records<NumberedFileRecord>(kNumberedFilePrefix);
  absl::flat_hash_set<std::uint64_t> content_hashes;
  absl::flat_hash_set<std::uint64_t> row_hashes;
  for (const NumberedFileRecord& record : records) {
    content_hashes.insert(record.content_hash);
    if (!is_similarity_needed ||
        std::ranges::count(rows_.type_hashes, record.numbers.type_hash) == 0)
      continue;
    row_hashes.insert(record.cell_hashes.begin(), record.cell_hashes.end());
    row_hashes.insert(record.event_hashes.begin(), record.event_hashes.end());
    row_hashes.insert(record.head_hashes.begin(), record.head_hashes.end());
    row_hashes.insert(record.tail_hashes.begin(), record.tail_hashes.end());
  }
  const FileIndexes file_indexes = files_.find_numbered_rows(row_hashes);
  std::vector<EarlierRows> earlier_rows;
  for (const NumberedFileRecord& record : records) {
    const NumberedRows::File* file = find_similar_file(rows_, record, file_indexes);
    earlier_rows.push_back({record.numbers, file, file != nullptr ? file->row_offset : 0,
                            find_overlapping_file(rows_, record, file_indexes)});
  }
  for (const Reservation& other : streams_.list_records<Reservation>(kReservationPrefix)) {
    if (!is_confirmed(other) || content_hashes.contains(other.content_hash)) continue;
    const auto file = std::ranges::find_if(rows_.files, [&](const NumberedRows::File& candidate) {
      return std::ranges::find_first_of(other.row_hashes, candidate.outer_row_hashes) !=
             other.row_hashes.end();
    });
    for (const EdgeIdRange& numbers : list_number_ranges(other)) {
      earlier_rows.push_back({.numbers = numbers,
                              .similar_file = file != rows_.files.end() ? &*file : nullptr,
                              .is_recovered = other.is_recovered(),
                              .has_several_types = other.type_hashes.size() != 1,
                              .has_unknown_offsets = has_unknown_file_offsets(other, rows_)});
    }
  }
  std::ranges::stable_sort(earlier_rows, {},
                           [](const EarlierRows& rows) { return rows.numbers.min_id; });
  return earlier_rows;
}

void RowNumbering::refuse_reserved_ids() const {
  const std::vector<EdgeIdRange> id_ranges = files_.list_id_ranges();
  if (id_ranges.empty()) return;
  for (const EarlierRows& earlier : list_earlier_rows(false)) {
    if (!have_overlap(id_ranges, {earlier.numbers})) continue;
    throw_error(kInvalid,
                "the range of the files' edge ids overlaps the row numbers {} to {} of an earlier "
                "import, whose edges they could overwrite; pass --force to import anyway",
                earlier.numbers.min_id, earlier.numbers.max_id);
  }
}

// Rows may be replaced only by a similar file at the same numbers.
std::optional<EdgeIdRange> RowNumbering::find_replaced_ids(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  std::vector<EdgeIdRange> own_numbers;
  own_numbers.reserve(rows_.files.size());
  for (const NumberedRows::File& file : rows_.files)
    own_numbers.push_back(compute_file_numbers(file, first_number));
  // The earlier versions of a repeated file start at the same number.
  absl::flat_hash_set<std::pair<std::uint32_t, std::int64_t>> repeated_starts;
  for (const EarlierRows& earlier : earlier_rows) {
    if (earlier.similar_file != nullptr && !earlier.has_unknown_offsets &&
        first_number + earlier.row_offset == earlier.numbers.min_id) {
      repeated_starts.emplace(earlier.numbers.type_hash, earlier.numbers.min_id);
    }
  }
  for (const EarlierRows& earlier : earlier_rows) {
    const bool is_repeated =
        !earlier.has_unknown_offsets &&
        repeated_starts.contains(std::pair(earlier.numbers.type_hash, earlier.numbers.min_id));
    if (!is_repeated && have_overlap(own_numbers, {earlier.numbers})) return earlier.numbers;
  }
  for (const EdgeIdRange& range : list_id_ranges()) {
    if (have_overlap(own_numbers, {range})) return range;
  }
  return std::nullopt;
}

std::optional<EdgeIdRange> RowNumbering::find_unverified_ids(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  const std::vector<EdgeIdRange> own_numbers = list_number_ranges(make_reservation(first_number));
  std::vector<Reservation> repeated = list_reservations();
  std::erase_if(repeated, [&](const Reservation& other) {
    return other.is_recovered() || !have_overlap(own_numbers, list_number_ranges(other));
  });
  if (!may_precede_unrecorded_ids(repeated)) return std::nullopt;
  for (const NumberedRows::File& file : rows_.files) {
    EdgeIdRange ids = compute_file_numbers(file, first_number);
    for (const EarlierRows& earlier : earlier_rows) {
      if (ids.is_empty() || earlier.numbers.min_id > ids.min_id) break;
      if (!earlier.has_several_types && earlier.numbers.has_overlap(ids))
        ids.min_id = std::min(earlier.numbers.max_id, ids.max_id) + 1;
    }
    if (!ids.is_empty()) return ids;
  }
  return std::nullopt;
}

void RowNumbering::check_requested_number(std::int64_t first_number) const {
  if (is_confirmed(make_reservation(first_number))) return;
  const std::vector<EarlierRows> earlier_rows = list_earlier_rows(true);
  if (const auto ids = find_replaced_ids(earlier_rows, first_number)) {
    throw_error(
        kInvalid,
        "--first-row-number {} reaches the ids {} to {} of another file, whose edges it "
        "could overwrite; import the additional rows as a file of their own, or pass --force",
        first_number, ids->min_id, ids->max_id);
  }
  if (const auto ids = find_unverified_ids(earlier_rows, first_number)) {
    throw_error(kInvalid,
                "--first-row-number {} reaches the ids {} to {}, which version 0.2.0 may have "
                "loaded from an id column; import the additional rows as a file of their own, or "
                "pass --force if no edge of another file has these ids",
                first_number, ids->min_id, ids->max_id);
  }
}

// An announced reservation is adopted, since its import may still confirm it.
std::optional<std::int64_t> RowNumbering::find_own_first_number() const {
  const std::vector<Reservation> reservations = list_reservations();
  std::vector<std::int64_t> confirmed_numbers;
  std::optional<std::int64_t> announced_number;
  for (const Reservation& own : reservations) {
    if (own.content_hash != rows_.content_hash) continue;
    const auto is_overlapping = [&](const Reservation& other) {
      return other.content_hash != own.content_hash &&
             have_overlap(list_number_ranges(own), list_number_ranges(other));
    };
    if (is_confirmed(own)) {
      confirmed_numbers.push_back(own.first_number);
    } else if (!announced_number && std::ranges::none_of(reservations, is_overlapping) &&
               !have_overlap(list_number_ranges(own), list_id_ranges())) {
      announced_number = own.first_number;
    }
  }
  if (confirmed_numbers.empty()) return announced_number;
  if (confirmed_numbers.size() == 1) return confirmed_numbers.front();
  // An import records its files before it loads a row.
  for (const auto& record : streams_.list_records<NumberedFileRecord>(kNumberedFilePrefix)) {
    for (const std::int64_t number : confirmed_numbers) {
      if (record.content_hash == rows_.content_hash &&
          record.numbers.min_id == number + rows_.files.front().row_offset) {
        return number;
      }
    }
  }
  throw_error(kInvalid,
              "these rows have reserved the numbers from both {} and {}; pass the "
              "--first-row-number that their edges have, or either if they have none",
              confirmed_numbers[0], confirmed_numbers[1]);
}

bool RowNumbering::has_first_file_of_type() const {
  const std::vector<EarlierRows> earlier_rows = list_earlier_rows(false);
  return std::ranges::any_of(rows_.files, [&](const NumberedRows::File& file) {
    return file.row_count > 0 &&
           std::ranges::none_of(earlier_rows, [&](const EarlierRows& earlier) {
             return earlier.numbers.has_overlap({file.type_hash, 0, INT64_MAX});
           });
  });
}

std::int64_t RowNumbering::find_unused_number() const {
  Reservation own = make_reservation(1);
  if (streams_.find_live_stream() || may_precede_unrecorded_ids(list_reservations()) ||
      (streams_.find_import_without_id_ranges() && has_first_file_of_type())) {
    const auto interval_index = static_cast<std::int64_t>(rows_.content_hash % kIntervalCount);
    own.first_number = kFirstIntervalStart + interval_index * kIntervalSize + 1;
  }
  for (const Reservation& other : list_reservations()) {
    // An import that the failure interrupted needs the numbers after the recovered ones.
    const std::int64_t margin = other.is_recovered() ? kIntervalSize : 0;
    own.first_number = std::max(own.first_number, other.get_end_number() + margin);
  }
  for (const EdgeIdRange& range : list_id_ranges()) {
    if (have_overlap(list_number_ranges(own), {range})) own.first_number = range.max_id + 1;
  }
  return own.first_number;
}

// The next file of a series has later or earlier timestamps; an excerpt has none.
void RowNumbering::refuse_contained_period(const NumberedRows::File& file,
                                           EdgeIdRange numbers) const {
  numbers.type_hash = file.type_hash;
  EdgeIdRange earlier_numbers;
  std::int64_t earlier_row_count = 0;
  std::vector<TimestampRange> earlier_ranges;
  // Also of files in which the excerpt's rows may lack the values of some timestamp.
  std::vector<TimestampRange> related_ranges;
  for (const auto& record : streams_.list_records<FilePeriodRecord>(kFilePeriodPrefix)) {
    const PeriodOverlap overlap = compare_periods(file.timestamp_ranges, record.timestamp_ranges);
    if (!record.numbers.has_overlap(numbers) || overlap == PeriodOverlap::kNone) continue;
    std::ranges::copy(record.timestamp_ranges, std::back_inserter(related_ranges));
    if (overlap != PeriodOverlap::kAll) continue;
    earlier_numbers.add_range(record.numbers);
    earlier_row_count += record.numbers.max_id - record.numbers.min_id + 1;
    std::ranges::copy(record.timestamp_ranges, std::back_inserter(earlier_ranges));
  }
  if (file.row_count > earlier_row_count ||
      !(are_ranges_contained(file.timestamp_ranges, earlier_ranges) ||
        are_ranges_contained(file.timestamp_ranges, related_ranges))) {
    return;
  }
  throw_error(kInvalid,
              "{} may be an excerpt of the earlier rows with the numbers {} to {}, "
              "since its timestamps lie within theirs; use a token that may query, so that its "
              "rows are compared, or pass --first-row-number {} if all rows are new edges",
              file.path, earlier_numbers.min_id, earlier_numbers.max_id, find_unused_number());
}

void RowNumbering::refuse_excerpts(const std::vector<EarlierRows>& earlier_rows) const {
  for (const NumberedRows::File& file : rows_.files) {
    // Without later numbers, which a concurrent run of the same command may be loading.
    EdgeIdRange numbers;
    for (const EarlierRows& earlier : earlier_rows) {
      if (earlier.numbers.has_overlap({file.type_hash, 0, INT64_MAX}))
        numbers.add_range(earlier.numbers);
    }
    if (numbers.is_empty()) continue;
    const SampledRows rows = files_.read_sampled_rows(file);
    std::optional<std::int64_t> id = lookup_.find_repeated_edge(rows, numbers);
    if (!id) id = lookup_.find_successive_edges(rows, file.sample.head_hashes, numbers);
    if (!id) id = lookup_.find_successive_edges(rows, file.sample.tail_hashes, numbers);
    if (lookup_.is_forbidden()) refuse_contained_period(file, numbers);
    if (!id) continue;
    throw_error(kInvalid,
                "{} has rows of an earlier import, such as that of the edge with the id {}; remove "
                "the rows that are already imported, or pass --first-row-number {} if all rows are "
                "new edges",
                file.path, *id, find_unused_number());
  }
}

// The lookup of excerpts misses a lost import that was interrupted, or whose edges have changed.
void RowNumbering::refuse_unrecorded_ids(const std::vector<EarlierRows>& earlier_rows) const {
  std::vector<EdgeIdRange> recorded_ranges = streams_.list_id_ranges();
  for (const EarlierRows& earlier : earlier_rows) {
    if (!earlier.is_recovered) recorded_ranges.push_back(earlier.numbers);
  }
  std::ranges::sort(recorded_ranges, {}, &EdgeIdRange::min_id);
  for (const EarlierRows& earlier : earlier_rows) {
    if (!earlier.is_recovered ||
        std::ranges::count(rows_.type_hashes, earlier.numbers.type_hash) == 0) {
      continue;
    }
    EdgeIdRange unrecorded = earlier.numbers;
    for (const EdgeIdRange& range : recorded_ranges) {
      if (unrecorded.is_empty() || range.min_id > unrecorded.min_id) break;
      if (range.has_overlap(unrecorded))
        unrecorded.min_id = std::min(range.max_id, unrecorded.max_id) + 1;
    }
    if (unrecorded.is_empty()) continue;
    throw_error(kInvalid,
                "`backup recover` has no record of the files of the edges with ids from {} to {}; "
                "if an import of these files began before the failure, pass the --first-row-number "
                "that it printed, or pass --first-row-number {} if all rows are new edges",
                unrecorded.min_id, unrecorded.max_id, find_unused_number());
  }
}

// A corrected or extended file would otherwise add its unchanged rows a second time.
void RowNumbering::refuse_ambiguous_rows() const {
  const std::vector<EarlierRows> earlier_rows = list_earlier_rows(true);
  for (const EarlierRows& earlier : earlier_rows) {
    if (earlier.similar_file == nullptr) continue;
    const std::int64_t first_number = earlier.numbers.min_id - earlier.row_offset;
    std::string advice =
        "import that file by itself, with any additional rows in a file of their own";
    if (earlier.has_unknown_offsets) {
      advice =
          "that import did not record the numbers of each of its files, so import any additional "
          "rows or files separately; only if each file has as many rows as before, replace them "
          "with --force and the id of this command's first row as --first-row-number";
    } else if (first_number >= 0 && !find_replaced_ids(earlier_rows, first_number)) {
      const std::optional<EdgeIdRange> ids = find_unverified_ids(earlier_rows, first_number);
      advice = ids ? fmt::format(
                         "import any additional rows as a file of their own, pass "
                         "--first-row-number {} --force if these files repeat those rows in the "
                         "same order and no edge of another file has the ids {} to {}",
                         first_number, ids->min_id, ids->max_id)
                   : fmt::format(
                         "pass --first-row-number {} if these files repeat those rows in the same "
                         "order",
                         first_number);
    }
    throw_error(kInvalid,
                "{} has rows of an earlier import, whose rows have the numbers {} to {}; {}, or "
                "pass --first-row-number {} if all rows are new edges",
                earlier.similar_file->path, earlier.numbers.min_id, earlier.numbers.max_id, advice,
                find_unused_number());
  }
  for (const EarlierRows& earlier : earlier_rows) {
    if (earlier.overlapping_file == nullptr) continue;
    throw_error(kInvalid,
                "{} has the first or last rows of an earlier import, whose rows have the numbers "
                "{} to {}; remove the rows that are already imported, or pass --first-row-number "
                "{} if all rows are new edges",
                earlier.overlapping_file->path, earlier.numbers.min_id, earlier.numbers.max_id,
                find_unused_number());
  }
  refuse_excerpts(earlier_rows);
  if (const auto paths = files_.find_overlapping_files(rows_)) {
    throw_error(kInvalid,
                "{} has rows of {}; remove the repeated rows, or pass "
                "--first-row-number {} if all rows are different edges",
                (*paths)[0], (*paths)[1], find_unused_number());
  }
  refuse_unrecorded_ids(earlier_rows);
  const std::optional<std::string> stream = streams_.find_import_without_id_ranges();
  if (stream && has_first_file_of_type()) {
    throw_error(kInvalid,
                "the earlier import {} did not record its edge ids; pass a --first-row-number "
                "above the ids that the edges already have",
                quote_text(*stream));
  }
}

// Version 0.2.0 may have announced `first_number`, without regard to the ids of id columns.
void RowNumbering::refuse_unconfirmed_number(std::int64_t first_number) const {
  const std::optional<std::string> stream = streams_.find_import_without_id_ranges();
  if (!stream || first_number > kFirstIntervalStart || is_confirmed(make_reservation(first_number)))
    return;
  throw_error(kInvalid,
              "another run has not confirmed the numbers from {} for these rows, and the earlier "
              "import {} did not record its edge ids; wait for that run, or if it was interrupted, "
              "pass a --first-row-number above the ids that the edges already have",
              first_number, quote_text(*stream));
}

// Of two concurrent imports, the one that announces or confirms later sees the other.
std::int64_t RowNumbering::reserve_row_numbers(std::optional<std::int64_t> requested_number) {
  std::optional<std::int64_t> number = requested_number;
  for (std::uint32_t max_delay_ms = 1;; max_delay_ms = std::min(8 * max_delay_ms, 5000U)) {
    if (!requested_number) number = find_own_first_number();
    if (number && !requested_number && max_delay_ms == 1) refuse_unconfirmed_number(*number);
    if (!number) {
      if (max_delay_ms > 1) {
        std::this_thread::sleep_for(randombytes_uniform(max_delay_ms) * 1ms);
        streams_.fetch_streams();
        if (find_own_first_number()) continue;
      }
      refuse_ambiguous_rows();
    }
    const Reservation own = make_reservation(number ? *number : find_unused_number());
    const std::string stream = own.format_stream_name();
    const std::uint64_t accepted_seq = streams_.get_accepted_seq(stream);
    if (accepted_seq >= kConfirmedSeq) {
      // The file records below would hide that the reservation is of version 0.2.0.
      if (max_delay_ms == 1 && may_precede_unrecorded_ids({own}))
        streams_.append_noop(stream, kAdoptedSeq);
      break;
    }
    streams_.append_noop(stream, accepted_seq == 0 ? kAnnouncedSeq : kConfirmedSeq);
    streams_.fetch_streams();
  }
  for (const NumberedRows::File& file : rows_.files) {
    const std::string stream = format_file_stream(file, *number);
    if (streams_.get_accepted_seq(stream) == 0) streams_.append_noop(stream, 1);
    if (file.timestamp_ranges.empty()) continue;
    const std::string period_stream = encode_stream_name(
        kFilePeriodPrefix,
        FilePeriodRecord{compute_file_numbers(file, *number), file.timestamp_ranges});
    if (streams_.get_accepted_seq(period_stream) == 0) streams_.append_noop(period_stream, 1);
  }
  return *number;
}

}  // namespace epochgraph
