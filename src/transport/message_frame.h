// Framing of messages between servers: a 32-bit payload size, a 16-bit type, then the payload.
#pragma once

#include <cstring>
#include <optional>

#include "base/result.h"
#include "rpc/message_types.h"

namespace epochgraph {

inline constexpr std::size_t kFrameHeaderBytes = sizeof(std::uint32_t) + sizeof(MessageType);

struct MessageFrame {
  MessageType type{};
  std::string_view payload;

  std::size_t get_size() const { return kFrameHeaderBytes + payload.size(); }
};

// Returns false, with `output` unchanged, if the payload exceeds kMaxMessageBytes.
inline bool append_frame(std::string& output, MessageType type,
                         absl::FunctionRef<void(ByteWriter&)> write_payload) {
  const std::size_t frame_offset = output.size();
  ByteWriter writer(output);
  writer.write_fixed(std::uint32_t{0});
  writer.write_fixed(get_wire_number(type));
  write_payload(writer);
  const std::size_t payload_size = output.size() - frame_offset - kFrameHeaderBytes;
  if (payload_size > kMaxMessageBytes) {
    output.resize(frame_offset);
    return false;
  }
  const auto size_field = static_cast<std::uint32_t>(payload_size);
  std::memcpy(output.data() + frame_offset, &size_field, sizeof(size_field));
  return true;
}

// Parses the frame at the start of `input`. Returns nothing if the frame is incomplete.
inline Result<std::optional<MessageFrame>> parse_frame(std::string_view input,
                                                       std::size_t max_payload_bytes) {
  ByteReader reader(input);
  const auto payload_size = reader.read_fixed<std::uint32_t>();
  if (payload_size > max_payload_bytes) {
    return make_error(ErrorCode::kDataLoss, "a frame of {} bytes exceeds the limit of {}",
                      payload_size, max_payload_bytes);
  }
  const MessageFrame frame{MessageType{reader.read_fixed<std::uint16_t>()},
                           reader.read_raw(payload_size)};
  return reader.is_ok() ? std::optional(frame) : std::nullopt;
}

}  // namespace epochgraph
