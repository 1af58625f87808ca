// The binary form of a schema, for a writer that must exclude older readers.
#pragma once

#include "format/format_version.h"
#include "model/schema.h"

namespace epochgraph {

// As Schema::encode, but in at least the format `min_version`, which is 1 or 4.
void encode_schema(ByteWriter& writer, const Schema& schema, format::FormatVersion min_version);

}  // namespace epochgraph
