// The links between simulated servers.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "io/network.h"
#include "simulator/simulated_loop.h"

namespace epochgraph {

struct NetworkConditions {
  Duration min_latency = 50us;
  Duration max_latency = 500us;
  // Per message. Half of the losses also break the connection.
  double loss_probability = 0;
  // Per message. A reordered message takes up to max_reorder_delay longer than its successors.
  double reorder_probability = 0;
  Duration max_reorder_delay = 200ms;
};

class SimulatedNetwork {
 public:
  // The Network of one loop. It is reachable for as long as it exists. The first endpoint of a
  // server is its main loop's, and further ones are its workers'; they are destroyed in reverse.
  class Endpoint final : public Network {
   public:
    Endpoint(SimulatedNetwork& network, ServerId id, SimulatedLoop& loop);
    ~Endpoint() override;

    void set_handler(NetworkHandler* handler) override { handler_ = handler; }
    void set_peer_address(ServerId, const std::string&) override {}
    void send_message(ServerId peer, MessageType type, MessageChannel channel,
                      absl::FunctionRef<void(ByteWriter&)> write_payload) override;
    std::size_t get_queued_bytes(ServerId peer) const override;
    bool is_receiving(ServerId peer, MessageChannel channel, MonotonicTime since) const override;
    PacketLoss sample_packet_loss() override { return network_.reported_packet_loss[id_]; }

   private:
    friend class SimulatedNetwork;
    SimulatedNetwork& network_;
    ServerId id_;
    SimulatedLoop& loop_;
    std::uint32_t worker_number_;
    NetworkHandler* handler_ = nullptr;
  };

  SimulatedNetwork(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  // Limits what `sender` sends to all other servers together. 0 removes the limit.
  void set_bandwidth(ServerId sender, std::uint64_t bytes_per_second) {
    uplinks_[sender].bytes_per_second = bytes_per_second;
  }
  // Holds back what `sender` sends to `receiver`, in that direction only.
  void block_link(ServerId sender, ServerId receiver);
  // Each blocked link either delivers what it held back, or breaks its connection.
  void unblock_links();
  void discard_held_messages(ServerId receiver);
  // Reports a connection loss to each peer of `id`, as the kernel does for a killed process.
  void reset_connections(ServerId id);

  NetworkConditions conditions;
  // If set, its result is added to the latency of each message.
  std::function<Duration(ServerId sender, ServerId receiver)> get_link_delay;
  // What each server measures. It has no effect on messages.
  std::map<ServerId, PacketLoss> reported_packet_loss;
  // If set, sees each sent message, and returns false to drop it.
  std::function<bool(ServerId sender, ServerId receiver, MessageType, std::string_view payload)>
      message_filter;

 private:
  using Route = std::pair<ServerId, ServerId>;  // Sender and receiver.
  struct Message {
    MessageType type;
    std::string payload;
    std::uint32_t sender_worker_number = 0;
    std::uint32_t requester_worker_number = 0;  // Not 0 in a message to an alias.
  };
  struct Link {
    Duration last_delivery_time{};
    bool is_blocked = false;
    std::vector<Message> held_messages;
    std::size_t held_bytes = 0;
  };

  // The messages of one channel to one receiver that wait for bandwidth.
  struct Flow {
    ServerId receiver;
    MessageChannel channel = 0;
    std::deque<Message> messages;
    std::size_t queued_bytes = 0;
    std::size_t sent_bytes = 0;  // Of the first message.
    Duration send_time{};        // Of its latest fragment.
  };
  struct Uplink {
    std::uint64_t bytes_per_second = 0;
    std::deque<Flow> flows;  // In the order of their turns. None is empty.
    bool is_sending = false;
  };

  void schedule_fragment(ServerId sender);
  void send_fragment(ServerId sender, std::size_t byte_count);
  void transmit_message(Route route, Message message);
  void deliver_message(Route route, Message message);
  void report_connection_loss(ServerId observer, ServerId peer);

  Scheduler& scheduler_;
  Random& random_;
  std::map<ServerId, std::vector<Endpoint*>> endpoints_;  // By worker number.
  std::map<Route, Link> links_;
  std::map<ServerId, Uplink> uplinks_;
};

}  // namespace epochgraph
