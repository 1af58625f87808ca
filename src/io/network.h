// Messages between servers.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

// Selects the decoder and the handler of a message. Defined in rpc/message_types.h.
enum class MessageType : std::uint16_t;
// Messages keep their order within a channel. Channels share a link's bandwidth equally.
using MessageChannel = std::uint16_t;

inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20;

struct PacketLoss {
  int active_host_count = 0;
  int lossy_host_count = 0;  // Active ones with a connection that loses a noticeable share.
};

class NetworkHandler {
 public:
  virtual ~NetworkHandler() = default;
  // `payload` is valid only during the call.
  virtual void handle_message(ServerId sender, MessageType type, std::string_view payload) = 0;
  // A connection with `peer` broke or could not be opened: messages in either direction may have
  // been lost. A paused or cut-off peer causes no prompt call, so protocols also need timeouts.
  virtual void handle_connection_loss(ServerId peer) = 0;
};

// Connects on demand. Messages to one peer are batched until the end of the loop's iteration.
// Those of a channel normally arrive once and in order, but any may be lost, and messages sent
// before a connection loss may arrive after later ones. A server may send to itself.
// Threads: the event loop's. Handlers are never called from inside send_message.
class Network {
 public:
  virtual ~Network() = default;

  virtual void set_handler(NetworkHandler* handler) = 0;
  // Sets the "host:port" of a peer, unless the configuration file lists that peer.
  virtual void set_peer_address(ServerId peer, const std::string& address) = 0;
  // `write_payload` appends the payload directly to the peer's output buffer.
  virtual void send_message(ServerId peer, MessageType type, MessageChannel channel,
                            absl::FunctionRef<void(ByteWriter&)> write_payload) = 0;
  // Bytes not yet handed to the kernel. Senders of bulk data pause while this is large; past a
  // hard limit the network drops the connection.
  virtual std::size_t get_queued_bytes(ServerId peer) const = 0;
  // True if a part of a message that is still incomplete arrived at or after `since`.
  virtual bool is_receiving(ServerId peer, MessageChannel channel, MonotonicTime since) const = 0;
  // Covers the time of the last few calls, so there is one caller, with a regular interval.
  virtual PacketLoss sample_packet_loss() = 0;
};

}  // namespace epochgraph
