#include "api/bolt/bolt_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/epoll_event_loop.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxBufferedBytes = 128 << 10;  // Of the input, and of the output.
// All connections together buffer at most this many times bolt_max_open_result_bytes.
constexpr std::int64_t kMaxFullTransactionCount = 2;
constexpr std::size_t kMaxUnchargedInputBytes = 32 << 10;
// The input of all connections always has room for this many messages of bolt_max_message_bytes.
constexpr std::int64_t kMinFullMessageCount = 4;
constexpr Duration kActivityWindow = 1s;

}  // namespace

class BoltServer::Connection final : private StreamHandler, private bolt::Transport {
 public:
  Connection(BoltServer& server, std::uint64_t id, std::unique_ptr<Stream> stream)
      : server_(server),
        id_(id),
        stream_(std::move(stream)),
        session_(std::make_shared<bolt::Session>(server.services_, static_cast<Transport&>(*this))),
        activity_time_(server.loop_.get_iteration_time()) {
    stream_->set_handler(*this);
    stream_->set_read_size_limited(true);
    stream_->limit_retained_buffers();
    server_.connection_count_.add_amount(1);
  }
  ~Connection() override {
    charge_bytes(*server_.buffer_ledger_, server_.buffer_reservation_, charged_bytes_, 0);
    charge_bytes(*server_.input_ledger_, server_.input_reservation_, charged_input_bytes_, 0);
    server_.connection_count_.add_amount(-1);
  }

  std::int64_t get_charged_bytes(bool is_input) const {
    return is_input ? charged_input_bytes_ : charged_bytes_;
  }
  void release_consumed_input() { stream_->release_consumed_input(); }

  void send_keep_alive() {
    if (!is_closing_ && session_->needs_keep_alive() && !has_unsent_output())
      bolt::append_chunked("", get_output());
  }

  bool is_idle(MonotonicTime now) const {
    const Duration timeout = session_->is_authenticated()
                                 ? server_.services_.settings.bolt_idle_timeout_ms * 1ms
                                 : kBoltAuthenticationTimeout;
    return !session_->is_waiting() && now - activity_time_ > timeout;
  }

  bool is_busy() const {
    return !is_closing_ && (session_->is_waiting() || session_->has_transaction());
  }
  bool has_unsent_output() const { return stream_->get_queued_bytes() > 0; }
  bool has_undelivered_output() const { return stream_->count_undelivered_bytes() > 0; }

  void begin_drain() {
    is_draining_ = true;
    close_if_finished();
  }

  bool is_active() const {
    return session_->is_authenticated() && !is_draining_ && !is_closing_ &&
           server_.loop_.get_iteration_time() - activity_time_ < kActivityWindow;
  }
  void begin_transfer(const BoltTransferHandler& handler) {
    transfer_handler_ = handler;
    session_->request_transfer();
    schedule_transfer();
  }
  // Returns false if the connection stays, because it is closing.
  bool try_finish_transfer() {
    if (is_closing_) return false;
    stream_->detach_from_loop();
    transfer_handler_({std::move(stream_), session_->export_state()});
    return true;
  }
  void continue_session(bolt::SessionState state) {
    session_->import_state(std::move(state));
    resume_input();
  }

 private:
  // Deferred, because a method of the stream may be on the call stack. The session consumes no
  // input until then.
  void schedule_transfer() {
    if (!transfer_handler_ || !session_->is_transferable()) return;
    server_.loop_.defer_task([&server = server_, id = id_] { server.finish_transfer(id); });
  }

  void close_if_finished() {
    if (!session_->is_closed() && (!is_draining_ || is_busy())) return;
    is_closing_ = true;
    stream_->close_after_flush();
  }

  void handle_input() override { resume_input(); }
  void handle_output_drained() override { resume_input(); }
  void handle_close(std::string_view) override { server_.connections_.erase(std::uint64_t{id_}); }
  std::string& get_output() override { return stream_->get_output(); }
  bool is_output_full() const override { return stream_->get_queued_bytes() >= kMaxBufferedBytes; }

