// A field that a later format version appends to a message.
#pragma once

#include <optional>

#include "base/codec.h"

namespace epochgraph {

// Takes no bytes while `value` is empty, so the message then has the encoding of the earlier
// version. The sender sets `value` only if the cluster version has the field. The decoder detects
// it by the remaining bytes, so only other trailing fields may follow it in the outermost struct,
// and those stay empty while it is.
template <typename T>
struct TrailingField {
  std::optional<T> value;

  void encode(ByteWriter& writer) const {
    if (value) encode_value(writer, *value);
  }
  void decode(ByteReader& reader) {
    if (!reader.is_at_end()) decode_value(reader, value.emplace(T{}));
  }
  bool operator==(const TrailingField&) const = default;
};

}  // namespace epochgraph
