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

void write_cell_value(std::int64_t value, const EdgeKey& key, ByteWriter& writer) {
  if (value >= 0 && value <= kMaxTaggedCell) {
    writer.write_byte(static_cast<std::uint8_t>(kZeroTag + value));
  } else if (value == key.time) {
    writer.write_byte(kKeyTimeTag);
  } else if (is_fixed_size_shorter(value)) {
    writer.write_byte(kFixedTag);
    writer.write_fixed(value);
  } else {
    writer.write_byte(kVarintTag);
    writer.write_signed_varint(value);
  }
}

}  // namespace

void encode_edge_undo(const EdgeKey& key, RowSpan old_row, UndoPosition death,
                      const RowLayout& layout, std::string& payload, std::size_t max_text_bytes) {
  payload.clear();
  ByteWriter writer(payload);
  const bool is_wide = key.neighbor_low >> 32 != 0;
  writer.write_byte((old_row.empty() ? 0 : kHasRow) | (death == kNever ? 0 : kHasDeath) |
                    (key.neighbor_high == 0 ? 0 : kHasNeighborHigh) |
                    (is_wide ? kHasWideNeighborLow : 0) | (key.has_time() ? kHasTime : 0) |
                    (is_fixed_size_shorter(key.id) ? kHasFixedId : 0));
  if (key.has_time()) writer.write_signed_varint(key.time);
  if (is_fixed_size_shorter(key.id)) {
    writer.write_fixed(key.id);
  } else {
    writer.write_signed_varint(key.id);
  }
  if (is_wide) {
    writer.write_fixed(key.neighbor_low);
  } else {
    writer.write_fixed(static_cast<std::uint32_t>(key.neighbor_low));
  }
  if (key.neighbor_high != 0) writer.write_fixed(static_cast<std::uint32_t>(key.neighbor_high));
  if (old_row.empty()) return;
  if (death != kNever) writer.write_fixed(death);
  for (std::size_t column = kInsertEpochColumn; column < old_row.size(); ++column) {
    const Cell& cell = old_row[column];
    if (cell.is_null) {
      writer.write_byte(kNullTag);
    } else if (layout.column_types[column] == ScalarType::kString && is_text_address(cell.value) &&
               get_cell_text(cell.value).size() <= max_text_bytes) {
      const std::string_view text = get_cell_text(cell.value);
      writer.write_byte(kTextTag);
      writer.write_fixed(static_cast<std::uint32_t>(text.size()));
      writer.write_raw(text);
    } else {
      write_cell_value(cell.value, key, writer);
    }
  }
  writer.write_byte(kEndTag);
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
  reset_row(key_, kInsertEpochColumn, row);
  for (std::uint8_t tag = reader_.read_byte(); tag != kEndTag; tag = reader_.read_byte()) {
    if (tag >= kZeroTag) {
      row.push_back(Cell::make_value(tag - kZeroTag));
    } else if (tag == kKeyTimeTag) {
      row.push_back(Cell::make_value(key_.time));
    } else if (tag == kFixedTag) {
      row.push_back(Cell::make_value(reader_.read_fixed<std::int64_t>()));
    } else if (tag == kNullTag) {
      row.emplace_back();
    } else if (tag == kVarintTag) {
      row.push_back(Cell::make_value(reader_.read_signed_varint()));
    } else {
      const char* address = reader_.get_remaining().data();
      row.push_back(Cell::make_value(reinterpret_cast<std::int64_t>(address)));
      reader_.read_raw(reader_.read_fixed<std::uint32_t>());
    }
  }
  return true;
}

}  // namespace epochgraph::graph_internal