  void resume_input() override {
    if (is_closing_) return;
    if (session_->is_authenticated()) activity_time_ = server_.loop_.get_iteration_time();
    stream_->consume_input(session_->consume_input(stream_->get_input()));
    stream_->set_read_size_limited(!session_->is_authenticated());
    if (session_->is_authenticated()) stream_->forbid_eviction();
    // Reading goes on during a query, so that a disconnection cancels it.
    stream_->set_reading_paused(
        !session_->is_closed() &&
        (is_output_full() || stream_->get_input().size() > kMaxBufferedBytes));
    close_if_finished();
    update_charged_bytes();
    schedule_transfer();
  }

  void update_charged_bytes() {
    const std::size_t byte_count = session_->get_buffered_bytes() + stream_->get_queued_bytes();
    charge_bytes(*server_.buffer_ledger_, server_.buffer_reservation_, charged_bytes_,
                 byte_count > 2 * kMaxBufferedBytes ? byte_count : 0);
    const std::size_t input_bytes =
        session_->get_incoming_bytes() + stream_->get_held_input_bytes();
    charge_bytes(*server_.input_ledger_, server_.input_reservation_, charged_input_bytes_,
                 input_bytes > kMaxUnchargedInputBytes ? input_bytes : 0);
  }

  // `charged_bytes` is this connection's amount in `ledger` and in `reservation`.
  void charge_bytes(BufferLedger& ledger, MemoryReservation& reservation,
                    std::int64_t& charged_bytes, std::size_t byte_count) {
    const std::int64_t previous_bytes =
        std::exchange(charged_bytes, static_cast<std::int64_t>(byte_count));
    if (charged_bytes == 0 && previous_bytes == 0) return;
    ledger.set_usage({&server_, id_}, charged_bytes, activity_time_);
    reservation.set_held_bytes(reservation.get_held_bytes() + charged_bytes - previous_bytes);
    if (charged_bytes <= previous_bytes) return;
    // Deferred, because a connection on the call stack must not be destroyed.
    server_.loop_.cancel_timer(server_.limit_timer_);
    server_.limit_timer_ =
        server_.loop_.start_timer(0ms, [&server = server_] { server.enforce_buffer_limit(); });
  }

  BoltServer& server_;
  const std::uint64_t id_;
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<bolt::Session> session_;
  MonotonicTime activity_time_;
  std::int64_t charged_bytes_ = 0;  // Buffered for the client; 0 if that is a small amount.
  std::int64_t charged_input_bytes_ = 0;
  BoltTransferHandler transfer_handler_;  // Set while a transfer is requested.
  bool is_draining_ = false;
  bool is_closing_ = false;
};

BoltServer::BoltServer(EpollEventLoop& loop, const bolt::Services& services, MemoryBudget& memory)
    : loop_(loop),
      services_(services),
      buffer_reservation_(memory, MemoryConsumer::kBoltResults),
      input_reservation_(memory, MemoryConsumer::kBoltRequests) {
  check_connections();
}

BoltServer::~BoltServer() {
  loop_.cancel_timer(check_timer_);
  loop_.cancel_timer(limit_timer_);
}

void BoltServer::share_limits_with(const BoltServer& other) {
  connection_count_.share_total_with(other.connection_count_);
  buffer_ledger_ = other.buffer_ledger_;
  input_ledger_ = other.input_ledger_;
  unauthenticated_sockets_ = other.unauthenticated_sockets_;
}

void BoltServer::accept_connection(std::unique_ptr<Stream> stream) {
  if (connection_count_.get_total() >= services_.settings.bolt_max_connections &&
      !unauthenticated_sockets_->evict_oldest_socket()) {
    return;
  }
  stream->allow_eviction(unauthenticated_sockets_);
  add_connection(std::move(stream));
}

