#include "rpc/gateway_messages.h"

namespace epochgraph {
namespace {

// A command may end with an optional field, so a condition precedes it, after this byte.
constexpr char kConditionMarker = 0x7f;
static_assert(std::variant_size_v<Command> < kConditionMarker);

}  // namespace

void SubmitCommand::encode(ByteWriter& writer) const {
  encode_value(writer, request_id);
  if (condition) {
    writer.write_varint(kConditionMarker);
    encode_value(writer, *condition);
  }
  encode_value(writer, command);
}

void SubmitCommand::decode(ByteReader& reader) {
  decode_value(reader, request_id);
  if (reader.get_remaining().starts_with(kConditionMarker)) {
    reader.read_varint();
    decode_value(reader, condition.emplace(CommandCondition{}));
  }
  decode_value(reader, command);
}

}  // namespace epochgraph
