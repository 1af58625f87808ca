// The production Network: framed messages over one TCP connection per pair of servers. (Two, if
// both connect at the same moment; each side then keeps sending on one of them.)
// Each worker has a TcpNetwork of its own, whose connections carry its requests and their replies.
// Their receiver sees an alias as the sender: see kFirstAliasId.
// Threads: the loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <list>
#include <memory>

#include "base/metrics.h"
#include "base/settings.h"
#include "io/network.h"
#include "io/socket_address.h"
#include "io/stream.h"
#include "io/tls.h"
#include "io/worker_pool.h"
#include "transport/channel_multiplexer.h"
#include "transport/log_binding.h"
#include "transport/peer_handshake.h"
#include "transport/write_pacer.h"

namespace epochgraph {

struct NetworkSettings {
  std::int64_t peer_connect_timeout_ms = 400;
  std::int64_t peer_queue_limit_bytes = std::int64_t{512} << 20;

  std::int64_t batched_write_spacing_us = 50;
  std::int64_t max_batch_delay_us = 1000;
  std::int64_t batch_utilization_percent = 50;

  void visit_settings(SettingVisitor& visitor);
};

// A worker of another server: the server's id and the worker's number.
using RemoteWorker = std::pair<ServerId, std::uint32_t>;

class TcpNetwork final : public Network {
 public:
  // Returns the network of this process that serves a worker's connection.
  using ConnectionRouter = std::function<TcpNetwork&(RemoteWorker)>;

  // `tls` is null for plain text.
  TcpNetwork(EpollEventLoop& loop, ServerIdentity identity, const NetworkSettings& settings,
             TlsContextPtr tls);
  ~TcpNetwork() override;

  Status listen_on(const std::string& address);
  // The bound "host:port".
  std::string get_address() const { return listener_->get_address(); }
  // An address from the configuration file. set_peer_address does not replace it, because the log
  // and stored files have the address with which the peer joined.
  void set_configured_address(ServerId peer, const std::string& address);
  // Calls `listener` with each address that set_peer_address has accepted, or accepts later.
  void set_address_listener(absl::AnyInvocable<void(ServerId, const std::string&)> listener);
  // Keeps this server apart from those of another log. `binding` outlives the network.
  void set_log_binding(LogBinding& binding) { binding_ = &binding; }
  // Under load, messages of `type` wait for the WritePacer, or for another message to their peer.
  void set_batched_type(MessageType type) { batched_type_ = type; }
  std::uint64_t get_received_batched_count() const { return received_batched_count_; }
  // Applies to the open connections of remote workers and to later ones. Nothing is lost when one
  // moves: later messages to its alias follow it. Without a router they stay on this network.
  void set_connection_router(ConnectionRouter router);
  void collect_metrics(MetricSamples& samples) const;

  void set_handler(NetworkHandler* handler) override { handler_ = handler; }
  void set_peer_address(ServerId peer, const std::string& address) override;
  void send_message(ServerId peer, MessageType type, MessageChannel channel,
                    absl::FunctionRef<void(ByteWriter&)> write_payload) override;
  std::size_t get_queued_bytes(ServerId peer) const override;
  bool is_receiving(ServerId peer, MessageChannel channel, MonotonicTime since) const override;
  PacketLoss sample_packet_loss() override;

 private:
  struct Connection;

  // The exchange of log claims on an authenticated connection.
  struct ClaimState {
    ServerId server;  // Never an alias.
    std::optional<LogClaim> peer_claim;
    PeerAccess access = PeerAccess::kNone;
    // The generations of the LogBinding for `access`, and for the last claim that was sent.
    std::uint64_t checked_generation = 0;
    std::uint64_t sent_generation = 0;
    std::uint64_t initial_commit_count = 0;
    bool has_claimed_commit = false;
  };

  // An authenticated inbound connection, on its way between two networks.
  struct WorkerConnection {
    RemoteWorker worker;
    ClaimState claims;
    std::unique_ptr<Stream> stream;  // Detached.
    FragmentWriter fragment_writer;
    FragmentReader fragment_reader;
  };

