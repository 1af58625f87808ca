#include "query/row_buffer.h"

namespace epochgraph {

[[gnu::noinline]] std::size_t RowBuffer::add_reference(const Value& value) {
  if (!is_shared_value(value)) return 0;
  if (!shared_counts_) shared_counts_ = std::make_unique<SharedCounts>();
  if (++shared_counts_->reference_counts[value.get_address()] == 1) return 0;
  const std::size_t heap_bytes = value.get_byte_size() - sizeof(Value);
  shared_counts_->repeated_bytes += heap_bytes;
  return heap_bytes;
}

std::size_t RowBuffer::remove_reference(const Value& value) {
  if (!is_shared_value(value)) return 0;
  auto& counts = shared_counts_->reference_counts;
  const auto count = counts.find(value.get_address());
  GRAPH_CHECK(count != counts.end(), "a shared {} was not counted when its row was added",
              get_type_name(value.get_type()));
  if (--count->second == 0) {
    counts.erase(count);
    return 0;
  }
  const std::size_t heap_bytes = value.get_byte_size() - sizeof(Value);
  shared_counts_->repeated_bytes -= heap_bytes;
  return heap_bytes;
}

}  // namespace epochgraph
