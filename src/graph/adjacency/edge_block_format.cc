// An EdgeBlock as part of a checkpoint, and the validation of one that was read.
#include <new>

#include "graph/adjacency/edge_block_descriptors.h"

namespace epochgraph::graph_internal {

void EdgeBlock::write_block(std::size_t row_count, ByteWriter& writer) const {
  EdgeBlock header = *this;
  header.row_count_ = static_cast<std::uint8_t>(row_count);
  header.spare_row_count_ = 0;
  writer.write_varint(header.get_size() - kContentOffset);
  writer.write_raw(
      {reinterpret_cast<const char*>(&header) + kContentOffset, sizeof(header) - kContentOffset});
  writer.write_raw({reinterpret_cast<const char*>(this + 1), header.get_size() - sizeof(header)});
}

EdgeBlock* EdgeBlock::read_block(ByteReader& reader, Arena& arena) {
  const std::string_view bytes = reader.read_string();
  const std::size_t size = kContentOffset + bytes.size();
  if (size < sizeof(EdgeBlock)) return nullptr;
  auto* block = new (arena.allocate_bytes(size)) EdgeBlock;
  bytes.copy(reinterpret_cast<char*>(block) + kContentOffset, bytes.size());
  if (block->has_valid_header() && block->get_size() == size && block->has_valid_descriptors() &&
      block->has_increasing_keys()) {
    block->checksum_ = block->compute_checksum();
    return block;
  }
  arena.free_bytes(block, size);
  return nullptr;
}

bool EdgeBlock::has_valid_header() const {
  return row_count_ > 0 && row_count_ <= kMaxBlockRowCount && spare_row_count_ == 0 &&
         column_count_ >= kLeadingColumnCount && !has_insert_epochs() &&
         (time_column_ == 0 ||
          (time_column_ >= kLeadingColumnCount && time_column_ < column_count_)) &&
         (neighbor_size_ == 0 || neighbor_size_ == kWideNeighborSize ||
          neighbor_size_ == kHashedNeighborSize) &&
         omitted_descriptor_count_ == count_omitted_descriptors();
}

bool EdgeBlock::has_valid_descriptors() const {
  std::size_t bit_count = std::size_t{8} * neighbor_size_;
  bool is_valid = true;
  visit_descriptors([&](std::size_t column, const Column descriptor) {
    is_valid &= descriptor.null_mode <= (column < kLeadingColumnCount ? kNoNulls : kAllNulls);
    if (descriptor.null_mode == kAllNulls) {
      is_valid &= descriptor.bit_offset == 0 && descriptor.width == 0;
      return;
    }
    bit_count += descriptor.null_mode == kSomeNulls ? 1 : 0;
    is_valid &=
        descriptor.bit_offset >= bit_count && descriptor.bit_offset % 8 + descriptor.width <= 64;
    bit_count = descriptor.bit_offset + descriptor.width;
  });
  return is_valid && (bit_count + 7) / 8 == row_size_;
}

bool EdgeBlock::has_increasing_keys() const {
  const Column id_column = get_column(kEdgeIdColumn);
  std::int64_t previous_id = kMinCell;
  const char* row = get_row_address(0);
  for (std::size_t index = 0; index < row_count_; ++index, row += row_size_) {
    const std::int64_t id = id_column.read_value(row);
    if ((id <= previous_id || time_column_ != 0) && index > 0 &&
        get_key(index) <= get_key(index - 1))
      return false;
    previous_id = id;
  }
  return true;
}

}  // namespace epochgraph::graph_internal
