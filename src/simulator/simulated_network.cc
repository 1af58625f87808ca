#include "simulator/simulated_network.h"

#include <algorithm>

#include "transport/peer_alias.h"

namespace epochgraph {
namespace {

// An alias encodes the server and the number of its worker.
constexpr std::uint32_t kAliasesPerServer = 256;

}  // namespace

SimulatedNetwork::Endpoint::Endpoint(SimulatedNetwork& network, ServerId id, SimulatedLoop& loop)
    : network_(network),
      id_(id),
      loop_(loop),
      worker_number_(static_cast<std::uint32_t>(network.endpoints_[id].size())) {
  network_.endpoints_[id_].push_back(this);
}

SimulatedNetwork::Endpoint::~Endpoint() {
  std::erase(network_.endpoints_[id_], this);
  network_.uplinks_[id_].flows.clear();
}

void SimulatedNetwork::Endpoint::send_message(ServerId peer, MessageType type,
                                              MessageChannel channel,
                                              absl::FunctionRef<void(ByteWriter&)> write_payload) {
  Message message{type, {}, worker_number_};
  if (is_alias(peer)) {
    message.requester_worker_number = peer.value % kAliasesPerServer;
    peer = ServerId((peer.value - kFirstAliasId.value) / kAliasesPerServer);
  }
  ByteWriter writer(message.payload);
  write_payload(writer);
  if (loop_.is_stopped()) return;
  if (network_.message_filter && !network_.message_filter(id_, peer, type, message.payload)) return;
  Uplink& uplink = network_.uplinks_[id_];
  if (peer == id_ || (uplink.bytes_per_second == 0 && uplink.flows.empty())) {
    return network_.transmit_message({id_, peer}, std::move(message));
  }
  auto flow = std::ranges::find_if(uplink.flows, [&](const Flow& other) {
    return other.receiver == peer && other.channel == channel;
  });
  if (flow == uplink.flows.end()) flow = uplink.flows.insert(flow, Flow{peer, channel});
  flow->queued_bytes += message.payload.size();
  flow->messages.push_back(std::move(message));
  if (!uplink.is_sending) network_.schedule_fragment(id_);
}

std::size_t SimulatedNetwork::Endpoint::get_queued_bytes(ServerId peer) const {
  std::size_t byte_count = network_.links_[{id_, peer}].held_bytes;
  for (const Flow& flow : network_.uplinks_[id_].flows) {
    if (flow.receiver == peer) byte_count += flow.queued_bytes;
  }
  return byte_count;
}

bool SimulatedNetwork::Endpoint::is_receiving(ServerId peer, MessageChannel channel,
                                              MonotonicTime since) const {
  const Duration min_send_time =
      network_.scheduler_.get_elapsed_time() - (loop_.get_time() - since);
  return !network_.links_[{peer, id_}].is_blocked &&
         std::ranges::any_of(network_.uplinks_[peer].flows, [&](const Flow& flow) {
           return flow.receiver == id_ && flow.channel == channel && flow.sent_bytes > 0 &&
                  flow.send_time >= min_send_time;
         });
}

void SimulatedNetwork::schedule_fragment(ServerId sender) {
  // Smaller than in production, as are the simulated messages and bandwidths.
  constexpr std::size_t kMinFragmentBytes = 512;
  Uplink& uplink = uplinks_[sender];
  uplink.is_sending = !uplink.flows.empty();
  if (!uplink.is_sending) return;
  std::size_t byte_count = uplink.flows.front().queued_bytes;
  Duration duration{};
  if (uplink.bytes_per_second > 0) {
    byte_count = std::min(byte_count, std::max(kMinFragmentBytes, uplink.bytes_per_second / 1000));
    duration = Duration(1s) * byte_count / uplink.bytes_per_second;
  }
  scheduler_.schedule_task(duration, [this, sender, byte_count] {
    send_fragment(sender, byte_count);
    schedule_fragment(sender);
  });
}

void SimulatedNetwork::send_fragment(ServerId sender, std::size_t byte_count) {
  std::deque<Flow>& flows = uplinks_[sender].flows;
  if (flows.empty()) return;
  Flow flow = std::move(flows.front());
  flows.pop_front();
  byte_count = std::min(byte_count, flow.queued_bytes);
  flow.queued_bytes -= byte_count;
  flow.sent_bytes += byte_count;
  flow.send_time = scheduler_.get_elapsed_time();
  while (!flow.messages.empty() && flow.messages.front().payload.size() <= flow.sent_bytes) {
    flow.sent_bytes -= flow.messages.front().payload.size();
    transmit_message({sender, flow.receiver}, std::move(flow.messages.front()));
    flow.messages.pop_front();
  }
  if (!flow.messages.empty()) flows.push_back(std::move(flow));
}

void SimulatedNetwork::block_link(ServerId sender, ServerId receiver) {
  if (sender != receiver) links_[{sender, receiver}].is_blocked = true;
}

void SimulatedNetwork::unblock_links() {
  for (auto& [route, link] : links_) {
    link.is_blocked = false;
    link.held_bytes = 0;
    std::vector<Message> messages = std::exchange(link.held_messages, {});
    if (messages.empty()) continue;
    if (random_.draw_bool()) {
      for (Message& message : messages) transmit_message(route, std::move(message));
    } else {
      report_connection_loss(route.first, route.second);
      report_connection_loss(route.second, route.first);
    }
  }
}

void SimulatedNetwork::discard_held_messages(ServerId receiver) {
  for (auto& [route, link] : links_) {
    if (route.second != receiver) continue;
    link.held_messages.clear();
    link.held_bytes = 0;
  }
}

void SimulatedNetwork::reset_connections(ServerId id) {
  for (const auto& [route, link] : links_) {
    if (route.first == id && !link.is_blocked) report_connection_loss(route.second, id);
  }
}

void SimulatedNetwork::transmit_message(Route route, Message message) {
  Link& link = links_[route];
  if (link.is_blocked) {
    link.held_bytes += message.payload.size();
    link.held_messages.push_back(std::move(message));
    return;
  }
  const bool is_remote = route.first != route.second;
  if (is_remote && random_.draw_bool(conditions.loss_probability)) {
    if (random_.draw_bool()) {
      report_connection_loss(route.first, route.second);
      report_connection_loss(route.second, route.first);
    }
    return;
  }
  const Duration now = scheduler_.get_elapsed_time();
  const Duration link_delay = get_link_delay ? get_link_delay(route.first, route.second) : 0ns;
  link.last_delivery_time = std::max(
      link.last_delivery_time,
      now + link_delay + random_.draw_duration(conditions.min_latency, conditions.max_latency));
  Duration delay = link.last_delivery_time - now;
  if (is_remote && random_.draw_bool(conditions.reorder_probability)) {
    delay += random_.draw_duration(0ns, conditions.max_reorder_delay);
  }
  scheduler_.schedule_task(delay, [this, route, message = std::move(message)]() mutable {
    deliver_message(route, std::move(message));
  });
}

void SimulatedNetwork::deliver_message(Route route, Message message) {
  const std::vector<Endpoint*>& endpoints = endpoints_[route.second];
  std::size_t index = message.requester_worker_number;
  if (index >= endpoints.size()) return report_connection_loss(route.first, route.second);
  ServerId sender = route.first;
  if (route.first == route.second) {
    index = std::min<std::size_t>(message.sender_worker_number, endpoints.size() - 1);
  } else if (index == 0 && message.sender_worker_number != 0) {
    if (endpoints.size() > 1)
      index = 1 + (sender.value + message.sender_worker_number) % (endpoints.size() - 1);
    sender = kFirstAliasId + sender.value * kAliasesPerServer + message.sender_worker_number;
  }
  Endpoint* endpoint = endpoints[index];
  endpoint->loop_.run_io_handler([endpoint, sender, message = std::move(message)] {
    endpoint->handler_->handle_message(sender, message.type, message.payload);
  });
}

void SimulatedNetwork::report_connection_loss(ServerId observer, ServerId peer) {
  scheduler_.schedule_task(conditions.max_latency + 1ms, [this, observer, peer] {
    for (Endpoint* endpoint : endpoints_[observer]) {
      endpoint->loop_.run_io_handler(
          [endpoint, peer] { endpoint->handler_->handle_connection_loss(peer); });
    }
  });
}

}  // namespace epochgraph
