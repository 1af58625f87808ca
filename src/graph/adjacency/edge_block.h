// Up to 128 rows of one adjacency list in key order, in one allocation: this header, a descriptor
// per column, and fixed-size rows. Each value is a bit field that holds its distance from the
// column's base (frame of reference), so most updates touch one row and an insert is a memmove.
// Most lists are short, so the leading columns have no descriptor if it would say nothing: edge ids
// that are all 0, insert epochs that are all null, and a neighbor that needs all of its 8 or 12
// bytes, which then begin the row.
// A block holds only the latest state; `undo` leads to the earlier ones.
// Ownership: the rows own their text cells, but the block's user frees them.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "graph/adjacency/edge_row.h"
#include "graph/memory/arena.h"
#include "graph/memory/undo_log.h"
#include "graph/memory/word_load.h"

namespace epochgraph::graph_internal {

inline constexpr std::size_t kMaxBlockRowCount = 128;

// The decoded rows of one block and one more row, column by column.
class RowBuffer {
 public:
  struct Column {
    std::array<std::int64_t, kMaxBlockRowCount + 1> values;
    std::array<bool, kMaxBlockRowCount + 1> null_flags;
  };

  // `time_column` is required if a key has a time; EdgeBlock::append_rows_to also sets it.
  void reset_rows(std::size_t column_count, std::size_t time_column = 0) {
    time_column_ = time_column < column_count ? time_column : 0;
    if (columns_.size() < column_count) columns_.resize(column_count);
    column_count_ = column_count;
    row_count_ = 0;
  }
  std::size_t get_column_count() const { return column_count_; }
  std::size_t get_row_count() const { return row_count_; }
  Column& get_column(std::size_t column) { return columns_[column]; }
  const Column& get_column(std::size_t column) const { return columns_[column]; }
  EdgeKey get_key(std::size_t index) const {
    EdgeKey key{columns_[0].values[index], columns_[1].values[index], columns_[2].values[index]};
    const Column& times = columns_[time_column_];
    if (time_column_ != 0)
      key.time = get_key_time(key.id, {times.values[index], times.null_flags[index]});
    return key;
  }
  void set_cell(std::size_t index, std::size_t column, const Cell& cell) {
    columns_[column].values[index] = cell.value;
    columns_[column].null_flags[index] = cell.is_null;
  }
  void set_row(std::size_t index, RowSpan row) {
    for (std::size_t column = 0; column < row.size(); ++column)
      set_cell(index, column, row[column]);
  }
  void insert_row(std::size_t index, RowSpan row) {
    insert_rows(index, 1);
    set_row(index, row);
  }
  // Inserts rows whose cells the caller must set.
  void insert_rows(std::size_t index, std::size_t count);
  // Frees the columns if they are more than a common edge type has.
  void release_wide_columns() {
    constexpr std::size_t kMaxRetainedColumnCount = 64;
    if (columns_.size() > kMaxRetainedColumnCount) *this = RowBuffer();
  }

 private:
  friend class EdgeBlock;

  std::size_t time_column_ = 0;
  std::size_t column_count_ = 0;
  std::size_t row_count_ = 0;
  std::vector<Column> columns_;
};

// The calling thread's buffer for encoding a block again. No memory budget counts it, so replicas
// have none of their own. Any call that changes a block may overwrite it.
RowBuffer& get_scratch_rows();

// Increasing row indexes of one block.
struct RowSelection {
  RowSelection(std::size_t begin, std::size_t end) : count(end - begin) {
    // A copy of constant size has no branch to mispredict.
    static constexpr auto kIndexes = [] {
      std::array<std::uint8_t, 2 * kMaxBlockRowCount> all{};
      std::iota(all.begin(), all.begin() + kMaxBlockRowCount, std::uint8_t{0});
      return all;
    }();
    std::memcpy(indexes.data(), kIndexes.data() + begin, indexes.size());
  }
  std::span<const std::uint8_t> get_indexes() const { return {indexes.data(), count}; }
  // True if the rows, which are in increasing order, are consecutive and more than a few.
  bool is_long_run() const { return count >= 8 && indexes[0] + count == indexes[count - 1] + 1U; }
  template <typename Predicate>
  void keep_rows(Predicate is_accepted) {
    std::size_t kept_count = 0;
    for (const std::uint8_t index : get_indexes()) {
      const bool is_kept = is_accepted(index);
      indexes[kept_count] = index;
      kept_count += is_kept ? 1 : 0;
    }
    count = kept_count;
  }

