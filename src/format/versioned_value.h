// A stored struct that has had only one layout so far, with its version prefix.
#pragma once

#include "base/codec.h"
#include "format/format_version.h"

namespace epochgraph::format {

template <typename Stored, FormatVersion kVersion>
struct VersionedValue {
  void encode(ByteWriter& writer) const {
    write_format_version(writer, kVersion);
    encode_value(writer, value);
  }
  void decode(ByteReader& reader) {
    read_format_version(reader, kVersion);
    decode_value(reader, value);
  }

  Stored value;
};

}  // namespace epochgraph::format
