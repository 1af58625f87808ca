// Chooses and reserves the row numbers of an import, so that it neither replaces other edges nor
// adds earlier rows a second time. Errors are thrown as ErrorException.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/import/import_streams.h"
#include "tools/import/row_lookup.h"

namespace epochgraph {

class RowNumbering {
 public:
  // `files` are validated. All arguments outlive this object.
  RowNumbering(ImportStreams& streams, RowLookup& lookup, const ImportFiles& files);

  bool has_numbered_rows() const { return rows_.number_count > 0; }
  // Fails if the files' id columns may hold row numbers of an earlier import.
  void refuse_reserved_ids() const;
  // Fails if numbering from `first_number` may replace edges that the files do not repeat, or
  // replaces the edges of some files and adds those of others again.
  void check_requested_number(std::int64_t first_number) const;
  // Returns the first number: `requested_number`, or else the one that the same rows had before, or
  // else the next unused one.
  std::int64_t reserve_row_numbers(std::optional<std::int64_t> requested_number);

 private:
  // One of the first two or last two rows of a NumberedFileRecord.
  struct OuterRow {
    std::int64_t row_index = 0;
    std::uint64_t event_hash = 0;
    bool is_tail = false;
    bool is_in_similar_file = false;  // At any index.
  };

  // A numbered file of an earlier import, or one edge type of an import that recorded no files.
  struct EarlierRows {
    EdgeIdRange numbers;
    const NumberedRows::File* similar_file = nullptr;  // Of `rows_`.
    const NumberedRows::File* overlapping_file =
        nullptr;  // Of `rows_`; has the first or last rows.
    bool is_recovered = false;
    bool has_several_types = false;    // Then this type may have fewer rows than `numbers`.
    bool has_unknown_offsets = false;  // `numbers` spans files that `rows_` may not all repeat.
    bool has_file_record = false;
    bool is_own_reservation = false;   // `numbers` is a whole reservation of exactly `rows_`.
    std::vector<OuterRow> outer_rows;  // Empty without a file record.

    // True if numbering from `first_number` gives all of `numbers` to `similar_file`.
    bool is_repeated_from(std::int64_t first_number) const;
  };

  Reservation make_reservation(std::int64_t first_number) const;
  std::string format_file_stream(const NumberedRows::File& file, std::int64_t first_number) const;
  bool is_confirmed(const Reservation& reservation) const;
  // True if version 0.2.0 may have made one. It recorded neither files nor the ids of id columns.
  bool may_precede_unrecorded_ids(const std::vector<Reservation>& reservations) const;
  // Those with one of the edge types of `rows_`.
  std::vector<Reservation> list_reservations() const;
  std::vector<EdgeIdRange> list_id_ranges() const;
  // True only if the graph has each outer row that recurs from `other` at the id that a repetition
  // of `other` would give it, and each such file keeps its first row. A changed, deleted or expired
  // edge proves nothing.
  bool verify_file_offsets(const Reservation& other) const;
  // `other` is a confirmed reservation without file records.
  std::vector<EarlierRows> list_reserved_rows(
      const Reservation& other, const absl::flat_hash_map<std::uint64_t, std::size_t>& file_indexes,
      bool is_similarity_needed) const;
  std::vector<EarlierRows> list_earlier_rows(bool is_similarity_needed) const;
  std::optional<EdgeIdRange> find_replaced_ids(const std::vector<EarlierRows>& earlier_rows,
                                               std::int64_t first_number) const;
  // Where `first_number` replaces earlier rows: a file whose rows may have other ids than it gets.
  const NumberedRows::File* find_renumbered_file(const std::vector<EarlierRows>& earlier_rows,
                                                 std::int64_t first_number) const;
  // Where `first_number` replaces earlier rows: a file within which they may have other indexes.
  const NumberedRows::File* find_shifted_file(const std::vector<EarlierRows>& earlier_rows,
                                              std::int64_t first_number) const;
  // Where `first_number` replaces earlier rows: numbers that a live stream or an import of version
  // 0.1.0 or 0.2.0 may have used.
  std::optional<EdgeIdRange> find_unverified_ids(const std::vector<EarlierRows>& earlier_rows,
                                                 std::int64_t first_number) const;
  std::optional<std::int64_t> find_own_first_number() const;
  // True if no earlier import has numbered rows of one of the edge types of `rows_`.
  bool has_first_file_of_type() const;
  // True if any edge id below the intervals for new numbers may be in use without a record.
  bool has_unrecorded_ids() const;
  // The option that skips the checks of ids.
  std::string_view get_override_option() const;
  std::string format_replacement_advice(const std::vector<EarlierRows>& earlier_rows,
                                        const EarlierRows& similar_rows) const;
  std::string format_new_numbers_advice() const;
  std::int64_t find_unused_number() const;
  // `is_repetition`: `rows_` have had these numbers, so a longer file there need not be similar,
  // unless version 0.1.0 or 0.2.0 has imported into the cluster.
  void refuse_shortened_files(const std::vector<EarlierRows>& earlier_rows,
                              std::int64_t first_number, bool is_repetition) const;
  void refuse_unrecorded_files(const std::vector<EarlierRows>& earlier_rows) const;
  void refuse_excerpts(const std::vector<EarlierRows>& earlier_rows) const;
  void refuse_contained_period(const NumberedRows::File& file, EdgeIdRange numbers) const;
  void refuse_unrecorded_ids(const std::vector<EarlierRows>& earlier_rows) const;
  void refuse_ambiguous_rows() const;
  void refuse_unconfirmed_number(std::int64_t first_number) const;

  ImportStreams& streams_;
  RowLookup& lookup_;
  const ImportFiles& files_;
  const NumberedRows rows_;
};

}  // namespace epochgraph