BoltServer::Connection& BoltServer::add_connection(std::unique_ptr<Stream> stream) {
  const std::uint64_t id = next_connection_id_++;
  return *(connections_[id] = std::make_unique<Connection>(*this, id, std::move(stream)));
}

std::size_t BoltServer::count_active_connections() const {
  return std::ranges::count_if(connections_,
                               [](const auto& entry) { return entry.second->is_active(); });
}

void BoltServer::transfer_connections(std::size_t count, const BoltTransferHandler& handler) {
  for (auto entry = connections_.begin(); entry != connections_.end() && count > 0; ++entry) {
    if (!entry->second->is_active()) continue;
    entry->second->begin_transfer(handler);
    --count;
  }
}

void BoltServer::finish_transfer(std::uint64_t id) {
  const auto entry = connections_.find(id);
  if (entry != connections_.end() && entry->second->try_finish_transfer())
    connections_.erase(entry);
}

void BoltServer::adopt_connection(DetachedBoltConnection connection) {
  ++adopted_connection_count_;
  connection.stream->attach_to_loop(loop_);
  add_connection(std::move(connection.stream))
      .continue_session(std::move(connection.session_state));
}

void BoltServer::close_connections() {
  for (const auto& [key, connection] : connections_) connection->begin_drain();
}

bool BoltServer::has_unfinished_requests() const {
  return std::ranges::any_of(connections_, [](const auto& entry) {
    return entry.second->is_busy() || entry.second->has_undelivered_output();
  });
}

void BoltServer::collect_metrics(MetricSamples& samples) const {
  samples.push_back({"bolt_connections", "Open Bolt connections.", MetricType::kGauge,
                     static_cast<double>(connections_.size())});
  samples.push_back({"bolt_moved_connections_total", "Bolt connections that changed their worker.",
                     MetricType::kCounter, static_cast<double>(adopted_connection_count_)});
}

void BoltServer::check_connections() {
  std::erase_if(connections_,
                [now = loop_.get_time()](const auto& entry) { return entry.second->is_idle(now); });
  for (const auto& [key, connection] : connections_) {
    connection->send_keep_alive();
    connection->release_consumed_input();
  }
  check_timer_ = loop_.start_timer(bolt::kKeepAliveInterval, [this] { check_connections(); });
}

std::int64_t BoltServer::compute_input_limit() const {
  const std::int64_t message_bytes =
      std::min(services_.settings.bolt_max_message_bytes, INT64_MAX / kMinFullMessageCount);
  return std::max(static_cast<std::int64_t>(input_reservation_.get_queue_limit()),
                  kMinFullMessageCount * message_bytes);
}

void BoltServer::enforce_buffer_limit() {
  for (const bool is_input : {false, true}) {
    BufferLedger& ledger = is_input ? *input_ledger_ : *buffer_ledger_;
    const std::int64_t max_bytes =
        is_input ? compute_input_limit()
                 : kMaxFullTransactionCount * services_.settings.bolt_max_open_result_bytes;
    while (const auto key = ledger.take_excess_connection(max_bytes, loop_.get_time())) {
      if (key->first == this) {
        close_excess_connection(key->second, is_input);
      } else {
        key->first->loop_.post_task(
            [key = *key, is_input] { key.first->close_excess_connection(key.second, is_input); });
      }
    }
  }
}

void BoltServer::close_excess_connection(std::uint64_t id, bool is_input) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end() || entry->second->get_charged_bytes(is_input) == 0) return;
  spdlog::warn(
      "closing a Bolt connection that buffers {} bytes: {}",
      entry->second->get_charged_bytes(is_input),
      is_input ? fmt::format("the input of all connections exceeds {} bytes, their share of the "
                             "available memory",
                             compute_input_limit())
               : fmt::format("all connections exceed {} times bolt_max_open_result_bytes",
                             kMaxFullTransactionCount));
  connections_.erase(entry);
}

}  // namespace epochgraph
