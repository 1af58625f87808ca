#include "model/node_key.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <bit>
#include <cstring>

#include "base/bytes.h"

namespace epochgraph {

NodeKey make_node_key(LabelId label, const Scalar& id, const IdHashKey& hash_key) {
  NodeKey key{.low = static_cast<std::uint64_t>(id.bits), .label = label};
  if (id.type != ScalarType::kString) return key;
  static_assert(sizeof(IdHashKey) == crypto_shorthash_siphashx24_KEYBYTES);
  std::array<unsigned char, crypto_shorthash_siphashx24_BYTES> hash;
  crypto_shorthash_siphashx24(hash.data(), get_unsigned_data(id.text), id.text.size(),
                              hash_key.data());
  std::memcpy(&key.low, hash.data(), sizeof(key.low));
  std::memcpy(&key.high, hash.data() + sizeof(key.low), sizeof(key.high));
  return key;
}

std::uint64_t hash_word(std::uint64_t word, const IdHashKey& hash_key) {
  const auto input = std::bit_cast<std::array<unsigned char, sizeof(word)>>(word);
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash;
  crypto_shorthash_siphash24(hash.data(), input.data(), input.size(), hash_key.data());
  return std::bit_cast<std::uint64_t>(hash);
}

}  // namespace epochgraph