  std::size_t count;
  std::array<std::uint8_t, kMaxBlockRowCount> indexes;
};

// One row in the format of one block.
class EncodedRow {
  friend class EdgeBlock;

  // Column::bit_offset has 17 bits. A field also writes the word after its first one.
  std::array<std::uint64_t, (1 << 17) / 64 + 2> words_;
};

// The static functions that take a block may move it, and return its new address.
class EdgeBlock {
 public:
  // Encodes rows [begin, end) with the narrowest bit fields.
  static EdgeBlock* create_block(const RowBuffer& rows, std::size_t begin, std::size_t end,
                                 Arena& arena);
  static void free_block(EdgeBlock* block, Arena& arena) {
    arena.free_bytes(block, block->get_allocated_size());
  }
  // Releases the spare rows, and applies Arena::compact_bytes.
  static EdgeBlock* compact_block(EdgeBlock* block, Arena& arena);
  static EdgeBlock* insert_row(EdgeBlock* block, std::size_t index, const EncodedRow& row,
                               Arena& arena);
  // Keeps the space of a few rows, so that alternating deletes and inserts do not move the block.
  static EdgeBlock* erase_rows(EdgeBlock* block, std::span<const std::uint8_t> indexes,
                               Arena& arena);

  // The checkpoint format of a block's first `row_count` rows. read_block returns null unless the
  // block is well formed, not empty, in key order, and without insert epochs.
  void write_block(std::size_t row_count, ByteWriter& writer) const;
  static EdgeBlock* read_block(ByteReader& reader, Arena& arena);
  // False if each column's base follows from its width and the first `row_count` rows. Another base
  // may reveal a value that was erased or overwritten.
  bool has_stale_base(std::size_t row_count) const;

  std::size_t get_row_count() const { return row_count_; }
  std::size_t get_column_count() const { return column_count_; }
  std::size_t get_size() const { return get_rows_offset() + std::size_t{row_count_} * row_size_; }
  // RowLayout::time_column, or 0 if no key has a time.
  std::size_t get_time_column() const { return time_column_; }
  // False if kInsertEpochColumn is null in every row.
  bool has_insert_epochs() const { return has_insert_epochs_ != 0; }

  Cell get_cell(std::size_t index, std::size_t column) const {
    return get_column(column).read_cell(get_row_address(index));
  }
  [[gnu::always_inline]] EdgeKey get_key(std::size_t index) const {
    const char* row = get_row_address(index);
    const std::int64_t id = has_ids_ != 0 ? get_descriptors()[0].read_value(row) : 0;
    return {id, static_cast<std::int64_t>(get_neighbor_low(index)), get_neighbor_high(index),
            time_column_ != 0 ? get_key_time(id, get_time_descriptor().read_cell(row)) : kNoTime};
  }
  std::uint64_t get_neighbor_low(std::size_t index) const {
    const char* row = get_row_address(index);
    if (neighbor_size_ == 0)
      return static_cast<std::uint64_t>(get_descriptors()[has_ids_].read_value(row));
    std::uint64_t neighbor_low = 0;
    std::memcpy(&neighbor_low, row, sizeof(neighbor_low));
    return neighbor_low;
  }
  std::uint32_t get_neighbor_high(std::size_t index) const {
    std::uint32_t neighbor_high = 0;
    if (neighbor_size_ == kHashedNeighborSize)
      std::memcpy(&neighbor_high, get_row_address(index) + kWideNeighborSize,
                  sizeof(neighbor_high));
    return neighbor_high;
  }
  void decode_row(std::size_t index, std::span<Cell> row) const;
  void append_rows_to(RowBuffer& rows) const;
  // The index of the first row whose key is at least `key`.
  std::size_t find_lower_bound(const EdgeKey& key) const;
  bool has_key_at(std::size_t index, const EdgeKey& key) const {
    return index < row_count_ && get_key(index) == key;
  }
  // The index of the row with the id and the neighbor of `key`, by a linear search.
  std::optional<std::size_t> find_row(const EdgeKey& key) const;
  // Removes the rows that `filter` rejects from `selection`. The filter's range is not empty.
  void filter_rows(const CellFilter& filter, RowSelection& selection) const;
  // Stores the non-null cells of the selected rows in `values`, and returns their number.
  std::size_t read_values(std::size_t column, const RowSelection& selection,
                          std::span<std::int64_t, kMaxBlockRowCount> values) const;
  // Stores all cells of the selected rows. The value of a null cell is unspecified.
  void read_cells(std::size_t column, const RowSelection& selection, std::int64_t* values,
                  bool* null_flags) const;
  // Calls `visitor(index, value)` for the non-null cells of the first `row_count` rows.
  template <typename Visitor>
  void visit_values(std::size_t column, std::size_t row_count, Visitor visitor) const {
    const Column descriptor = get_column(column);
    if (descriptor.null_mode == kAllNulls) return;
    const std::size_t row_size = row_size_;
    const char* row = get_row_address(0);
    const std::uint64_t base = descriptor.get_base();
    const std::uint64_t mask = descriptor.get_mask();
    const bool has_nulls = descriptor.null_mode == kSomeNulls;
    for (std::size_t index = 0; index < row_count; ++index, row += row_size) {
      if (has_nulls && descriptor.is_null(row)) continue;
      visitor(index, static_cast<std::int64_t>(base + (descriptor.read_word(row) & mask)));
    }
  }
  CellRange compute_range(std::size_t column) const;
  bool may_have_nulls(std::size_t column) const { return get_column(column).null_mode != kNoNulls; }
  // Prefetches the strings of the selected rows.
  void prefetch_text(std::size_t column, const RowSelection& selection) const {
    for (const std::uint8_t index : selection.get_indexes()) {
      const std::int64_t value = get_cell(index, column).value;
      if (is_text_address(value)) prefetch_bytes(reinterpret_cast<const void*>(value), 1);
    }
  }
  void prefetch_row(std::size_t index) const { prefetch_bytes(get_row_address(index), row_size_); }

