#include "transport/tcp_network.h"

#include <spdlog/spdlog.h>

#include <new>

#include "base/codec.h"
#include "io/descriptor_limit.h"
#include "io/socket_address.h"
#include "io/tcp_probe.h"
#include "transport/message_frame.h"
#include "transport/packet_loss_meter.h"
#include "transport/peer_alias.h"

namespace epochgraph {
namespace {

constexpr Duration kMinConnectBackoff = 5ms;
constexpr Duration kMaxConnectBackoff = 200ms;
// After this, a connection attempt uses the last address to which the name resolved.
constexpr Duration kResolutionTimeout = 100ms;
constexpr Duration kCheckInterval = 200ms;
constexpr Duration kHandshakeTimeout = 10s;
// An inbound connection that follows our outbound one this closely was opened concurrently. A later
// one means that the peer has abandoned ours.
constexpr Duration kConcurrentConnectWindow = 1s;
constexpr Duration kLogInterval = 10s;
// The most that a message waits for, both in its stream and in the kernel, before its channel's
// turn.
constexpr int kMaxUnfragmentedBytes = 256 << 10;

}  // namespace

void NetworkSettings::visit_settings(SettingVisitor& visitor) {
  visitor.visit(
      "peer_connect_timeout_ms", peer_connect_timeout_ms,
      "A TCP connection attempt to another node is restarted after this time. It must "
      "exceed the round-trip time, and bounds the delay after a network partition heals.");
  visitor.visit("batched_write_spacing_us", batched_write_spacing_us,
                "A gateway makes one write of sub-requests per this time on average, and batches "
                "them above that rate. 0 never delays them.");
  visitor.visit("max_batch_delay_us", max_batch_delay_us,
                "Longest wait of a sub-request for its batch. On a slow network the limit is half "
                "the round-trip time, up to four times this value.");
  visitor.visit("batch_utilization_percent", batch_utilization_percent,
                "On a fast network, sub-requests wait only while the gateway's event loop is "
                "busier than this.");
  visitor.visit("peer_queue_limit_bytes", peer_queue_limit_bytes,
                "Unsent bytes to one node above which its connection is dropped.");
}

struct TcpNetwork::Connection final : StreamHandler {
  Connection(TcpNetwork& owner, std::unique_ptr<Stream> new_stream)
      : network(owner), stream(std::move(new_stream)), state_time(owner.loop_.get_time()) {
    stream->set_handler(*this);
    stream->limit_kernel_queue(kMaxUnfragmentedBytes);
  }

  void handle_input() override { network.read_frames(*this); }
  void produce_output(std::string& output) override { fragment_writer.write_fragment(output); }
  void handle_close(std::string_view reason) override {
    network.fail_connection(*this, refusal.empty() ? std::string(reason) : std::string(refusal));
  }

  void send_handshake_output() {
    for (const std::string& message : handshake->take_output()) {
      append_frame(stream->get_output(), MessageType::kHandshake,
                   [&](ByteWriter& writer) { writer.write_raw(message); });
    }
  }

  void refuse_peer(const Error& error) {
    refusal = fmt::format("{} (address {})", error.message, stream->get_peer_address());
    stream->close_after_flush();
  }

  // Returns the cause if the connection must be dropped.
  std::optional<std::string_view> find_fault(MonotonicTime now) {
    if (handshake && now - state_time > kHandshakeTimeout) return "the handshake timed out";
    // Received bytes show that the path works, which saves the system calls of a probe.
    if (std::exchange(has_received, false) || !needs_check()) return std::nullopt;
    const TcpPathState state = probe_tcp_path(stream->get_descriptor());
    if (state == TcpPathState::kUnreachable) return "the peer does not acknowledge TCP segments";
    if (state == TcpPathState::kConnecting &&
        now - state_time >= network.settings_.peer_connect_timeout_ms * 1ms) {
      return "the connection attempt timed out";
    }
    if (state == TcpPathState::kAcknowledged && get_queued_bytes() == 0) has_sent = false;
    return std::nullopt;
  }

