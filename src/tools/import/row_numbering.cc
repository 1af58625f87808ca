#include "tools/import/row_numbering.h"

#include <sodium.h>

#include <thread>

#include "base/text.h"
#include "tools/import/row_matching.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// The edge ids of a live stream and of an import of version 0.1.0 or 0.2.0 are unknown. Numbers
// beside them start in one of these intervals, which no counter or current timestamp reaches and a
// double holds exactly.
constexpr std::int64_t kFirstIntervalStart = 4'000'000'000'000'000;
constexpr std::int64_t kIntervalSize = 1'000'000'000;
constexpr std::uint64_t kIntervalCount = 4'000'000;

constexpr std::string_view kReplacementCondition =
    "these files begin with all of those rows, each at its earlier position and with its earlier "
    "endpoints (otherwise obsolete edges remain)";
constexpr std::string_view kSeparateCommandsAdvice =
    "import each file by itself, with any additional rows in a file of their own; a file that was "
    "imported before, even with other values, must keep its row count and order, and needs the id "
    "of its first row's edge as --first-row-number (otherwise its rows may be stored twice)";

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

// For files whose earlier numbers no record proves.
std::string format_per_file_advice(std::string_view override_option) {
  return fmt::format(
      "import any additional rows or files separately; only if each file has as many rows as "
      "before, in the same order, replace them with one command per file, with {} and the id of "
      "the edge of that file's first row as --first-row-number (this is not checked: another "
      "number, row count or order overwrites or duplicates edges)",
      override_option);
}

}  // namespace

bool RowNumbering::EarlierRows::is_repeated_from(std::int64_t first_number) const {
  if (similar_file == nullptr || has_unknown_offsets) return false;
  const EdgeIdRange ids = compute_file_numbers(*similar_file, first_number);
  return ids.min_id == numbers.min_id && (has_several_types || ids.max_id >= numbers.max_id);
}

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

bool RowNumbering::verify_file_offsets(const Reservation& other) const {
  for (const NumberedRows::File& file : rows_.files) {
    if (!has_outer_row(other, file)) continue;
    // The last row proves only where the file ended.
    if (std::ranges::count(other.row_hashes, file.outer_row_hashes[0]) == 0) return false;
    const SampledRows rows = files_.read_sampled_rows(file);
    const std::array<std::string, 2> events = get_outer_events(file, rows);
    const EdgeIdRange expected = compute_file_numbers(file, other.first_number);
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (std::ranges::count(other.row_hashes, file.outer_row_hashes[index]) == 0) continue;
      const std::int64_t id = index == 0 ? expected.min_id : expected.max_id;
      const std::vector<std::int64_t> equal_ids =
          lookup_.list_edge_ids(*rows.header, events[index], {file.type_hash, id, id},
                                RowLookup::Comparison::kAllValues, 1);
      if (equal_ids.empty()) return false;
    }
  }
  return !lookup_.is_forbidden();
}

