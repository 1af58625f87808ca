// Shares one connection among channels, so that a heartbeat does not wait behind a large message.
// Frames that cannot be written at once are queued by channel and sent as fragments, with the
// channels taking turns. A fragment is a frame that holds its channel and that channel's next
// bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "transport/message_frame.h"

namespace epochgraph {

inline constexpr std::size_t kFragmentBytes = 64 << 10;

class FragmentWriter {
 public:
  bool has_backlog(MessageChannel channel) const { return queues_.contains(channel); }
  std::size_t get_queued_bytes() const { return queued_bytes_; }

  // Moves the frame that starts at `frame_offset` and ends `buffer` to the queue of `channel`.
  void take_frame(MessageChannel channel, std::string& buffer, std::size_t frame_offset);
  // Appends the next channel's fragment, if there is one.
  void write_fragment(std::string& output);

 private:
  struct QueuedFrame {
    std::string bytes;
    std::size_t offset = 0;  // Of the first unwritten byte.
  };

  absl::flat_hash_map<MessageChannel, std::deque<QueuedFrame>> queues_;  // None is empty.
  std::deque<MessageChannel> channel_order_;                             // The keys of queues_.
  std::size_t queued_bytes_ = 0;
};

class FragmentReader {
 public:
  // Calls `deliver_frame` for each frame that the fragment completes.
  Status read_fragment(std::string_view payload, MonotonicTime now,
                       absl::FunctionRef<void(const MessageFrame&)> deliver_frame);
  // See Network::is_receiving.
  bool is_receiving(MessageChannel channel, MonotonicTime since) const;

 private:
  struct PartialFrame {
    std::string bytes;
    MonotonicTime receive_time;
  };

  absl::flat_hash_map<MessageChannel, PartialFrame> partial_frames_;
};

}  // namespace epochgraph