  std::size_t get_queued_bytes() const {
    return stream->get_queued_bytes() + fragment_writer.get_queued_bytes();
  }
  bool needs_check() const { return has_sent || handshake.has_value(); }

  TcpNetwork& network;
  std::unique_ptr<Stream> stream;
  Peer* peer = nullptr;                    // Null during the handshake of an inbound connection.
  std::optional<PeerHandshake> handshake;  // Empty once the connection is established.
  MonotonicTime state_time;                // When it was opened, then when it was established.
  FragmentWriter fragment_writer;
  FragmentReader fragment_reader;
  PacketLossMeter loss_meter;
  std::string refusal;
  ClaimState claims;
  bool has_sent = false;      // Since the kernel last reported everything as acknowledged.
  bool has_received = false;  // Since the last check.
};

TcpNetwork::TcpNetwork(EpollEventLoop& loop, ServerIdentity identity,
                       const NetworkSettings& settings, TlsContextPtr tls)
    : loop_(loop),
      identity_(std::move(identity)),
      settings_(settings),
      tls_(std::move(tls)),
      connection_router_([this](RemoteWorker) -> TcpNetwork& { return *this; }),
      pacer_(settings.batched_write_spacing_us * 1us, settings.max_batch_delay_us * 1us,
             settings.batch_utilization_percent) {}

TcpNetwork::~TcpNetwork() = default;

Status TcpNetwork::listen_on(const std::string& address) {
  auto listener = Listener::listen_on(loop_, address, [this](FileDescriptor socket) {
    accept_connection(Stream::adopt_socket(loop_, std::move(socket), tls_.get()));
  });
  RETURN_IF_ERROR(listener);
  listener_ = *std::move(listener);
  return {};
}

void TcpNetwork::set_configured_address(ServerId peer, const std::string& address) {
  set_peer_address(peer, address);
  get_peer(peer).is_address_configured = true;
}

void TcpNetwork::set_address_listener(
    absl::AnyInvocable<void(ServerId, const std::string&)> listener) {
  address_listener_ = std::move(listener);
  for (const auto& [id, peer] : peers_) {
    if (!peer.is_address_configured && !peer.address.empty()) address_listener_(id, peer.address);
  }
}

void TcpNetwork::set_peer_address(ServerId peer_id, const std::string& address) {
  Peer& peer = get_peer(peer_id);
  if (peer.is_address_configured || peer.address == address) return;
  peer.address = address;
  peer.resolved_address.reset();
  loop_.cancel_timer(peer.resolution_timer);
  if (address_listener_) address_listener_(peer_id, address);
  if (peer.outbound == nullptr) return;
  loop_.defer_task([this, &peer] {
    if (peer.outbound != nullptr) fail_connection(*peer.outbound, "its address changed");
  });
}

void TcpNetwork::send_message(ServerId peer_id, MessageType type, MessageChannel channel,
                              absl::FunctionRef<void(ByteWriter&)> write_payload) {
  Peer& peer = get_peer(peer_id);
  if (peer.successor) return pass_to_successor(peer, type, channel, write_payload);
  if (peer.is_overflowing || (is_alias(peer_id) && peer.sender == nullptr)) return;
  ++sent_message_count_;
  Connection* const sender = peer.sender;
  if (sender != nullptr) send_log_claim(*sender);
  const bool is_own = peer_id == identity_.server_id;
  std::string pending_frame;
  std::string& unconnected_output = is_own ? own_frames_ : pending_frame;
  std::string& output =
      sender != nullptr ? sender->stream->get_delayed_output() : unconnected_output;
  const std::size_t frame_offset = output.size();
  try {
    if (!append_frame(output, type, write_payload)) return drop_queued_messages(peer, type);
  } catch (const std::bad_alloc&) {
    output.resize(frame_offset);
    return drop_queued_messages(peer, type);
  }
  if (is_own) {
    if (frame_offset == 0) loop_.defer_task([this] { deliver_own_messages(); });
  } else if (sender == nullptr) {
    peer.pending_frames.take_frame(channel, output, frame_offset);
    schedule_connect(peer);
  } else {
    if (sender->stream->get_queued_bytes() > kMaxUnfragmentedBytes ||
        sender->fragment_writer.has_backlog(channel)) {
      sender->fragment_writer.take_frame(channel, output, frame_offset);
    }
    schedule_write(peer, type);
  }
  if (std::cmp_greater(count_queued_bytes(peer), settings_.peer_queue_limit_bytes)) {
    drop_queued_messages(peer, type);
  }
}

void TcpNetwork::schedule_write(Peer& peer, MessageType type) {
  if (type != batched_type_) {
    peer.sender->stream->get_output();
  } else if (!peer.has_batch) {
    add_to_batch(peer);
  }
  peer.sender->has_sent = true;
  schedule_connection_check();
}

void TcpNetwork::drop_queued_messages(Peer& peer, MessageType type) {
  peer.is_overflowing = true;
  loop_.defer_task([this, &peer, type] {
    peer.is_overflowing = false;
    if (peer.sender != nullptr) remove_connection(*peer.sender);
    peer.pending_frames = {};
    report_loss(peer, fmt::format("a message of type {} exceeds the message size limit, "
                                  "peer_queue_limit_bytes or the available memory",
                                  get_message_name(type)));
  });
}

std::size_t TcpNetwork::get_queued_bytes(ServerId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() ? 0 : count_queued_bytes(entry->second);
}

std::size_t TcpNetwork::count_queued_bytes(const Peer& peer) const {
  if (peer.id == identity_.server_id) return own_frames_.size();
  return peer.sender != nullptr ? peer.sender->get_queued_bytes()
                                : peer.pending_frames.get_queued_bytes();
}

bool TcpNetwork::is_receiving(ServerId peer, MessageChannel channel, MonotonicTime since) const {
  const auto entry = peers_.find(peer);
  const auto has_fragment = [&](const Connection* connection) {
    return connection != nullptr && connection->fragment_reader.is_receiving(channel, since);
  };
  return entry != peers_.end() &&
         (has_fragment(entry->second.inbound) || has_fragment(entry->second.outbound));
}

PacketLoss TcpNetwork::sample_packet_loss() {
  // Each connection costs a system call, and this many hosts are representative.
  constexpr int kMaxActiveCount = 32;
  HostLossTally tally;
  HostLossTally outbound_tally;
  for (const auto& [connection, owner] : connections_) {
    const Stream& stream = *connection->stream;
    if (const auto is_lossy =
            connection->loss_meter.record_sample(count_tcp_segments(stream.get_descriptor()))) {
      tally.add_connection(stream.get_peer_address(), *is_lossy);
      if (connection->loss_meter.has_sent_enough())
        outbound_tally.add_connection(stream.get_peer_address(), *is_lossy);
    }
    if (tally.get_loss().active_host_count == kMaxActiveCount) break;
  }
  return select_worse_loss(tally.get_loss(), outbound_tally.get_loss());
}

TcpNetwork::Peer& TcpNetwork::get_peer(ServerId id) {
  Peer& peer = peers_[id];
  peer.id = id;
  return peer;
}

void TcpNetwork::add_to_batch(Peer& peer) {
  peer.has_batch = true;
  batching_peers_.push_back(&peer);
  if (batching_peers_.size() > 1) return;
  const Duration delay = pacer_.get_release_time() - loop_.get_time();
  if (delay > Duration()) {
    loop_.start_timer(delay, [this] { loop_.defer_task([this] { release_batches(); }); });
  } else {
    loop_.defer_task([this] { release_batches(); });
  }
}

void TcpNetwork::release_batches() {
  for (Peer* peer : batching_peers_) {
    peer->has_batch = false;
    if (peer->sender != nullptr) peer->sender->stream->get_output();
  }
  const MonotonicTime now = loop_.get_time();
  pacer_.record_idle_time(now, loop_.get_idle_time());
  pacer_.record_writes(now, batching_peers_.size());
  batching_peers_.clear();
}

void TcpNetwork::deliver_own_messages() {
  const std::string frames = std::exchange(own_frames_, {});
  for (std::string_view input = frames; !input.empty();) {
    const MessageFrame frame = **parse_frame(input, kMaxMessageBytes);
    input.remove_prefix(frame.get_size());
    deliver_frame(identity_.server_id, frame);
  }
}

void TcpNetwork::deliver_frame(ServerId sender, const MessageFrame& frame) {
  ++received_message_count_;
  if (frame.type == batched_type_) ++received_batched_count_;
  received_byte_count_ += frame.get_size();
  if (handler_ == nullptr || loop_.has_failed()) return;
  handler_->handle_message(sender, frame.type, frame.payload);
}

void TcpNetwork::schedule_connect(Peer& peer) {
  if (peer.outbound != nullptr || peer.is_connect_scheduled) return;
  peer.is_connect_scheduled = true;
  loop_.start_timer(peer.next_connect_time - loop_.get_time(),
                    [this, &peer] { resolve_peer(peer); });
}

void TcpNetwork::resolve_peer(Peer& peer) {
  const Result<HostAndPort> parsed = parse_address(peer.address);
  if (!parsed || is_numeric_host(parsed->host)) {
    return connect_peer(peer, resolve_address(peer.address));
  }
  // Names are resolved on each attempt, because a replacement host may have a new IP address.
  if (!peer.is_resolving) start_resolution(peer);
  peer.is_awaiting_resolution = true;
  if (!peer.resolved_address) return;
  peer.resolution_timer =
      loop_.start_timer(kResolutionTimeout, [this, &peer, address = *peer.resolved_address] {
        peer.is_awaiting_resolution = false;
        connect_peer(peer, address);
      });
}

void TcpNetwork::start_resolution(Peer& peer) {
  peer.is_resolving = true;
  resolver_pool_.submit_task([this, &peer, name = peer.address] {
    loop_.post_task([this, &peer, name, address = resolve_address(name)] {
      peer.is_resolving = false;
      const bool is_current = name == peer.address;
      if (is_current && address) peer.resolved_address = *address;
      if (!std::exchange(peer.is_awaiting_resolution, false)) return;
      loop_.cancel_timer(peer.resolution_timer);
      is_current ? connect_peer(peer, address) : resolve_peer(peer);
    });
  });
}

void TcpNetwork::connect_peer(Peer& peer, const Result<SocketAddress>& address) {
  peer.is_connect_scheduled = false;
  if (peer.sender != nullptr) return;
  peer.connect_backoff =
      std::clamp(2 * peer.connect_backoff, kMinConnectBackoff, kMaxConnectBackoff);
  peer.next_connect_time = loop_.get_time() + peer.connect_backoff;
  if (!address) return report_loss(peer, address.get_error().message);
  auto stream = Stream::connect_to(loop_, *address, tls_.get(), "");
  if (!stream) return report_loss(peer, stream.get_error().message);
  peer.outbound = &start_handshake(*std::move(stream), &peer);
}

TcpNetwork::Connection& TcpNetwork::start_handshake(std::unique_ptr<Stream> stream, Peer* peer) {
  Connection& connection = add_connection(std::move(stream));
  connection.peer = peer;
  connection.handshake.emplace(identity_, peer != nullptr ? std::optional(peer->id) : std::nullopt);
  connection.send_handshake_output();
  return connection;
}

TcpNetwork::Connection& TcpNetwork::add_connection(std::unique_ptr<Stream> stream) {
  auto connection = std::make_unique<Connection>(*this, std::move(stream));
  Connection* const key = connection.get();
  connections_[key] = std::move(connection);
  schedule_connection_check();
  return *key;
}

// Connections that never authenticate must not take the descriptors of files and peers. A peer's
// handshake takes a few round trips, so it is complete before it becomes the oldest.
void TcpNetwork::accept_connection(std::unique_ptr<Stream> stream) {
  if (unauthenticated_connections_.size() >= get_max_handshake_count()) {
    fail_connection(*unauthenticated_connections_.front(),
                    "too many connections have not completed their handshake");
  }
  unauthenticated_connections_.push_back(&start_handshake(std::move(stream), nullptr));
}

void TcpNetwork::read_frames(Connection& connection) {
  connection.has_received = true;
  ++read_count_;
  Stream& stream = *connection.stream;
  while (!loop_.has_failed()) {
    const auto parsed = parse_frame(
        stream.get_input(), connection.handshake ? kMaxHandshakeMessageBytes : kMaxMessageBytes);
    if (!parsed) {
      return fail_connection(connection,
                             connection.handshake
                                 ? "the peer is not an epochgraph node, or its TLS setting differs"
                                 : parsed.get_error().message);
    }
    if (!parsed->has_value()) return;
    const MessageFrame& frame = **parsed;
    stream.consume_input(frame.get_size());
    if (connection.handshake) {
      const Status status = connection.handshake->handle_message(frame.payload);
      connection.send_handshake_output();
      if (!status) return connection.refuse_peer(status.get_error());
      if (!connection.handshake->is_complete()) continue;
      connection.claims.server = connection.handshake->get_peer();
      if (binding_ != nullptr)
        connection.claims.initial_commit_count = binding_->get_commit_count();
      const RemoteWorker worker(connection.handshake->get_peer(),
                                connection.handshake->get_peer_worker_number());
      if (connection.peer == nullptr && worker.second != 0)
        return route_worker_connection(connection, worker);
      establish_connection(connection, get_peer(connection.handshake->get_peer()));
      continue;
    }
    if (frame.type == MessageType::kLogClaim) {
      const Result<LogClaim> claim = decode_from_string<LogClaim>(frame.payload);
      if (!claim) return fail_connection(connection, "the peer sent a malformed log id");
      connection.claims.peer_claim = *claim;
      connection.claims.checked_generation = 0;
    }
    const PeerAccess access = check_access(connection);
    if (access == PeerAccess::kRefused) {
      // The peer needs this server's claim to reach the same result.
      send_log_claim(connection);
      return connection.refuse_peer(
          make_error(ErrorCode::kForbidden,
                     "the peer has the data of another log; one of the two nodes is from before "
                     "the cluster was created again"));
    }
    connection.peer->connect_backoff = Duration();
    if (frame.type == MessageType::kLogClaim) continue;
    const auto deliver_allowed_frame = [&](const MessageFrame& complete) {
      if (allows_message(access, complete.type)) deliver_frame(connection.peer->id, complete);
    };
    if (frame.type == MessageType::kFragment) {
      const Status status = connection.fragment_reader.read_fragment(
          frame.payload, loop_.get_iteration_time(), deliver_allowed_frame);
      if (!status) return fail_connection(connection, status.get_error().message);
      continue;
    }
    deliver_allowed_frame(frame);
  }
}

void TcpNetwork::send_log_claim(Connection& connection) {
  if (binding_ == nullptr) return;
  const std::uint64_t generation = binding_->get_generation();
  const bool has_committed = binding_->get_commit_count() > connection.claims.initial_commit_count;
  if (connection.claims.sent_generation == generation &&
      connection.claims.has_claimed_commit == has_committed)
    return;
  connection.claims.sent_generation = generation;
  connection.claims.has_claimed_commit = has_committed;
  LogClaim claim = binding_->get_claim();
  claim.has_committed = has_committed;
  append_frame(connection.stream->get_output(), MessageType::kLogClaim,
               [&](ByteWriter& writer) { encode_value(writer, claim); });
}

PeerAccess TcpNetwork::check_access(Connection& connection) {
  if (binding_ == nullptr) return PeerAccess::kAll;
  if (!connection.claims.peer_claim) return PeerAccess::kNone;
  const std::uint64_t generation = binding_->get_generation();
  if (std::exchange(connection.claims.checked_generation, generation) != generation) {
    connection.claims.access =
        binding_->check_peer(connection.claims.server, *connection.claims.peer_claim);
  }
  return connection.claims.access;
}

void TcpNetwork::set_connection_router(ConnectionRouter router) {
  connection_router_ = std::move(router);
  for (const auto& [worker, alias] : aliases_) {
    Connection* const connection = get_peer(alias).inbound;
    if (connection != nullptr && &connection_router_(worker) != this)
      route_worker_connection(*connection, worker);
  }
}

void TcpNetwork::route_worker_connection(Connection& connection, RemoteWorker worker) {
  TcpNetwork& target = connection_router_(worker);
  if (connection.peer != nullptr) connection.peer->successor.emplace(&target, worker);
  connection.stream->detach_from_loop();
  Task adoption =
      [&target, routed = WorkerConnection{worker, connection.claims, std::move(connection.stream),
                                          std::move(connection.fragment_writer),
                                          std::move(connection.fragment_reader)}]() mutable {
        target.adopt_connection(std::move(routed));
      };
  remove_connection(connection);
  // Deferred, because a method of the stream may be on the call stack.
  loop_.defer_task(
      [&target, task = std::move(adoption)]() mutable { target.loop_.post_task(std::move(task)); });
}

void TcpNetwork::adopt_connection(WorkerConnection connection) {
  const ServerId unused_alias = kFirstAliasId + static_cast<std::uint32_t>(aliases_.size());
  Peer& peer = get_peer(aliases_.try_emplace(connection.worker, unused_alias).first->second);
  connection.stream->attach_to_loop(loop_);
  Connection& adopted = add_connection(std::move(connection.stream));
  adopted.claims = connection.claims;
  adopted.fragment_reader = std::move(connection.fragment_reader);
  peer.pending_frames = std::move(connection.fragment_writer);
  peer.successor.reset();
  establish_connection(adopted, peer);
}

void TcpNetwork::pass_to_successor(const Peer& peer, MessageType type, MessageChannel channel,
                                   absl::FunctionRef<void(ByteWriter&)> write_payload) {
  std::string payload;
  ByteWriter writer(payload);
  write_payload(writer);
  TcpNetwork& target = *peer.successor->first;
  Task delivery = [=, &target, worker = peer.successor->second, payload = std::move(payload)] {
    target.send_message(target.aliases_.at(worker), type, channel,
                        [&](ByteWriter& output) { output.write_raw(payload); });
  };
  // Deferred like the connection, so that it arrives afterwards.
  loop_.defer_task(
      [&target, task = std::move(delivery)]() mutable { target.loop_.post_task(std::move(task)); });
}

void TcpNetwork::establish_connection(Connection& connection, Peer& peer) {
  connection.handshake.reset();
  send_log_claim(connection);
  connection.state_time = loop_.get_time();
  pacer_.record_round_trip(get_min_round_trip_time(connection.stream->get_descriptor()));
  bool has_replaced_connection = false;
  if (connection.peer == nullptr) {
    if (peer.outbound != nullptr && !peer.outbound->handshake &&
        connection.state_time - peer.outbound->state_time > kConcurrentConnectWindow) {
      remove_connection(*peer.outbound);
      has_replaced_connection = true;
    }
    if (peer.inbound != nullptr) {
      remove_connection(*peer.inbound);
      has_replaced_connection = true;
    }
    unauthenticated_connections_.remove(&connection);
    connection.peer = &peer;
    peer.inbound = &connection;
  }
  if (peer.sender == nullptr) {
    peer.sender = &connection;
    connection.has_sent = true;
    connection.fragment_writer = std::exchange(peer.pending_frames, {});
    connection.stream->get_output();
  }
  if (has_replaced_connection) report_loss(peer, "the peer reconnected");
}

void TcpNetwork::remove_connection(Connection& connection) {
  if (Peer* peer = connection.peer) {
    (peer->outbound == &connection ? peer->outbound : peer->inbound) = nullptr;
    if (peer->sender == &connection) {
      const bool is_outbound_usable = peer->outbound != nullptr && !peer->outbound->handshake;
      peer->sender = is_outbound_usable ? peer->outbound : peer->inbound;
    }
  } else {
    unauthenticated_connections_.remove(&connection);
  }
  connections_.erase(&connection);
}

void TcpNetwork::fail_connection(Connection& connection, std::string_view reason) {
  Peer* const peer = connection.peer;
  const bool carried_messages = !connection.handshake;
  // A port probe, such as the launcher's, closes without sending anything.
  const bool is_refusal = peer == nullptr && reason != kPeerCloseReason;
  remove_connection(connection);
  if (is_refusal) {
    ++refused_connection_count_;
    log_failure(next_refusal_log_time_, fmt::format("refused a connection: {}", reason));
  } else if (peer != nullptr && (carried_messages || peer->sender == nullptr)) {
    report_loss(*peer, reason);
  }
}

void TcpNetwork::report_loss(Peer& peer, std::string_view reason) {
  ++connection_loss_count_;
  peer.pending_frames = {};
  if (!is_alias(peer.id)) {
    log_failure(peer.next_log_time,
                fmt::format("no connection to server {} at {}: {}", peer.id, peer.address, reason));
  }
  if (handler_ != nullptr) handler_->handle_connection_loss(peer.id);
}

void TcpNetwork::log_failure(MonotonicTime& next_log_time, const std::string& message) {
  if (loop_.get_iteration_time() < next_log_time) return;
  next_log_time = loop_.get_iteration_time() + kLogInterval;
  spdlog::warn(message);
}

void TcpNetwork::schedule_connection_check() {
  if (is_check_scheduled_) return;
  is_check_scheduled_ = true;
  loop_.start_timer(kCheckInterval, [this] { check_connections(); });
}

void TcpNetwork::check_connections() {
  is_check_scheduled_ = false;
  const MonotonicTime now = loop_.get_time();
  std::vector<std::pair<Connection*, std::string_view>> faults;
  for (const auto& [connection, owner] : connections_) {
    if (const auto fault = connection->find_fault(now)) {
      faults.emplace_back(connection, *fault);
    } else if (connection->needs_check()) {
      schedule_connection_check();
    }
  }
  for (const auto& [connection, reason] : faults) fail_connection(*connection, reason);
}

void TcpNetwork::collect_metrics(MetricSamples& samples) const {
  const auto add_counter = [&](const char* name, const char* help, std::uint64_t value) {
    samples.push_back({name, help, MetricType::kCounter, static_cast<double>(value), {}});
  };
  add_counter("peer_sent_messages_total", "Messages sent to nodes.", sent_message_count_);
  add_counter("peer_received_messages_total", "Messages received from nodes.",
              received_message_count_);
  add_counter("peer_received_bytes_total", "Bytes received from other nodes.",
              received_byte_count_);
  add_counter("peer_reads_total", "Socket reads that returned messages.", read_count_);
  add_counter("peer_connection_losses_total", "Broken connections and failed connection attempts.",
              connection_loss_count_);
  add_counter("peer_refused_connections_total", "Inbound connections that failed the handshake.",
              refused_connection_count_);
  samples.push_back({"peer_connections",
                     "Open connections with other nodes.",
                     MetricType::kGauge,
                     static_cast<double>(connections_.size()),
                     {}});
}

}  // namespace epochgraph
