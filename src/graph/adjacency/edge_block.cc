#include "graph/adjacency/edge_block.h"

#include <bit>
#include <new>

#include "graph/adjacency/address_width.h"
#include "graph/adjacency/branchless_search.h"
#include "graph/adjacency/edge_block_descriptors.h"
#include "graph/memory/checksum.h"

namespace epochgraph::graph_internal {
namespace {

// Of consecutive rows, keeps those whose word under `mask` is in [min, min + span].
void filter_run(const char* first_field, std::size_t row_size, std::uint64_t mask,
                std::uint64_t min, std::uint64_t span, RowSelection& selection) {
  const std::size_t begin = selection.indexes[0];
  const std::size_t end = begin + selection.count;
  std::uint8_t* const indexes = selection.indexes.data();
  const char* field = first_field + begin * row_size;
  std::size_t kept_count = 0;
#pragma GCC unroll 4
  for (std::size_t index = begin; index < end; ++index, field += row_size) {
    const std::uint64_t word = load_word(field);
    indexes[kept_count] = static_cast<std::uint8_t>(index);
    kept_count += (word & mask) - min <= span ? 1 : 0;
  }
  selection.count = kept_count;
}

// Sets bits in a field that is zero.
void set_bits(char* row, std::size_t bit_offset, std::uint64_t bits) {
  std::uint64_t word = 0;
  std::memcpy(&word, row + bit_offset / 8, sizeof(word));
  word |= bits << (bit_offset % 8);
  std::memcpy(row + bit_offset / 8, &word, sizeof(word));
}

// A longer field may not fit into one unaligned word.
constexpr std::size_t kMaxUnalignedWidth = 56;
// The base of a single value holds its leading bits; this many others mean that it is as wide.
constexpr std::size_t kMaxSingleValueWidth = 24;
// A smaller block is cheap to encode again.
constexpr std::size_t kMinRowCountForHeadroom = 8;
// Each new bit of the insert epochs would make a block be encoded again.
constexpr std::size_t kMinEpochWidth = 12;

// Linux places the heap and mappings in the upper half of a 47-bit address space.
bool may_be_address(std::int64_t value) { return value >> 46 == 1; }

CellRange compute_cell_range(const RowBuffer::Column& cells, std::size_t begin, std::size_t end,
                             bool has_nulls) {
  CellRange range;
  if (has_nulls) {
    for (std::size_t index = begin; index < end; ++index)
      range.include_cell({cells.values[index], cells.null_flags[index]});
  } else {
    for (std::size_t index = begin; index < end; ++index)
      range.include_cell(Cell::make_value(cells.values[index]));
  }
  return range;
}

}  // namespace

RowBuffer& get_scratch_rows() {
  thread_local RowBuffer rows;
  return rows;
}

void RowBuffer::insert_rows(std::size_t index, std::size_t count) {
  for (std::size_t column = 0; column < column_count_ && index < row_count_; ++column) {
    Column& cells = columns_[column];
    std::copy_backward(&cells.values[index], &cells.values[row_count_],
                       cells.values.data() + row_count_ + count);
    std::copy_backward(&cells.null_flags[index], &cells.null_flags[row_count_],
                       cells.null_flags.data() + row_count_ + count);
  }
  row_count_ += count;
}

void EdgeBlock::Column::set_base(std::int64_t value) {
  const int bit_count =
      static_cast<int>(std::bit_width(static_cast<std::uint64_t>(value < 0 ? ~value : value)));
  base_exponent = std::max(bit_count - 32, 0) / 2;
  base_mantissa = value >> (2 * base_exponent);
}

EdgeBlock::Column EdgeBlock::Column::make_column(const CellRange& range, bool has_nulls) {
  Column descriptor{};
  descriptor.null_mode = range.is_empty() ? kAllNulls : has_nulls ? kSomeNulls : kNoNulls;
  if (range.is_empty()) return descriptor;
  descriptor.set_base(range.min);
  descriptor.width = std::bit_width(static_cast<std::uint64_t>(range.max) - descriptor.get_base());
  if (has_full_width_addresses && (may_be_address(range.min) || may_be_address(range.max))) {
    descriptor.width = 64;
  }
  return descriptor;
}

void EdgeBlock::Column::lower_base(std::int64_t max_value) {
  // Random bits fill an aligned range, and so do codes and amounts that begin near zero.
  const std::uint64_t aligned_base = get_base() & ~get_mask();
  if ((width > kMaxUnalignedWidth || get_base() <= get_mask() / 4) &&
      static_cast<std::uint64_t>(max_value) - aligned_base <= get_mask()) {
    return set_base(static_cast<std::int64_t>(aligned_base));
  }
  const std::uint64_t unused_count =
      get_mask() - (static_cast<std::uint64_t>(max_value) - get_base());
  Column lowered = *this;
  lowered.set_base(static_cast<std::int64_t>(get_base() - unused_count / 8));
  if (get_base() - lowered.get_base() <= unused_count) *this = lowered;
}

std::size_t EdgeBlock::assign_offsets(std::span<Column> descriptors) const {
  std::size_t bit_count = std::size_t{8} * neighbor_size_;
  for (Column& descriptor : descriptors) {
    if (descriptor.null_mode == kAllNulls) continue;
    bit_count += descriptor.null_mode == kSomeNulls ? 1 : 0;
    if (bit_count % 8 + descriptor.width > 64) bit_count += 8 - bit_count % 8;
    descriptor.bit_offset = bit_count;
    bit_count += descriptor.width;
  }
  return (bit_count + 7) / 8;
}

// Each bit halves how often a growing value makes the block be encoded again.
std::size_t EdgeBlock::distribute_padding(std::span<Column> descriptors) const {
  const std::size_t row_size = assign_offsets(descriptors);
  if (descriptors.empty()) return row_size;
  const auto can_grow = [&](std::size_t index) {
    return (neighbor_size_ != 0 || index != has_ids_) && descriptors[index].width > 1 &&
           descriptors[index].width < kMaxUnalignedWidth;
  };
  const Column& last = descriptors.back();
  std::size_t padding_bit_count = 8 * row_size - (last.bit_offset + last.width);
  // Widening moves the later fields, which must not need another alignment.
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    if (descriptors[index].width > kMaxUnalignedWidth) first_index = index;
  }
  // A property that has only been 0 or false is likely to be 1 next.
  for (Column& descriptor : descriptors.subspan(first_index)) {
    if (padding_bit_count > 0 && row_count_ >= kMinRowCountForHeadroom && descriptor.width == 0 &&
        descriptor.null_mode == kNoNulls && descriptor.get_base() == 0) {
      descriptor.width = 1;
      --padding_bit_count;
    }
  }
  for (std::size_t old_count = 0;
       std::exchange(old_count, padding_bit_count) != padding_bit_count;) {
    for (std::size_t index = first_index; index < descriptors.size(); ++index) {
      if (padding_bit_count == 0 || !can_grow(index)) continue;
      ++descriptors[index].width;
      --padding_bit_count;
    }
  }
  return assign_offsets(descriptors);
}