std::vector<RowNumbering::EarlierRows> RowNumbering::list_reserved_rows(
    const Reservation& other, const FileIndexes& file_indexes, bool is_similarity_needed) const {
  const bool has_unknown_offsets =
      !is_similarity_needed || has_unknown_file_offsets(other, rows_) ||
      has_shifted_first_row(other, rows_, file_indexes) ||
      has_shifted_last_row(other, rows_, file_indexes) || !verify_file_offsets(other);
  const bool has_one_file_per_type = other.row_hashes.size() <= 2 * other.type_hashes.size();
  std::vector<EarlierRows> reserved_rows;
  for (const EdgeIdRange& numbers : list_number_ranges(other)) {
    const EarlierRows type_rows{
        .numbers = numbers,
        .is_recovered = other.is_recovered(),
        .has_several_types = other.type_hashes.size() != 1,
        .has_unknown_offsets = has_unknown_offsets,
        .is_own_reservation = has_numbered_rows() && other.content_hash == rows_.content_hash};
    const std::size_t previous_size = reserved_rows.size();
    for (const NumberedRows::File& file : rows_.files) {
      if (!numbers.has_overlap({file.type_hash, 0, INT64_MAX})) continue;
      EarlierRows file_rows = type_rows;
      if (has_outer_row(other, file)) {
        file_rows.similar_file = &file;
        if (!has_unknown_offsets)
          file_rows.numbers = compute_file_numbers(file, other.first_number);
        if (has_one_file_per_type) file_rows.numbers.max_id = numbers.max_id;
      } else if (has_overlapping_rows(other, file, file_indexes)) {
        file_rows.overlapping_file = &file;
      } else {
        continue;
      }
      reserved_rows.push_back(file_rows);
    }
    if (reserved_rows.size() == previous_size) reserved_rows.push_back(type_rows);
  }
  return reserved_rows;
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
  std::vector<Reservation> reservations = streams_.list_records<Reservation>(kReservationPrefix);
  std::erase_if(reservations, [&](const Reservation& other) {
    return !is_confirmed(other) || content_hashes.contains(other.content_hash);
  });
  for (const Reservation& other : reservations) {
    if (!is_similarity_needed) break;
    for (std::size_t index = 0; index < other.row_hashes.size(); ++index)
      row_hashes.insert(index % 2 == 0 ? other.row_hashes[index] : ~other.row_hashes[index]);
  }
  const FileIndexes file_indexes = files_.find_numbered_rows(row_hashes);
  std::vector<EarlierRows> earlier_rows;
  earlier_rows.reserve(records.size());
  for (const NumberedFileRecord& record : records) {
    earlier_rows.push_back({.numbers = record.numbers,
                            .similar_file = find_similar_file(rows_, record, file_indexes),
                            .overlapping_file = find_overlapping_file(rows_, record, file_indexes),
                            .has_file_record = true});
    EarlierRows& earlier = earlier_rows.back();
    if (earlier.similar_file == nullptr) continue;
    const auto add_outer_rows = [&](const std::vector<std::uint64_t>& hashes, bool is_tail) {
      const std::int64_t row_count = record.numbers.max_id - record.numbers.min_id + 1;
      std::int64_t row_index = is_tail ? row_count - std::ssize(hashes) : 0;
      for (const std::uint64_t hash : hashes) {
        const bool is_in_file = file_indexes.contains(hash) &&
                                file_indexes.at(hash) == earlier.similar_file->file_index;
        earlier.outer_rows.push_back({row_index++, hash, is_tail, is_in_file});
      }
    };
    add_outer_rows(record.head_hashes, false);
    add_outer_rows(record.tail_hashes, true);
  }
  for (const Reservation& other : reservations) {
    std::ranges::copy(list_reserved_rows(other, file_indexes, is_similarity_needed),
                      std::back_inserter(earlier_rows));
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
    // A reservation also counts the rows of the command's preceding files with an id column.
    const auto overlaps_file = [&](const NumberedRows::File& file) {
      return have_overlap(id_ranges, {compute_file_numbers(file, earlier.numbers.min_id)});
    };
    if (earlier.is_own_reservation && std::ranges::none_of(rows_.files, overlaps_file)) continue;
    // Recovered ids include those of id columns, so --force suffices for them.
    if (earlier.is_recovered && streams_.find_live_stream()) continue;
    throw_error(kInvalid,
                "the range of the files' edge ids overlaps the row numbers {} to {} of an earlier "
                "import, whose edges they could overwrite; pass {} to import anyway",
                earlier.numbers.min_id, earlier.numbers.max_id, get_override_option());
  }
}

// Rows may be replaced only by a similar file at the same numbers.
std::optional<EdgeIdRange> RowNumbering::find_replaced_ids(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  std::vector<EdgeIdRange> own_numbers;
  own_numbers.reserve(rows_.files.size());
  for (const NumberedRows::File& file : rows_.files)
    own_numbers.push_back(compute_file_numbers(file, first_number));
  // The earlier versions of a repeated file start at the same number, and are no longer.
  absl::flat_hash_map<std::pair<std::uint32_t, std::int64_t>, std::int64_t> repeated_max_ids;
  for (const EarlierRows& earlier : earlier_rows) {
    if (!earlier.is_repeated_from(first_number)) continue;
    std::int64_t& max_id = repeated_max_ids[{earlier.numbers.type_hash, earlier.numbers.min_id}];
    max_id = std::max(max_id, earlier.numbers.max_id);
  }
  for (const EarlierRows& earlier : earlier_rows) {
    const auto entry =
        repeated_max_ids.find(std::pair(earlier.numbers.type_hash, earlier.numbers.min_id));
    const bool is_repeated = !earlier.has_unknown_offsets && entry != repeated_max_ids.end() &&
                             earlier.numbers.max_id <= entry->second;
    if (!is_repeated && have_overlap(own_numbers, {earlier.numbers})) return earlier.numbers;
  }
  for (const EdgeIdRange& range : list_id_ranges()) {
    if (have_overlap(own_numbers, {range})) return range;
  }
  return std::nullopt;
}