  struct Peer {
    ServerId id;
    std::string address;
    Connection* outbound = nullptr;  // May still be in its handshake.
    Connection* inbound = nullptr;   // Always established.
    Connection* sender = nullptr;    // The established one of the two that carries our messages.
    FragmentWriter pending_frames;   // Queued while there is no sender.
    // For an alias whose connection has moved to another network.
    std::optional<std::pair<TcpNetwork*, RemoteWorker>> successor;
    std::optional<SocketAddress> resolved_address;  // The last result for the name in `address`.
    bool is_resolving = false;
    bool is_awaiting_resolution = false;  // A connection attempt is.
    TimerId resolution_timer;             // Ends that wait if there is a `resolved_address`.
    bool is_address_configured = false;
    bool is_connect_scheduled = false;
    bool is_overflowing = false;
    bool has_batch = false;  // The peer is in batching_peers_.
    MonotonicTime next_connect_time;
    Duration connect_backoff{};
    MonotonicTime next_log_time;
  };

  Peer& get_peer(ServerId id);
  std::size_t count_queued_bytes(const Peer& peer) const;
  void schedule_write(Peer& peer, MessageType type);
  void drop_queued_messages(Peer& peer, MessageType type);
  void add_to_batch(Peer& peer);
  void release_batches();
  void accept_connection(std::unique_ptr<Stream> stream);
  void deliver_own_messages();
  void deliver_frame(ServerId sender, const MessageFrame& frame);
  void schedule_connect(Peer& peer);
  void resolve_peer(Peer& peer);
  void start_resolution(Peer& peer);
  void connect_peer(Peer& peer, const Result<SocketAddress>& address);
  Connection& add_connection(std::unique_ptr<Stream> stream);
  // `peer` is null for an inbound connection.
  Connection& start_handshake(std::unique_ptr<Stream> stream, Peer* peer);
  void read_frames(Connection& connection);
  void send_log_claim(Connection& connection);
  PeerAccess check_access(Connection& connection);
  void route_worker_connection(Connection& connection, RemoteWorker worker);
  void adopt_connection(WorkerConnection connection);
  void pass_to_successor(const Peer& peer, MessageType type, MessageChannel channel,
                         absl::FunctionRef<void(ByteWriter&)> write_payload);
  void establish_connection(Connection& connection, Peer& peer);
  void remove_connection(Connection& connection);
  void fail_connection(Connection& connection, std::string_view reason);
  void report_loss(Peer& peer, std::string_view reason);
  void log_failure(MonotonicTime& next_log_time, const std::string& message);
  void schedule_connection_check();
  void check_connections();

  EpollEventLoop& loop_;
  const ServerIdentity identity_;
  const NetworkSettings settings_;
  const TlsContextPtr tls_;
  NetworkHandler* handler_ = nullptr;
  LogBinding* binding_ = nullptr;
  std::unique_ptr<Listener> listener_;
  absl::AnyInvocable<void(ServerId, const std::string&)> address_listener_;
  ConnectionRouter connection_router_;
  absl::flat_hash_map<RemoteWorker, ServerId> aliases_;
  absl::node_hash_map<ServerId, Peer> peers_;  // Never erased: tasks refer to the entries.
  absl::flat_hash_map<Connection*, std::unique_ptr<Connection>> connections_;
  std::list<Connection*> unauthenticated_connections_;  // Inbound, the oldest first.
  std::string own_frames_;                              // Sent to this server itself.
  std::optional<MessageType> batched_type_;
  std::uint64_t received_batched_count_ = 0;
  WritePacer pacer_;
  std::vector<Peer*> batching_peers_;  // While it is not empty, release_batches is scheduled.
  bool is_check_scheduled_ = false;
  MonotonicTime next_refusal_log_time_;

  std::uint64_t sent_message_count_ = 0;
  std::uint64_t received_message_count_ = 0;
  std::uint64_t received_byte_count_ = 0;
  std::uint64_t read_count_ = 0;
  std::uint64_t connection_loss_count_ = 0;
  std::uint64_t refused_connection_count_ = 0;

  // getaddrinfo blocks for many seconds while DNS is silent, so no other work shares its threads.
  WorkerPool resolver_pool_{"resolver", 4, WorkerPool::Scheduling::kBatch};
};

}  // namespace epochgraph
