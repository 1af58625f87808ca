#include "query/execution/row_buffer.h"

namespace epochgraph {

[[gnu::noinline]] std::size_t RowBuffer::count_references(const Value& value, int change,
                                                          int depth) {
  const Sharing sharing = choose_sharing(value, depth);
  if (sharing == Sharing::kNone) return 0;
  if (sharing == Sharing::kMembers) {
    std::size_t byte_count = 0;
    const auto count_member = [&](const Value& member) {
      byte_count += count_references(member, change, depth + 1);
    };
    if (value.is_list()) {
      std::ranges::for_each(value.get_elements(), count_member);
    } else {
      std::ranges::for_each(value.get_entries(), count_member, &MapEntry::value);
    }
    return byte_count;
  }
  if (!shared_counts_) shared_counts_ = std::make_unique<SharedCounts>();
  auto& [reference_counts, repeated_bytes] = *shared_counts_;
  const std::int64_t count = reference_counts[value.get_address()] += change;
  GRAPH_CHECK(count >= 0, "a shared {} was not counted when its row was added",
              get_type_name(value.get_type()));
  if (count == 0) reference_counts.erase(value.get_address());
  if (count == 0 || count == change) return 0;  // The last or the first reference.
  const std::size_t heap_bytes = value.get_byte_size() - sizeof(Value);
  repeated_bytes = change > 0 ? repeated_bytes + heap_bytes : repeated_bytes - heap_bytes;
  return heap_bytes;
}

}  // namespace epochgraph