EdgeBlock* EdgeBlock::create_block(const RowBuffer& rows, std::size_t begin, std::size_t end,
                                   Arena& arena) {
  const std::size_t row_count = end - begin;
  const auto has_flag = [&](std::size_t column, int flag) {
    return std::memchr(&rows.get_column(column).null_flags[begin], flag, row_count) != nullptr;
  };
  const auto has_nonzero_value = [&](std::size_t column) {
    return std::ranges::any_of(std::span(rows.get_column(column).values).subspan(begin, row_count),
                               [](std::int64_t value) { return value != 0; });
  };
  absl::InlinedVector<Column, 16> descriptors;
  absl::InlinedVector<std::int64_t, 16> max_values;
  const auto add_descriptor = [&](std::size_t column) {
    const bool has_nulls = column >= kInsertEpochColumn && has_flag(column, 1);
    const CellRange range = compute_cell_range(rows.get_column(column), begin, end, has_nulls);
    descriptors.push_back(Column::make_column(range, has_nulls));
    max_values.push_back(range.max);
  };

  EdgeBlock header;
  header.row_count_ = static_cast<std::uint8_t>(row_count);
  header.column_count_ = static_cast<std::uint16_t>(rows.get_column_count());
  while (header.column_count_ > kLeadingColumnCount && !has_flag(header.column_count_ - 1, 0)) {
    --header.column_count_;
  }
  if (row_count > 0 && rows.get_key(end - 1).has_time()) header.time_column_ = rows.time_column_;
  header.has_ids_ = has_nonzero_value(kEdgeIdColumn) ? 1 : 0;
  if (header.has_ids_ != 0) add_descriptor(kEdgeIdColumn);
  if (has_nonzero_value(kNeighborHighColumn)) {
    header.neighbor_size_ = kHashedNeighborSize;
  } else {
    add_descriptor(kNeighborLowColumn);
    if (descriptors.back().width > (row_count == 1 ? kMaxSingleValueWidth : kMaxUnalignedWidth)) {
      header.neighbor_size_ = kWideNeighborSize;
      descriptors.pop_back();
      max_values.pop_back();
    }
  }
  header.has_insert_epochs_ = has_flag(kInsertEpochColumn, 0) ? 1 : 0;
  if (header.has_insert_epochs()) {
    add_descriptor(kInsertEpochColumn);
    if (header.time_column_ != 0 && row_count >= kMinRowCountForHeadroom &&
        descriptors.back().width < kMinEpochWidth)
      descriptors.back().width = kMinEpochWidth;
  }
  for (std::size_t column = kLeadingColumnCount; column < header.column_count_; ++column) {
    add_descriptor(column);
  }
  header.omitted_descriptor_count_ = static_cast<std::uint8_t>(header.count_omitted_descriptors());
  header.row_size_ = static_cast<std::uint16_t>(header.distribute_padding(descriptors));
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    if (descriptors[index].width > 0) descriptors[index].lower_base(max_values[index]);
  }

  auto* block = new (arena.allocate_bytes(header.get_size())) EdgeBlock(header);
  std::ranges::copy(descriptors, reinterpret_cast<Column*>(block + 1));
  block->encode_rows(rows, begin);
  block->checksum_ = block->compute_checksum();
  return block;
}

