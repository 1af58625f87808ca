// Derives an edge's id from the values of its row (--id-from). Stored graphs depend on this
// function, so it must never change (journal/design/edge-ids-from-rows.md).
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "model/scalar.h"
#include "tools/import/key_spellings.h"

namespace epochgraph {

// A 128-bit hash of an edge's type, endpoints and id.
using EdgeDigest = std::array<std::uint64_t, 2>;

class DerivedEdgeKey {
 public:
  // `edge_set_name` identifies the edge type and the labels of the endpoints.
  // `spellings` is empty, or has an element for each value of a key, and outlives this object.
  explicit DerivedEdgeKey(std::string_view edge_set_name, std::span<KeySpellings> spellings = {});

  // Discards the previous row's values.
  void set_endpoints(const Scalar& from_id, const Scalar& to_id);
  void add_value(const Scalar& value);

  // From 0 to 2^63 - 1.
  std::int64_t compute_id() const;
  // Two keys whose ids collide have one digest if their endpoints are equal.
  EdgeDigest compute_digest() const;

 private:
  void encode_value(const Scalar& value);

  const std::uint64_t edge_set_hash_;
  const std::span<KeySpellings> spellings_;
  std::size_t value_count_ = 0;
  std::string encoded_values_;
  std::size_t endpoint_bytes_ = 0;
};

}  // namespace epochgraph