const NumberedRows::File* RowNumbering::find_renumbered_file(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  const bool has_unrecorded_files = streams_.find_import_without_id_ranges().has_value();
  for (const NumberedRows::File& file : rows_.files) {
    bool is_repeated = false;
    bool has_equal_numbers = false;
    bool has_other_numbers = false;
    for (const EarlierRows& earlier : earlier_rows) {
      if (earlier.similar_file == &file && earlier.is_repeated_from(first_number)) {
        is_repeated = true;
        has_equal_numbers |=
            earlier.numbers.max_id == compute_file_numbers(file, first_number).max_id;
      } else if (earlier.similar_file == &file || earlier.overlapping_file == &file) {
        has_other_numbers = true;
      }
    }
    if ((has_other_numbers && !has_equal_numbers) || (has_unrecorded_files && !is_repeated))
      return &file;
  }
  return nullptr;
}

const NumberedRows::File* RowNumbering::find_shifted_file(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  for (const NumberedRows::File& file : rows_.files) {
    std::vector<const EarlierRows*> versions;
    std::set<std::int64_t> row_indexes;
    std::int64_t max_id = 0;
    for (const EarlierRows& earlier : earlier_rows) {
      if (earlier.similar_file != &file || !earlier.has_file_record ||
          !earlier.is_repeated_from(first_number)) {
        continue;
      }
      versions.push_back(&earlier);
      max_id = std::max(max_id, earlier.numbers.max_id);
      for (const OuterRow& row : earlier.outer_rows) row_indexes.insert(row.row_index);
    }
    if (versions.empty()) continue;
    const auto hashes = files_.read_row_hashes(file, row_indexes);
    const auto has_same_index = [&](const OuterRow& row) {
      return hashes.contains(row.row_index) && hashes.at(row.row_index) == row.event_hash;
    };
    const auto is_shifted = [&](const OuterRow& row) {
      return row.is_in_similar_file && !has_same_index(row);
    };
    const auto is_unchanged_tail = [&](const OuterRow& row) {
      return row.is_tail && has_same_index(row);
    };
    const bool is_extended = compute_file_numbers(file, first_number).max_id > max_id;
    // The records have no order, but the latest version is one of the longest.
    bool has_unchanged_tail = false;
    for (const EarlierRows* version : versions) {
      if (version->numbers.max_id != max_id) continue;
      if (std::ranges::any_of(version->outer_rows, is_shifted)) return &file;
      has_unchanged_tail |= std::ranges::any_of(version->outer_rows, is_unchanged_tail);
    }
    if (is_extended && !has_unchanged_tail) return &file;
  }
  return nullptr;
}

std::optional<EdgeIdRange> RowNumbering::find_unverified_ids(
    const std::vector<EarlierRows>& earlier_rows, std::int64_t first_number) const {
  if (!has_unrecorded_ids()) return std::nullopt;
  for (const NumberedRows::File& file : rows_.files) {
    EdgeIdRange ids = compute_file_numbers(file, first_number);
    ids.max_id = std::min(ids.max_id, kFirstIntervalStart);
    for (const EarlierRows& earlier : earlier_rows) {
      if (ids.is_empty() || earlier.numbers.min_id > ids.min_id) break;
      if (!earlier.has_several_types && earlier.numbers.has_overlap(ids))
        ids.min_id = std::min(earlier.numbers.max_id, ids.max_id) + 1;
    }
    if (!ids.is_empty()) return ids;
  }
  return std::nullopt;
}

void RowNumbering::refuse_shortened_files(const std::vector<EarlierRows>& earlier_rows,
                                          std::int64_t first_number, bool is_repetition) const {
  // Versions 0.1.0 and 0.2.0 gave unrelated files the same first number without an override.
  const bool is_similarity_needed = !is_repetition || streams_.find_import_without_id_ranges();
  // The numbers after any other file are those of the command's next file.
  std::map<std::uint32_t, const NumberedRows::File*> last_files;
  for (const NumberedRows::File& file : rows_.files) last_files[file.type_hash] = &file;
  for (const auto& [type_hash, file] : last_files) {
    const EdgeIdRange ids = compute_file_numbers(*file, first_number);
    std::int64_t max_id = ids.max_id;
    for (const EarlierRows& earlier : earlier_rows) {
      if (earlier.has_file_record && (!is_similarity_needed || earlier.similar_file == file) &&
          earlier.numbers.type_hash == type_hash && earlier.numbers.min_id == ids.min_id) {
        max_id = std::max(max_id, earlier.numbers.max_id);
      }
    }
    if (max_id == ids.max_id) continue;
    throw_error(kInvalid,
                "{} has fewer rows than an earlier file with the same first number, so the edges "
                "with the ids {} to {} would remain; {}",
                file->path, ids.max_id + 1, max_id,
                is_repetition
                    ? "omit --first-row-number; before that, delete that file's edges only if it "
                      "is a version of this file (otherwise valid edges are lost)"
                    : format_new_numbers_advice());
  }
}

