#include "transport/channel_multiplexer.h"

#include <new>

namespace epochgraph {

void FragmentWriter::take_frame(MessageChannel channel, std::string& buffer,
                                std::size_t frame_offset) {
  const std::size_t frame_size = buffer.size() - frame_offset;
  queued_bytes_ += frame_size;
  std::deque<QueuedFrame>& queue = queues_[channel];
  if (queue.empty()) channel_order_.push_back(channel);
  if (frame_size > std::max(frame_offset, buffer.capacity() / 4)) {
    queue.push_back({std::exchange(buffer, buffer.substr(0, frame_offset)), frame_offset});
  } else {
    queue.push_back({buffer.substr(frame_offset), 0});
    buffer.resize(frame_offset);
  }
}

void FragmentWriter::write_fragment(std::string& output) {
  if (channel_order_.empty()) return;
  const MessageChannel channel = channel_order_.front();
  channel_order_.pop_front();
  std::deque<QueuedFrame>& queue = queues_.at(channel);
  append_frame(output, MessageType::kFragment, [&](ByteWriter& writer) {
    writer.write_fixed(channel);
    for (std::size_t free_bytes = kFragmentBytes; free_bytes > 0 && !queue.empty();) {
      QueuedFrame& frame = queue.front();
      const std::string_view bytes = std::string_view(frame.bytes).substr(frame.offset, free_bytes);
      writer.write_raw(bytes);
      free_bytes -= bytes.size();
      queued_bytes_ -= bytes.size();
      frame.offset += bytes.size();
      if (frame.offset == frame.bytes.size()) queue.pop_front();
    }
  });
  if (queue.empty()) {
    queues_.erase(channel);
  } else {
    channel_order_.push_back(channel);
  }
}

namespace {

Status reserve_frame_bytes(std::string& bytes, std::size_t size) {
  try {
    bytes.reserve(size);
  } catch (const std::bad_alloc&) {
    return make_error(ErrorCode::kUnavailable,
                      "a message of about {} bytes exceeds the available memory", size);
  }
  return {};
}

}  // namespace

Status FragmentReader::read_fragment(std::string_view payload, MonotonicTime now,
                                     absl::FunctionRef<void(const MessageFrame&)> deliver_frame) {
  ByteReader reader(payload);
  const auto channel = reader.read_fixed<MessageChannel>();
  if (!reader.is_ok()) return make_error(ErrorCode::kDataLoss, "a fragment has no channel");
  std::string bytes;
  if (auto entry = partial_frames_.extract(channel)) bytes = std::move(entry.mapped().bytes);
  RETURN_IF_ERROR(reserve_frame_bytes(bytes, bytes.size() + payload.size()));
  bytes += payload.substr(sizeof(channel));

  std::string_view input = bytes;
  while (true) {
    const auto parsed = parse_frame(input, kMaxMessageBytes);
    RETURN_IF_ERROR(parsed);
    if (!parsed->has_value()) break;
    input.remove_prefix((*parsed)->get_size());
    deliver_frame(**parsed);
  }
  if (input.empty()) return {};
  const auto payload_size = ByteReader(input).read_fixed<std::uint32_t>();
  bytes.erase(0, bytes.size() - input.size());
  RETURN_IF_ERROR(reserve_frame_bytes(bytes, kFrameHeaderBytes + payload_size + kFragmentBytes));
  partial_frames_[channel] = {std::move(bytes), now};
  return {};
}

bool FragmentReader::is_receiving(MessageChannel channel, MonotonicTime since) const {
  const auto entry = partial_frames_.find(channel);
  return entry != partial_frames_.end() && entry->second.receive_time >= since;
}

}  // namespace epochgraph