bool EdgeBlock::has_stale_base(std::size_t row_count) const {
  bool is_stale = false;
  visit_descriptors([&](std::size_t column, const Column descriptor) {
    if (is_stale || descriptor.get_base() == 0) return;
    CellRange range;
    visit_values(column, row_count,
                 [&](std::size_t, std::int64_t value) { range.include_range({value, value}); });
    Column expected = Column::make_column(range, /*has_nulls=*/false);
    expected.width = descriptor.width;
    if (!range.is_empty() && expected.width > 0) expected.lower_base(range.max);
    is_stale = expected.get_base() != descriptor.get_base();
  });
  return is_stale;
}

std::uint64_t EdgeBlock::compute_checksum() const {
  return compute_memory_checksum(
      {reinterpret_cast<const char*>(this) + kContentOffset, get_size() - kContentOffset});
}

void EdgeBlock::verify_checksum() const {
  if (compute_checksum() != checksum_) [[unlikely]]
    abort_on_checksum_mismatch("an edge block");
}

// Column by column, so that no load has to wait for the preceding, overlapping store. A field's
// word must not pass the block's end, where another thread may have an object. So the last rows are
// encoded in a buffer.
void EdgeBlock::encode_rows(const RowBuffer& rows, std::size_t begin) {
  const std::size_t row_size = row_size_;
  if (row_size == 0) return;
  const std::size_t neighbor_size = neighbor_size_;
  const std::size_t end = begin + row_count_;
  const std::size_t buffered_count = std::min<std::size_t>(
      row_count_, row_size >= sizeof(std::uint64_t) ? 1 : sizeof(std::uint64_t));
  const std::size_t buffered_begin = end - buffered_count;
  EncodedRow buffer;
  char* const first_buffered_row = reinterpret_cast<char*>(buffer.words_.data());
  char* const first_row = get_row_address(0);
  std::memset(first_row, 0, row_count_ * row_size);
  std::memset(first_buffered_row, 0, buffered_count * row_size + sizeof(std::uint64_t));
  const auto visit_rows = [=](auto visitor) {
    char* row = first_row;
    for (std::size_t index = begin; index < buffered_begin; ++index, row += row_size)
      visitor(row, index);
    row = first_buffered_row;
    for (std::size_t index = buffered_begin; index < end; ++index, row += row_size)
      visitor(row, index);
  };
  if (neighbor_size != 0) {
    const auto& low_values = rows.get_column(kNeighborLowColumn).values;
    const auto& high_values = rows.get_column(kNeighborHighColumn).values;
    visit_rows([&](char* row, std::size_t index) {
      write_neighbor(row, neighbor_size, low_values[index], high_values[index]);
    });
  }
  visit_descriptors([&](std::size_t column, const Column descriptor) {
    if (descriptor.width == 0 && descriptor.null_mode != kSomeNulls) return;
    const RowBuffer::Column& cells = rows.get_column(column);
    if (descriptor.null_mode == kNoNulls) {
      visit_rows([&cells, descriptor](char* row, std::size_t index) {
        descriptor.write_cell(row, Cell::make_value(cells.values[index]));
      });
    } else {
      visit_rows([&cells, descriptor](char* row, std::size_t index) {
        descriptor.write_cell(row, {cells.values[index], cells.null_flags[index]});
      });
    }
  });
  std::memcpy(get_row_address(buffered_begin - begin), first_buffered_row,
              buffered_count * row_size);
}