  // How many rows like the present ones a block of `size` bytes would hold.
  std::size_t count_fitting_rows(std::size_t size) const {
    return (size - std::min(size, get_rows_offset())) / std::max<std::size_t>(row_size_, 1);
  }
  // True if another row needs a larger size class, which `max_row_count` rows would not fill.
  bool fills_last_size_class(std::size_t max_row_count) const;
  // Returns false unless every cell of `row` fits into the existing bit fields.
  bool try_encode_row(RowSpan row, EncodedRow& encoded) const;
  void overwrite_row(std::size_t index, const EncodedRow& row);

  // Aborts the process if the header, the descriptors or the rows do not match their checksum.
  // Every update computes a new checksum, so this call must precede it.
  void verify_checksum() const;

  UndoChain undo;

 private:
  enum NullMode : std::uint32_t { kNoNulls, kSomeNulls, kAllNulls };
  // A checkpoint and the checksum omit `undo` and `checksum_`.
  static constexpr std::size_t kContentOffset = sizeof(UndoChain) + sizeof(std::uint64_t);
  static constexpr std::size_t kWideNeighborSize = 8;
  static constexpr std::size_t kHashedNeighborSize = 12;

  // Indexed by width. It has an element for every value of that bit field.
  static constexpr std::array<std::uint64_t, 128> kFieldMasks = [] {
    std::array<std::uint64_t, 128> masks{};
    for (std::size_t width = 1; width < masks.size(); ++width)
      masks[width] = 2 * masks[width - 1] + 1;
    return masks;
  }();

  struct Column {
    std::uint64_t get_base() const {
      return static_cast<std::uint64_t>(base_mantissa) << (2 * base_exponent);
    }
    std::uint64_t get_mask() const { return kFieldMasks[width]; }
    // The field, followed by other bits.
    std::uint64_t read_word(const char* row) const {
      const std::uint64_t word = load_word(row + bit_offset / 8);
      return word >> (bit_offset % 8);
    }
    std::int64_t read_value(const char* row) const {
      return static_cast<std::int64_t>(get_base() + (read_word(row) & get_mask()));
    }
    bool is_null(const char* row) const {
      if (null_mode != kSomeNulls) return null_mode == kAllNulls;
      return ((row[(bit_offset - 1) / 8] >> ((bit_offset - 1) % 8)) & 1) != 0;
    }
    Cell read_cell(const char* row) const {
      return is_null(row) ? Cell{} : Cell::make_value(read_value(row));
    }
    // The narrowest field for `range`, without an offset.
    static Column make_column(const CellRange& range, bool has_nulls);
    // Moves an eighth of the unused codes below the values; ids and timestamps tend to increase.
    void lower_base(std::int64_t max_value);
    // The field and the null flag must be zero.
    void write_cell(char* row, const Cell& cell) const;
    // Sets the base to the largest representable value that is at most `value`.
    void set_base(std::int64_t value);

