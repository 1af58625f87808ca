#include "tools/import/derived_edge_key.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace epochgraph {
namespace {

void append_text(std::string_view text, std::string& encoded_values) {
  encoded_values.append(fmt::format_int(text.size()).c_str()).append(1, ':').append(text);
}

}  // namespace

DerivedEdgeKey::DerivedEdgeKey(std::string_view edge_set_name, std::span<KeySpellings> spellings)
    : edge_set_hash_(XXH3_64bits(edge_set_name.data(), edge_set_name.size())),
      spellings_(spellings) {}

void DerivedEdgeKey::set_endpoints(const Scalar& from_id, const Scalar& to_id) {
  encoded_values_.clear();
  encode_value(from_id);
  encode_value(to_id);
  endpoint_bytes_ = encoded_values_.size();
  value_count_ = 0;
}

void DerivedEdgeKey::add_value(const Scalar& value) {
  if (!spellings_.empty()) spellings_[value_count_++].add_text(value.text);
  encode_value(value);
}

// The encoding omits the type, so that the text 17 of a skipped column equals the int 17.
// The empty string equals null, because a writer that quotes every cell writes null as `""`.
void DerivedEdgeKey::encode_value(const Scalar& value) {
  if (value.is_null() || (value.type == ScalarType::kString && value.text.empty())) {
    encoded_values_ += '-';
  } else if (value.type == ScalarType::kString) {
    append_text(value.text, encoded_values_);
  } else if (value.type == ScalarType::kFloat) {
    // The addition turns -0.0 into 0.0.
    append_text(fmt::to_string(value.get_float() + 0.0), encoded_values_);
  } else {
    append_text(fmt::format_int(value.bits).c_str(), encoded_values_);
  }
}

std::int64_t DerivedEdgeKey::compute_id() const {
  return static_cast<std::int64_t>(XXH3_64bits(encoded_values_.data(), encoded_values_.size()) >>
                                   1);
}

EdgeDigest DerivedEdgeKey::compute_digest() const {
  const XXH128_hash_t endpoint_hash = XXH3_128bits(encoded_values_.data(), endpoint_bytes_);
  const std::array<std::uint64_t, 4> parts{edge_set_hash_, endpoint_hash.low64,
                                           endpoint_hash.high64,
                                           static_cast<std::uint64_t>(compute_id())};
  const XXH128_hash_t hash = XXH3_128bits(parts.data(), sizeof(parts));
  return {hash.low64, hash.high64};
}

}  // namespace epochgraph