inline void EdgeBlock::write_neighbor(char* row, std::size_t size, std::int64_t low,
                                      std::int64_t high) {
  std::memcpy(row, &low, kWideNeighborSize);
  if (size == kHashedNeighborSize)
    std::memcpy(row + kWideNeighborSize, &high, kHashedNeighborSize - kWideNeighborSize);
}

inline void EdgeBlock::Column::write_cell(char* row, const Cell& cell) const {
  if (!cell.is_null) {
    set_bits(row, bit_offset, static_cast<std::uint64_t>(cell.value) - get_base());
  } else if (null_mode == kSomeNulls) {
    set_bits(row, bit_offset - 1, 1);
  }
}

EdgeBlock* EdgeBlock::insert_row(EdgeBlock* block, std::size_t index, const EncodedRow& row,
                                 Arena& arena) {
  const std::size_t size = block->get_size();
  if (block->spare_row_count_ > 0) {
    --block->spare_row_count_;
  } else {
    block = static_cast<EdgeBlock*>(arena.resize_bytes(block, size, size + block->row_size_));
  }
  std::memmove(block->get_row_address(index + 1), block->get_row_address(index),
               (block->row_count_ - index) * block->row_size_);
  ++block->row_count_;
  block->overwrite_row(index, row);
  return block;
}

EdgeBlock* EdgeBlock::erase_rows(EdgeBlock* block, std::span<const std::uint8_t> indexes,
                                 Arena& arena) {
  for (std::size_t erased = 0; erased < indexes.size(); ++erased) {
    const std::size_t begin = indexes[erased] + 1;
    const std::size_t end = erased + 1 < indexes.size() ? indexes[erased + 1] : block->row_count_;
    std::memmove(block->get_row_address(begin - erased - 1), block->get_row_address(begin),
                 (end - begin) * block->row_size_);
  }
  block->row_count_ -= static_cast<std::uint8_t>(indexes.size());
  block->spare_row_count_ += static_cast<std::uint8_t>(indexes.size());
  block->checksum_ = block->compute_checksum();
  const bool is_sparse = block->spare_row_count_ > 2 + block->row_count_ / 4;
  return is_sparse ? release_spare_rows(block, arena) : block;
}

