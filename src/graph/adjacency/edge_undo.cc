#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::uint8_t kHasRow = 1;
constexpr std::uint8_t kHasDeath = 2;
constexpr std::uint8_t kHasNeighborHigh = 4;
constexpr std::uint8_t kHasWideNeighborLow = 8;
constexpr std::uint8_t kHasTime = 16;
constexpr std::uint8_t kHasFixedId = 32;

enum CellTag : std::uint8_t {
  kEndTag,
  kNullTag,
  kVarintTag,
  kFixedTag,
  kTextTag,
  kKeyTimeTag,  // The cell equals the key's time.
  kZeroTag,     // This tag and all greater ones stand for the cells from 0.
};
constexpr std::int64_t kMaxTaggedCell = 0xff - kZeroTag;

// True if a varint would take at least 8 bytes.
bool is_fixed_size_shorter(std::int64_t value) { return (value < 0 ? ~value : value) >> 48 != 0; }

// The flags, the key, the death and the end tag.
constexpr std::size_t kMaxFrameBytes = 1 + 2 * kMaxVarintBytes + 12 + sizeof(UndoPosition) + 1;
constexpr std::size_t kMaxCellBytes = 1 + kMaxVarintBytes;  // Without the bytes of a text.

// The write functions return the end of their output.
template <typename T>
char* write_fixed(const T& value, char* output) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

char* write_signed_varint(std::int64_t value, char* output) {
  return encode_varint(encode_zigzag(value), output);
}

// `value` is not one of those that have a tag of their own.
char* write_large_cell(std::int64_t value, const EdgeKey& key, char* output) {
  if (value == key.time) return write_fixed(kKeyTimeTag, output);
  return is_fixed_size_shorter(value) ? write_fixed(value, write_fixed(kFixedTag, output))
                                      : write_signed_varint(value, write_fixed(kVarintTag, output));
}

char* write_key(const EdgeKey& key, std::uint8_t flags, char* output) {
  const bool is_wide = key.neighbor_low >> 32 != 0;
  flags |= (key.neighbor_high == 0 ? 0 : kHasNeighborHigh) | (is_wide ? kHasWideNeighborLow : 0) |
           (key.has_time() ? kHasTime : 0) | (is_fixed_size_shorter(key.id) ? kHasFixedId : 0);
  output = write_fixed(flags, output);
  if (key.has_time()) output = write_signed_varint(key.time, output);
  output = is_fixed_size_shorter(key.id) ? write_fixed(key.id, output)
                                         : write_signed_varint(key.id, output);
  output = is_wide ? write_fixed(key.neighbor_low, output)
                   : write_fixed(static_cast<std::uint32_t>(key.neighbor_low), output);
  if (key.neighbor_high == 0) return output;
  return write_fixed(static_cast<std::uint32_t>(key.neighbor_high), output);
}

}  // namespace

std::string_view encode_edge_undo(const EdgeKey& key, RowSpan old_row, UndoPosition death,
                                  const RowLayout& layout, std::string& buffer,
                                  std::size_t max_text_bytes) {
  // `buffer` never shrinks, so most calls initialize none of it.
  std::size_t max_size = kMaxFrameBytes + old_row.size() * kMaxCellBytes;
  if (buffer.size() < max_size) buffer.resize(max_size);
  char* output = write_key(key, (old_row.empty() ? 0 : kHasRow) | (death == kNever ? 0 : kHasDeath),
                           buffer.data());
  if (old_row.empty()) return {buffer.data(), output};
  if (death != kNever) output = write_fixed(death, output);
  for (std::size_t column = kInsertEpochColumn; column < old_row.size(); ++column) {
    const auto [value, is_null] = old_row[column];
    if (is_null) {
      output = write_fixed(kNullTag, output);
    } else if (value >= 0 && value <= kMaxTaggedCell) {
      output = write_fixed(static_cast<std::uint8_t>(kZeroTag + value), output);
    } else if (layout.column_types[column] == ScalarType::kString && is_text_address(value) &&
               get_cell_text(value).size() <= max_text_bytes) {
      const std::string_view text = get_cell_text(value);
      const std::ptrdiff_t offset = output - buffer.data();
      max_size += text.size();
      if (buffer.size() < max_size) buffer.resize(max_size);
      output = write_fixed(kTextTag, buffer.data() + offset);
      output = write_fixed(static_cast<std::uint32_t>(text.size()), output);
      output += text.copy(output, text.size());
    } else {
      output = write_large_cell(value, key, output);
    }
  }
  output = write_fixed(kEndTag, output);
  return {buffer.data(), output};
}

EdgeUndoReader::EdgeUndoReader(std::string_view payload)
    : reader_(payload), flags_(reader_.read_byte()) {
  if ((flags_ & kHasTime) != 0) key_.time = reader_.read_signed_varint();
  key_.id = (flags_ & kHasFixedId) != 0 ? reader_.read_fixed<std::int64_t>()
                                        : reader_.read_signed_varint();
  key_.neighbor_low = (flags_ & kHasWideNeighborLow) != 0 ? reader_.read_fixed<std::int64_t>()
                                                          : reader_.read_fixed<std::uint32_t>();
  if ((flags_ & kHasNeighborHigh) != 0) key_.neighbor_high = reader_.read_fixed<std::uint32_t>();
}

bool EdgeUndoReader::has_old_row() const { return (flags_ & kHasRow) != 0; }

bool EdgeUndoReader::read_old_row(EdgeRow& row, UndoPosition& death) {
  if (!has_old_row()) return false;
  death = (flags_ & kHasDeath) != 0 ? reader_.read_fixed<UndoPosition>() : kNever;
  // Assigning a cell takes a third of the time of appending one.
  constexpr std::size_t kUsualColumnCount = 16;
  reset_row(key_, std::max(row.size(), kUsualColumnCount), row);
  std::size_t column = kInsertEpochColumn;
  for (std::uint8_t tag = reader_.read_byte(); tag != kEndTag; tag = reader_.read_byte()) {
    if (column == row.size()) row.emplace_back();
    Cell& cell = row[column++];
    if (tag >= kZeroTag) {
      cell = Cell::make_value(tag - kZeroTag);
    } else if (tag == kKeyTimeTag) {
      cell = Cell::make_value(key_.time);
    } else if (tag == kFixedTag) {
      cell = Cell::make_value(reader_.read_fixed<std::int64_t>());
    } else if (tag == kVarintTag) {
      cell = Cell::make_value(reader_.read_signed_varint());
    } else if (tag == kTextTag) {
      cell = Cell::make_value(reinterpret_cast<std::int64_t>(reader_.get_remaining().data()));
      reader_.read_raw(reader_.read_fixed<std::uint32_t>());
    }
  }
  row.resize(column);
  return true;
}

}  // namespace epochgraph::graph_internal
