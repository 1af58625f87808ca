// The fixed-size identity of a graph node, computable anywhere without a lookup.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/ids.h"
#include "model/scalar.h"
#include "model/schema.h"

namespace epochgraph {

// The cluster's key for hashing string ids. Fixed when the cluster is created.
using IdHashKey = std::array<std::uint8_t, 16>;

// An int id is `low`, with `high` 0. A string id is a 96-bit keyed hash; its owner keeps the text.
struct NodeKey {
  std::uint64_t low = 0;
  std::uint32_t high = 0;
  LabelId label;

  auto operator<=>(const NodeKey&) const = default;

  // Well mixed. The top 32 bits select the partition, so hash tables use the low bits.
  std::uint64_t get_hash() const {
    return mix_bits(low + (std::uint64_t{label.value} + 1) * kGoldenRatioBits);
  }

  void encode(ByteWriter& writer) const {
    writer.write_fixed(low);
    writer.write_fixed(high);
    writer.write_fixed(label.value);
  }
  void decode(ByteReader& reader) {
    low = reader.read_fixed<std::uint64_t>();
    high = reader.read_fixed<std::uint32_t>();
    label = LabelId(reader.read_fixed<std::uint16_t>());
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeKey& key) {
    return Hash::combine(std::move(hash), key.low ^ (std::uint64_t{key.label.value} << 48));
  }
};
static_assert(sizeof(NodeKey) == 16);

// `id` is an int or a string.
NodeKey make_node_key(LabelId label, const Scalar& id, const IdHashKey& hash_key);
// A keyed hash of 8 bytes. Stored keys depend on the result, so it must never change.
std::uint64_t hash_word(std::uint64_t word, const IdHashKey& hash_key);

// Partitions own equal, consecutive ranges of the hash space.
inline PartitionId get_owner_partition(const NodeKey& key, std::uint32_t partition_count) {
  return PartitionId(static_cast<std::uint32_t>(((key.get_hash() >> 32) * partition_count) >> 32));
}

}  // namespace epochgraph