EdgeBlock* EdgeBlock::release_spare_rows(EdgeBlock* block, Arena& arena) {
  if (block->spare_row_count_ == 0) return block;
  const std::size_t allocated_size = block->get_allocated_size();
  block->spare_row_count_ = 0;
  block->checksum_ = block->compute_checksum();
  return static_cast<EdgeBlock*>(arena.resize_bytes(block, allocated_size, block->get_size()));
}

EdgeBlock* EdgeBlock::compact_block(EdgeBlock* block, Arena& arena) {
  block = release_spare_rows(block, arena);
  return static_cast<EdgeBlock*>(arena.compact_bytes(block, block->get_size()));
}

void EdgeBlock::decode_row(std::size_t index, std::span<Cell> row) const {
  const char* address = get_row_address(index);
  row[kEdgeIdColumn] =
      Cell::make_value(has_ids_ != 0 ? get_descriptors()[0].read_value(address) : 0);
  row[kNeighborLowColumn] = Cell::make_value(static_cast<std::int64_t>(get_neighbor_low(index)));
  row[kNeighborHighColumn] = Cell::make_value(get_neighbor_high(index));
  row[kInsertEpochColumn] = {};
  const std::size_t first_column = has_insert_epochs() ? kInsertEpochColumn : kLeadingColumnCount;
  const std::size_t end_column = std::min<std::size_t>(column_count_, row.size());
  const Column* next_descriptor = get_descriptors() + (first_column - omitted_descriptor_count_);
  for (Cell& cell : row.subspan(first_column, end_column - first_column)) {
    const Column descriptor = *next_descriptor++;
    cell = Cell::make_value(descriptor.read_value(address));
    if (descriptor.null_mode != kNoNulls && descriptor.is_null(address)) cell = {};
  }
  std::ranges::fill(row.subspan(end_column), Cell{});
}

void EdgeBlock::append_rows_to(RowBuffer& rows) const {
  const std::size_t first_index = rows.get_row_count();
  rows.insert_rows(first_index, row_count_);
  if (time_column_ != 0) rows.time_column_ = time_column_;
  const std::size_t row_count = row_count_;
  const std::size_t row_size = row_size_;
  for (std::size_t column = 0; column < rows.get_column_count(); ++column) {
    const Column descriptor = get_column(column);
    RowBuffer::Column& cells = rows.get_column(column);
    const char* row = get_row_address(0);
    if (descriptor.width == 0) {
      std::fill_n(&cells.values[first_index], row_count, descriptor.get_base());
    } else {
      for (std::size_t index = 0; index < row_count; ++index)
        cells.values[first_index + index] = descriptor.read_value(row + index * row_size);
    }
    bool* null_flags = &cells.null_flags[first_index];
    std::fill_n(null_flags, row_count, descriptor.null_mode == kAllNulls);
    for (std::size_t index = 0; descriptor.null_mode == kSomeNulls && index < row_count; ++index)
      null_flags[index] = descriptor.is_null(row + index * row_size);
  }
}

std::size_t EdgeBlock::count_rows_below(const Column& descriptor, std::int64_t bound) const {
  const char* first_field = get_row_address(0) + descriptor.bit_offset / 8;
  const std::size_t row_size = row_size_;
  const std::uint64_t shift = descriptor.bit_offset % 8;
  const std::uint64_t mask = descriptor.get_mask();
  const std::uint64_t base = descriptor.get_base();
  return count_leading_matches(row_count_, [=](std::size_t index) {
    const std::uint64_t word = load_word(first_field + index * row_size);
    return static_cast<std::int64_t>(base + (word >> shift & mask)) < bound;
  });
}

