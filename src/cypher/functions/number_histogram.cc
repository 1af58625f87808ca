#include "cypher/functions/number_histogram.h"

#include <bit>

#include "base/hash.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxSlotCount = 1 << 17;
// A rank is computed as a float, which is exact below this.
constexpr std::uint64_t kMaxValueCount = std::uint64_t{1} << 52;

}  // namespace

void NumberHistogram::reserve_slots(std::size_t added_count) {
  const std::size_t slot_count = std::min(2 * (entries_.size() + added_count), kMaxSlotCount);
  if (slots_.size() < slot_count) slots_.assign(std::bit_ceil(slot_count), 0);
}

inline void NumberHistogram::add_entry(const Entry& entry) {
  // Unlike a mixing function, this gives consecutive ints different slots.
  const auto key = static_cast<std::uint64_t>(entry.key);
  std::uint32_t& slot = slots_[(key * kGoldenRatioBits >> 32) * slots_.size() >> 32];
  if (slot < entries_.size() && entries_[slot].key == entry.key) {
    entries_[slot].count += entry.count;
    return;
  }
  slot = static_cast<std::uint32_t>(entries_.size());
  entries_.push_back(entry);
}

void NumberHistogram::add_values(std::span<const std::int64_t> values) {
  reserve_slots(values.size());
  for (const std::int64_t bits : values) add_entry({reorder_bits(bits), 1});
  value_count_ += values.size();
}

Value NumberHistogram::select_value(std::uint64_t rank) {
  return get_value(select_weighted_entry(
      std::span(entries_), value_count_, rank,
      [](const Entry& left, const Entry& right) { return left.key < right.key; }));
}

void NumberHistogram::encode(ByteWriter& writer) const {
  writer.write_varint(entries_.size());
  for (const Entry& entry : entries_) {
    type_ == ScalarType::kInt ? writer.write_signed_varint(entry.key)
                              : writer.write_fixed(entry.key);
    writer.write_varint(entry.count);
  }
}

void NumberHistogram::merge_encoded(ByteReader& reader) {
  const std::uint64_t entry_count = reader.read_varint();
  if (entry_count > reader.get_remaining().size()) return reader.mark_failed();
  reserve_slots(entry_count);
  for (std::uint64_t index = 0; index < entry_count; ++index) {
    const Entry entry{
        type_ == ScalarType::kInt ? reader.read_signed_varint() : reader.read_fixed<std::int64_t>(),
        reader.read_varint()};
    if (entry.count == 0 || entry.count > kMaxValueCount ||
        value_count_ + entry.count > kMaxValueCount)
      return reader.mark_failed();
    add_entry(entry);
    value_count_ += entry.count;
  }
}

}  // namespace epochgraph