    std::uint64_t bit_offset : 17;  // The field lies within the 8 bytes from bit_offset / 8.
    std::uint64_t null_mode : 2;    // With kSomeNulls, the bit before the field is the null flag.
    std::uint64_t width : 7;
    // Most lists are short, so a base with only 34 significant bits saves more than it costs.
    std::uint64_t base_exponent : 4;
    std::int64_t base_mantissa : 34;
  };
  static_assert(sizeof(Column) == 8 && (kEdgeIdTextColumn + 1 + kMaxPropertyCount) * 72 < 1 << 17);

  std::uint64_t compute_checksum() const;
  static EdgeBlock* release_spare_rows(EdgeBlock* block, Arena& arena);
  // Sets the bit offsets of the descriptors, and returns the size of a row.
  std::size_t assign_offsets(std::span<Column> descriptors) const;
  // Like assign_offsets, but first widens fields by the bits that would be padding.
  std::size_t distribute_padding(std::span<Column> descriptors) const;
  std::size_t get_allocated_size() const {
    return get_size() + std::size_t{spare_row_count_} * row_size_;
  }
  // Writes rows from `begin` into a block that has its header and its descriptors.
  void encode_rows(const RowBuffer& rows, std::size_t begin);
  static void write_neighbor(char* row, std::size_t size, std::int64_t low, std::int64_t high);
  // The number of rows whose value of the column `descriptor`, which increases, is below `bound`.
  std::size_t count_rows_below(const Column& descriptor, std::int64_t bound) const;
  // For read_block; each requires the preceding ones.
  bool has_valid_header() const;
  bool has_valid_descriptors() const;
  bool has_increasing_keys() const;

  std::size_t count_omitted_descriptors() const {
    return (has_ids_ != 0 ? 0 : 1) + (neighbor_size_ != 0 ? 2 : 1) + (has_insert_epochs() ? 0 : 1);
  }
  std::size_t get_descriptor_count() const { return column_count_ - omitted_descriptor_count_; }
  const Column* get_descriptors() const { return reinterpret_cast<const Column*>(this + 1); }
  const Column& get_time_descriptor() const {
    return get_descriptors()[time_column_ - omitted_descriptor_count_];
  }
  // The stored or implied descriptor of any column.
  Column get_column(std::size_t column) const {
    if (column >= kLeadingColumnCount || (column == kInsertEpochColumn && has_insert_epochs())) {
      return column < column_count_ ? get_descriptors()[column - omitted_descriptor_count_]
                                    : Column{.null_mode = kAllNulls};
    }
    switch (column) {
      case kEdgeIdColumn:
        return has_ids_ != 0 ? get_descriptors()[0] : Column{};
      case kNeighborLowColumn:
        return neighbor_size_ == 0 ? get_descriptors()[has_ids_] : Column{.width = 64};
      case kNeighborHighColumn:
        return neighbor_size_ == kHashedNeighborSize ? Column{.bit_offset = 64, .width = 32}
                                                     : Column{};
      default:
        return {.null_mode = kAllNulls};
    }
  }
  // Calls `visitor(column, descriptor)` for the stored descriptors, in the order of their fields.
  template <typename Visitor>
  void visit_descriptors(Visitor visitor) const;

  std::size_t get_rows_offset() const {
    return sizeof(EdgeBlock) + get_descriptor_count() * sizeof(Column);
  }
  const char* get_row_address(std::size_t index) const {
    return reinterpret_cast<const char*>(this) + get_rows_offset() + index * row_size_;
  }
  char* get_row_address(std::size_t index) {
    return reinterpret_cast<char*>(this) + get_rows_offset() + index * row_size_;
  }

  std::uint64_t checksum_ = 0;
  std::uint16_t row_size_ = 0;
  std::uint16_t column_count_ = 0;  // At least kLeadingColumnCount.
  std::uint8_t row_count_ = 0;
  std::uint8_t spare_row_count_ = 0;
  std::uint8_t omitted_descriptor_count_ : 3 = 0;  // Caches count_omitted_descriptors().
  std::uint8_t time_column_ : kTimeColumnBits = 0;
  std::uint8_t neighbor_size_ : 6 = 0;  // 0 if the neighbor has a descriptor.
  std::uint8_t has_ids_ : 1 = 0;
  std::uint8_t has_insert_epochs_ : 1 = 0;
};
static_assert(sizeof(EdgeBlock) == 24);

}  // namespace epochgraph::graph_internal