// The first field that differs between the rows decides, except for ties.
std::size_t EdgeBlock::find_lower_bound(const EdgeKey& key) const {
  if (row_count_ == 0) return 0;
  std::size_t index = 0;
  if (time_column_ != 0) {
    // The keys without a time are the first ones.
    const char* first_row = get_row_address(0);
    const Column& times = get_time_descriptor();
    if (get_key_time(get_column(kEdgeIdColumn).read_value(first_row), times.read_cell(first_row)) !=
        kNoTime)
      index = count_rows_below(times, key.time);
  } else if (key.has_time()) {
    return row_count_;
  } else if (has_ids_ != 0) {
    index = count_rows_below(get_descriptors()[0], key.id);
  } else if (key.id == 0) {
    index = count_rows_below(get_column(kNeighborLowColumn), key.neighbor_low);
  }
  constexpr int kMaxLinearStepCount = 4;
  for (int step = 0; step < kMaxLinearStepCount; ++step, ++index) {
    if (index == row_count_ || get_key(index) >= key) return index;
  }
  return index + count_leading_matches(row_count_ - index, [&](std::size_t offset) {
           return get_key(index + offset) < key;
         });
}

std::optional<std::size_t> EdgeBlock::find_row(const EdgeKey& key) const {
  const Column ids = get_column(kEdgeIdColumn);
  const std::uint64_t code = static_cast<std::uint64_t>(key.id) - ids.get_base();
  if (code > ids.get_mask()) return std::nullopt;
  const std::uint64_t mask = ids.get_mask() << (ids.bit_offset % 8);
  const std::uint64_t expected_bits = code << (ids.bit_offset % 8);
  const std::size_t row_count = row_count_;
  const std::size_t row_size = row_size_;
  const char* field = get_row_address(0) + ids.bit_offset / 8;
  for (std::size_t index = 0; index < row_count; ++index, field += row_size) {
    const std::uint64_t word = load_word(field);
    if ((word & mask) != expected_bits) [[likely]]
      continue;
    if (get_neighbor_low(index) == static_cast<std::uint64_t>(key.neighbor_low) &&
        get_neighbor_high(index) == key.neighbor_high) {
      return index;
    }
  }
  return std::nullopt;
}

void EdgeBlock::filter_rows(const CellFilter& filter, RowSelection& selection) const {
  const Column descriptor = get_column(filter.column);
  const auto min = static_cast<std::uint64_t>(filter.range.min);
  const std::uint64_t span = static_cast<std::uint64_t>(filter.range.max) - min;
  const bool has_nulls = descriptor.null_mode != kNoNulls;
  const std::uint64_t base_offset = descriptor.get_base() - min;
  const bool accepts_all_codes = base_offset <= span && descriptor.get_mask() <= span - base_offset;
  if (accepts_all_codes && (!has_nulls || filter.accepts_null)) return;
  const char* first_row = get_row_address(0);
  const std::size_t row_size = row_size_;
  const char* first_field = first_row + descriptor.bit_offset / 8;
  const std::uint64_t shift = descriptor.bit_offset % 8;
  const std::uint64_t mask = descriptor.get_mask();
  // The accepted codes are one interval, unless they wrap around within the field.
  const bool accepts_zero = base_offset <= span;
  if (!has_nulls && selection.is_long_run() && (!accepts_zero || ~base_offset >= mask)) {
    const std::uint64_t min_code = accepts_zero ? 0 : -base_offset;
    const std::uint64_t max_code = std::min(span - base_offset, mask);
    if (min_code > mask) selection.count = 0;
    return filter_run(first_field, row_size, mask << shift, min_code << shift,
                      (max_code - min_code) << shift, selection);
  }
  const auto is_in_range = [=](std::size_t index) {
    const std::uint64_t word = load_word(first_field + index * row_size);
    return (word >> shift & mask) + base_offset <= span;
  };
  if (!has_nulls) return selection.keep_rows(is_in_range);
  selection.keep_rows([=, accepts_null = filter.accepts_null](std::size_t index) {
    return descriptor.is_null(first_row + index * row_size) ? accepts_null : is_in_range(index);
  });
}

std::size_t EdgeBlock::read_values(std::size_t column, const RowSelection& selection,
                                   std::span<std::int64_t, kMaxBlockRowCount> values) const {
  const Column descriptor = get_column(column);
  const char* first_row = get_row_address(0);
  const std::size_t row_size = row_size_;
  std::size_t count = 0;
  for (const std::uint8_t index : selection.get_indexes()) {
    const char* row = first_row + index * row_size;
    values[count] = descriptor.read_value(row);
    count += descriptor.is_null(row) ? 0 : 1;
  }
  return count;
}

