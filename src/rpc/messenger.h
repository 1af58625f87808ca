// Typed messages over a Network. All roles of one server share one Messenger.
//
// A message is a struct that base/codec.h can encode, with `static constexpr MessageType kType`.
// Each type is a channel of its own, unless `kChannel` names the type that it stays in order with.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "io/network.h"
#include "rpc/message_types.h"

namespace epochgraph {

class LocalReader;

class Messenger final : private NetworkHandler {
 public:
  explicit Messenger(Network& network) : network_(network) { network_.set_handler(this); }
  ~Messenger() override { network_.set_handler(nullptr); }
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;

  template <typename Message>
  void send_message(ServerId peer, const Message& message) {
    network_.send_message(peer, Message::kType, get_channel<Message>(),
                          [&](ByteWriter& writer) { encode_value(writer, message); });
  }

  // See Network::is_receiving. A timeout that waits for a Message must not expire while it is true.
  template <typename Message>
  bool is_receiving(ServerId peer, MonotonicTime since) const {
    return network_.is_receiving(peer, get_channel<Message>(), since);
  }

  // Calls `handler(ServerId sender, Message&& message)` for each well-formed Message. Its
  // std::string_view fields are valid only during the call.
  template <typename Message, typename Handler>
  void register_handler(Handler handler) {
    constexpr std::size_t kIndex = get_wire_number(Message::kType);
    static_assert(kIndex < kMessageTypeCount);
    GRAPH_CHECK(!decoders_[kIndex], "message type {} has two handlers",
                get_message_name(Message::kType));
    decoders_[kIndex] = [handler = std::move(handler)](ServerId sender,
                                                       std::string_view payload) mutable {
      ByteReader reader(payload);
      Message message{};
      decode_value(reader, message);
      if (!reader.is_ok() || !reader.is_at_end()) return false;
      handler(sender, std::move(message));
      return true;
    };
  }

  // See NetworkHandler::handle_connection_loss.
  void register_connection_loss_handler(absl::AnyInvocable<void(ServerId)> handler) {
    connection_loss_handlers_.push_back(std::move(handler));
  }

  // Null unless this event loop serves reads. The reader removes itself before its destruction.
  LocalReader* find_local_reader() const { return local_reader_; }
  void set_local_reader(LocalReader* reader) { local_reader_ = reader; }

  Network& get_network() { return network_; }
  // Messages that were malformed or had no handler.
  std::uint64_t get_rejected_message_count() const { return rejected_message_count_; }

 private:
  static constexpr std::size_t kMessageTypeCount = 256;

  template <typename Message>
  static constexpr MessageChannel get_channel() {
    if constexpr (requires { Message::kChannel; }) return get_wire_number(Message::kChannel);
    return get_wire_number(Message::kType);
  }

  void handle_message(ServerId sender, MessageType type, std::string_view payload) override {
    const std::size_t index = get_wire_number(type);
    if (index >= kMessageTypeCount || !decoders_[index] || !decoders_[index](sender, payload)) {
      ++rejected_message_count_;
    }
  }
  void handle_connection_loss(ServerId peer) override {
    for (auto& handler : connection_loss_handlers_) handler(peer);
  }

  Network& network_;
  LocalReader* local_reader_ = nullptr;
  std::array<absl::AnyInvocable<bool(ServerId, std::string_view)>, kMessageTypeCount> decoders_;
  std::vector<absl::AnyInvocable<void(ServerId)>> connection_loss_handlers_;
  std::uint64_t rejected_message_count_ = 0;
};

}  // namespace epochgraph
