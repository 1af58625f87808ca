// How a gateway reaches the sequencer leader through a follower, the relay. From cluster version 4
// on.
//
// The gateway sends RelayedRequest to the relay, which forwards it unchanged. The leader answers
// with RelayedReply, whose `reply` the relay sends to the gateway as a plain message. The relay
// keeps no state, so the gateway repeats lost requests as it does on the direct link.
#pragma once

#include <cstdlib>
#include <optional>

#include "rpc/gateway_messages.h"
#include "rpc/messenger.h"

namespace epochgraph {

consteval MessageType get_relayed_type(MessageType type) {
  if (type == SubmitBatch::kType) return MessageType::kRelayedSubmitBatch;
  if (type == SubmitCommand::kType) return MessageType::kRelayedSubmitCommand;
  if (type == SubmitReply::kType) return MessageType::kRelayedSubmitReply;
  if (type == FreshnessProbe::kType) return MessageType::kRelayedFreshnessProbe;
  if (type == FreshnessReply::kType) return MessageType::kRelayedFreshnessReply;
  std::abort();  // Fails the compilation.
}

// `Request` is SubmitBatch, SubmitCommand or FreshnessProbe.
template <typename Request>
struct RelayedRequest {
  static constexpr MessageType kType = get_relayed_type(Request::kType);
  ServerId gateway;
  // A member in another term answers as a non-leader does, so a copy that a relay has delayed never
  // reaches a later leader.
  std::uint64_t term = 0;
  Request request;  // Last, because it may end with a TrailingField.
};

// `Reply` is SubmitReply or FreshnessReply.
template <typename Reply>
struct RelayedReply {
  static constexpr MessageType kType = get_relayed_type(Reply::kType);
  ServerId gateway;
  Reply reply;  // Last, because it may end with a TrailingField.
};

// The route by which a request arrived, which its reply takes too.
struct GatewayRoute {
  ServerId gateway;
  std::optional<ServerId> relay;
  auto operator<=>(const GatewayRoute&) const = default;
};

template <typename Reply>
void send_to_gateway(Messenger& messenger, const GatewayRoute& route, Reply reply) {
  if (!route.relay) return messenger.send_message(route.gateway, reply);
  messenger.send_message(*route.relay, RelayedReply<Reply>{route.gateway, std::move(reply)});
}

}  // namespace epochgraph