void EdgeBlock::read_cells(std::size_t column, const RowSelection& selection,
                           std::int64_t* __restrict values, bool* __restrict null_flags) const {
  const Column descriptor = get_column(column);
  const char* first_row = get_row_address(0);
  const std::size_t row_size = row_size_;
  for (const std::uint8_t index : selection.get_indexes())
    *values++ = descriptor.read_value(first_row + index * row_size);
  if (descriptor.null_mode != kSomeNulls) {
    std::fill_n(null_flags, selection.count, descriptor.null_mode == kAllNulls);
    return;
  }
  for (const std::uint8_t index : selection.get_indexes())
    *null_flags++ = descriptor.is_null(first_row + index * row_size);
}

CellRange EdgeBlock::compute_range(std::size_t column) const {
  CellRange range;
  const Column descriptor = get_column(column);
  const char* row = get_row_address(0);
  for (std::size_t index = 0; index < row_count_; ++index, row += row_size_) {
    range.include_cell({descriptor.read_value(row), descriptor.is_null(row)});
  }
  return range;
}

bool EdgeBlock::fills_last_size_class(std::size_t max_row_count) const {
  if (row_count_ < max_row_count - max_row_count / 8) return false;
  const std::size_t next_capacity = Arena::get_capacity(get_size() + row_size_);
  return next_capacity > Arena::get_capacity(get_size()) &&
         next_capacity >= get_rows_offset() + (max_row_count + 1) * row_size_;
}

bool EdgeBlock::try_encode_row(RowSpan row, EncodedRow& encoded) const {
  const bool has_omitted_value =
      (has_ids_ == 0 && row[kEdgeIdColumn].value != 0) ||
      (neighbor_size_ != kHashedNeighborSize && row[kNeighborHighColumn].value != 0) ||
      (!has_insert_epochs() && !row[kInsertEpochColumn].is_null) ||
      !std::ranges::all_of(row.subspan(column_count_), &Cell::is_null);
  if (has_omitted_value) return false;
  // The words are aligned, so each load is forwarded from the preceding store.
  std::uint64_t* const words = encoded.words_.data();
  constexpr std::size_t kShortWordCount = 8;
  std::fill_n(words, kShortWordCount, 0);
  for (std::size_t index = kShortWordCount; index <= row_size_ / 8U; ++index) words[index] = 0;
  if (neighbor_size_ != 0) {
    words[0] = static_cast<std::uint64_t>(row[kNeighborLowColumn].value);
    words[1] = static_cast<std::uint32_t>(row[kNeighborHighColumn].value);
  }
  bool is_encodable = true;
  visit_descriptors([&](std::size_t column, const Column descriptor) {
    const Cell& cell = row[column];
    std::size_t bit_offset = descriptor.bit_offset;
    std::uint64_t code = static_cast<std::uint64_t>(cell.value) - descriptor.get_base();
    if (cell.is_null || descriptor.null_mode == kAllNulls || code > descriptor.get_mask())
        [[unlikely]] {
      if (!cell.is_null || descriptor.null_mode == kNoNulls) is_encodable = false;
      if (!cell.is_null || descriptor.null_mode != kSomeNulls) return;
      --bit_offset;
      code = 1;
    }
    const std::size_t shift = bit_offset % 64;
    words[bit_offset / 64] |= code << shift;
    // Fields are in increasing order, so no earlier one has a bit in the next word.
    words[bit_offset / 64 + 1] = code >> 1 >> (shift ^ 63);
  });
  return is_encodable;
}

void EdgeBlock::overwrite_row(std::size_t index, const EncodedRow& row) {
  std::memcpy(get_row_address(index), row.words_.data(), row_size_);
  checksum_ = compute_checksum();
}

}  // namespace epochgraph::graph_internal
