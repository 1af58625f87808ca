#include "graph/scan.h"

namespace epochgraph {
namespace {

// In the encoded state.
constexpr std::uint8_t kEdgeOrderFlag = 0x40;
constexpr std::uint8_t kCallerFlagsMask = 0x38;
constexpr int kCallerFlagsShift = 3;

}  // namespace

void ScanCursor::encode(ByteWriter& writer) const {
  const auto tag = static_cast<std::uint8_t>(static_cast<std::uint8_t>(state) |
                                             (edge_order != 0 ? kEdgeOrderFlag : 0) |
                                             caller_flags << kCallerFlagsShift);
  encode_values(writer, tag, position);
  if (edge_order != 0) encode_values(writer, edge_order);
}

void ScanCursor::decode(ByteReader& reader) {
  std::uint8_t tag = 0;
  decode_values(reader, tag, position);
  state = static_cast<State>(tag & ~(kEdgeOrderFlag | kCallerFlagsMask));
  caller_flags = (tag & kCallerFlagsMask) >> kCallerFlagsShift;
  edge_order = 0;
  if ((tag & kEdgeOrderFlag) != 0) decode_values(reader, edge_order);
}

}  // namespace epochgraph