void RowNumbering::check_requested_number(std::int64_t first_number) const {
  if (is_confirmed(make_reservation(first_number))) {
    const bool is_similarity_needed = streams_.find_import_without_id_ranges().has_value();
    refuse_shortened_files(list_earlier_rows(is_similarity_needed), first_number, true);
    return;
  }
  std::vector<EarlierRows> earlier_rows = list_earlier_rows(true);
  // Only the user knows the files of recovered ids, so --force suffices for them.
  if (streams_.find_live_stream())
    std::erase_if(earlier_rows, [](const EarlierRows& earlier) { return earlier.is_recovered; });
  refuse_shortened_files(earlier_rows, first_number, false);
  if (const auto ids = find_replaced_ids(earlier_rows, first_number)) {
    throw_error(kInvalid,
                "--first-row-number {} reaches the ids {} to {} of another file, whose edges it "
                "could overwrite; {}, or {}",
                first_number, ids->min_id, ids->max_id,
                format_per_file_advice(get_override_option()), format_new_numbers_advice());
  }
  // A number that replaces no recorded rows is the user's statement about unrecorded ids.
  if (std::ranges::none_of(earlier_rows, [&](const EarlierRows& earlier) {
        return earlier.is_repeated_from(first_number);
      })) {
    return;
  }
  if (const NumberedRows::File* file = find_renumbered_file(earlier_rows, first_number)) {
    throw_error(kInvalid,
                "--first-row-number {} replaces earlier rows, but the rows of {} may already have "
                "other ids than those from {}; {}, or {}",
                first_number, file->path, first_number + file->row_offset, kSeparateCommandsAdvice,
                format_new_numbers_advice());
  }
  if (const NumberedRows::File* file = find_shifted_file(earlier_rows, first_number)) {
    throw_error(kInvalid,
                "--first-row-number {} replaces earlier rows, but they may have other positions in "
                "{}, and would then be stored twice; {}, or {}",
                first_number, file->path, format_per_file_advice(get_override_option()),
                format_new_numbers_advice());
  }
  if (const auto ids = find_unverified_ids(earlier_rows, first_number)) {
    throw_error(
        kInvalid,
        "--first-row-number {} reaches the ids {} to {}, which a live stream may have used, "
        "or an earlier version as row numbers or from an id column; import the additional "
        "rows as a file of their own, or pass {} if no other edge has these ids and the earlier "
        "rows all keep their positions (otherwise edges are overwritten or duplicated)",
        first_number, ids->min_id, ids->max_id, get_override_option());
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

bool RowNumbering::has_unrecorded_ids() const {
  return streams_.find_live_stream() || streams_.find_import_without_id_ranges();
}

std::string_view RowNumbering::get_override_option() const {
  return streams_.find_live_stream() ? "--force-ids" : "--force";
}

std::int64_t RowNumbering::find_unused_number() const {
  Reservation own = make_reservation(1);
  if (has_unrecorded_ids()) {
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

// Versions 0.1.0 and 0.2.0 recorded no samples, so only the graph shows a similar file of theirs:
// a range of ids with the file's endpoints.
void RowNumbering::refuse_unrecorded_files(const std::vector<EarlierRows>& earlier_rows) const {
  if (!streams_.find_import_without_id_ranges()) return;
  using enum RowLookup::Comparison;
  for (const NumberedRows::File& file : rows_.files) {
    const SampledRows rows = files_.read_sampled_rows(file);
    const std::array<std::string, 2> events = get_outer_events(file, rows);
    const EdgeIdRange unrecorded{file.type_hash, 0, kFirstIntervalStart};
    const auto has_record = [&](const EdgeIdRange& ids) {
      return std::ranges::any_of(earlier_rows, [&](const EarlierRows& earlier) {
        return earlier.has_file_record && earlier.numbers.has_overlap(ids);
      });
    };
    const auto refuse_matching_range = [&](RowLookup::Comparison first,
                                           RowLookup::Comparison last) {
      const auto last_ids = lookup_.list_edge_ids(*rows.header, events[1], unrecorded, last);
      if (last_ids.empty()) return;
      for (const std::int64_t id :
           lookup_.list_edge_ids(*rows.header, events[0], unrecorded, first)) {
        const EdgeIdRange ids{file.type_hash, id, id + file.row_count - 1};
        const auto lacks_edge = [&](const auto& entry) {
          return lookup_.list_edge_ids(*rows.header, entry.second, ids, kNoValues, 1).empty();
        };
        if (!std::ranges::binary_search(last_ids, ids.max_id) || has_record(ids) ||
            std::ranges::any_of(rows.events, lacks_edge)) {
          continue;
        }
        throw_error(
            kInvalid,
            "{} resembles edges of an earlier import that did not record its edge ids; {}, or {}",
            file.path, format_per_file_advice(get_override_option()), format_new_numbers_advice());
      }
    };
    // Few endpoints are no evidence without an equal row.
    if (file.sample.endpoint_hashes.is_full()) {
      refuse_matching_range(kNoValues, kNoValues);
    } else {
      refuse_matching_range(kAllValues, kNoValues);
      refuse_matching_range(kNoValues, kAllValues);
    }
  }
}

void RowNumbering::refuse_excerpts(const std::vector<EarlierRows>& earlier_rows) const {
  for (const NumberedRows::File& file : rows_.files) {
    // Without later numbers, which a concurrent run of the same command may be loading.
    EdgeIdRange numbers;
    if (streams_.find_import_without_id_ranges())
      numbers.add_range({.min_id = 0, .max_id = kFirstIntervalStart});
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

// Unused numbers overwrite nothing, so this is correct however the files have changed.
std::string RowNumbering::format_new_numbers_advice() const {
  return fmt::format(
      "pass --first-row-number {} if all rows are new edges, or once all edges of these files' "
      "earlier versions are deleted",
      find_unused_number());
}

// Suggests a number only if check_requested_number accepts it, and no other number could be meant.
std::string RowNumbering::format_replacement_advice(const std::vector<EarlierRows>& earlier_rows,
                                                    const EarlierRows& similar_rows) const {
  const std::string per_file_advice = format_per_file_advice(get_override_option());
  if (similar_rows.has_unknown_offsets)
    return "that import did not record the numbers of each of its files, so " + per_file_advice;
  const std::int64_t first_number =
      similar_rows.numbers.min_id - similar_rows.similar_file->row_offset;
  absl::flat_hash_set<const NumberedRows::File*> repeated_files;
  bool is_ambiguous = false;
  for (const EarlierRows& earlier : earlier_rows) {
    if (earlier.is_repeated_from(first_number)) {
      repeated_files.insert(earlier.similar_file);
    } else if (earlier.similar_file != nullptr) {
      is_ambiguous = true;
    }
  }
  if (first_number < 0 || is_ambiguous || repeated_files.size() < rows_.files.size() ||
      find_replaced_ids(earlier_rows, first_number) ||
      find_renumbered_file(earlier_rows, first_number) != nullptr ||
      find_shifted_file(earlier_rows, first_number) != nullptr) {
    return rows_.files.size() > 1 ? std::string(kSeparateCommandsAdvice) : per_file_advice;
  }
  if (const auto ids = find_unverified_ids(earlier_rows, first_number)) {
    return fmt::format(
        "import any additional rows as a file of their own, pass --first-row-number {} {} if {} "
        "and no other edge has the ids {} to {} (it could be overwritten)",
        first_number, get_override_option(), kReplacementCondition, ids->min_id, ids->max_id);
  }
  return fmt::format("pass --first-row-number {} if {}", first_number, kReplacementCondition);
}

// A corrected or extended file would otherwise add its unchanged rows a second time.
void RowNumbering::refuse_ambiguous_rows() const {
  const std::vector<EarlierRows> earlier_rows = list_earlier_rows(true);
  for (const EarlierRows& earlier : earlier_rows) {
    if (earlier.similar_file == nullptr) continue;
    throw_error(kInvalid,
                "{} has rows of an earlier import, whose rows have the numbers {} to {}; {}, or {}",
                earlier.similar_file->path, earlier.numbers.min_id, earlier.numbers.max_id,
                format_replacement_advice(earlier_rows, earlier), format_new_numbers_advice());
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
  refuse_unrecorded_files(earlier_rows);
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
    throw_error(
        kInvalid,
        "the earlier import {} did not record its edge ids; if it loaded some of these rows, "
        "{}, or {}",
        quote_text(*stream), format_per_file_advice(get_override_option()),
        format_new_numbers_advice());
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
