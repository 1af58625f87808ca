#include "format/format_version.h"

#include <limits>
#include <string_view>

#include "base/check.h"

namespace epochgraph::format {
namespace {

constexpr std::string_view kVersionMarker("\x80\x00", 2);

}  // namespace

void write_format_version(ByteWriter& writer, FormatVersion version) {
  GRAPH_CHECK(version > 0, "format versions start at 1");
  if (version == 1) return;
  writer.write_raw(kVersionMarker);
  writer.write_varint(version);
}

FormatVersion read_format_version(ByteReader& reader, FormatVersion newest_version) {
  if (!reader.get_remaining().starts_with(kVersionMarker)) return 1;
  reader.read_raw(kVersionMarker.size());
  const std::uint64_t version = reader.read_varint();
  if (version < 2 || version > std::numeric_limits<FormatVersion>::max()) {
    reader.mark_failed();
  } else if (version > newest_version) {
    reader.mark_unsupported(static_cast<FormatVersion>(version));
  }
  return static_cast<FormatVersion>(version);
}

}  // namespace epochgraph::format
