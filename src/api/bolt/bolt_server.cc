#include "api/bolt/bolt_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/epoll_event_loop.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxBufferedBytes = 128 << 10;  // Of the input, and of the output.
// All connections together buffer at most this many times bolt_max_open_result_bytes.
constexpr std::int64_t kMaxFullTransactionCount = 2;

}  // namespace

class BoltServer::Connection final : private StreamHandler, private bolt::Transport {
 public:
  Connection(BoltServer& server, std::unique_ptr<Stream> stream)
      : server_(server),
        stream_(std::move(stream)),
        session_(std::make_shared<bolt::Session>(server.services_, static_cast<Transport&>(*this))),
        activity_time_(server.loop_.get_iteration_time()) {
    stream_->set_handler(*this);
    stream_->set_read_size_limited(true);
    server_.connection_count_.add_amount(1);
  }
  ~Connection() override {
    server_.buffered_bytes_.add_amount(-charged_bytes_);
    server_.connection_count_.add_amount(-1);
  }

  std::int64_t get_charged_bytes() const { return charged_bytes_; }
  MonotonicTime get_activity_time() const { return activity_time_; }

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

  void begin_drain() {
    is_draining_ = true;
    close_if_finished();
  }

 private:
  void close_if_finished() {
    if (!session_->is_closed() && (!is_draining_ || is_busy())) return;
    is_closing_ = true;
    stream_->close_after_flush();
  }

  void handle_input() override { resume_input(); }
  void handle_output_drained() override { resume_input(); }
  void handle_close(std::string_view) override { server_.connections_.erase(this); }
  std::string& get_output() override { return stream_->get_output(); }
  bool is_output_full() const override { return stream_->get_queued_bytes() >= kMaxBufferedBytes; }

  void resume_input() override {
    if (is_closing_) return;
    if (session_->is_authenticated()) activity_time_ = server_.loop_.get_iteration_time();
    stream_->consume_input(session_->consume_input(stream_->get_input()));
    stream_->set_read_size_limited(!session_->is_authenticated());
    // Reading goes on during a query, so that a disconnection cancels it.
    stream_->set_reading_paused(
        !session_->is_closed() &&
        (is_output_full() || stream_->get_input().size() > kMaxBufferedBytes));
    close_if_finished();
    update_charged_bytes();
  }

  void update_charged_bytes() {
    const std::size_t byte_count = session_->get_buffered_bytes() + stream_->get_queued_bytes();
    const std::int64_t previous_bytes = std::exchange(
        charged_bytes_,
        byte_count > 2 * kMaxBufferedBytes ? static_cast<std::int64_t>(byte_count) : 0);
    server_.buffered_bytes_.add_amount(charged_bytes_ - previous_bytes);
    if (charged_bytes_ <= previous_bytes) return;
    // Deferred, because a connection on the call stack must not be destroyed.
    server_.loop_.cancel_timer(server_.limit_timer_);
    server_.limit_timer_ =
        server_.loop_.start_timer(0ms, [&server = server_] { server.enforce_buffer_limit(); });
  }

  BoltServer& server_;
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<bolt::Session> session_;
  MonotonicTime activity_time_;
  std::int64_t charged_bytes_ = 0;  // Buffered for the client; 0 if that is a small amount.
  bool is_draining_ = false;
  bool is_closing_ = false;
};

BoltServer::BoltServer(EpollEventLoop& loop, const bolt::Services& services)
    : loop_(loop), services_(services) {
  check_connections();
}

BoltServer::~BoltServer() {
  loop_.cancel_timer(check_timer_);
  loop_.cancel_timer(limit_timer_);
}

void BoltServer::share_limits_with(const BoltServer& other) {
  connection_count_.share_total_with(other.connection_count_);
  buffered_bytes_.share_total_with(other.buffered_bytes_);
}

void BoltServer::accept_connection(std::unique_ptr<Stream> stream) {
  if (connection_count_.get_total() >= services_.settings.bolt_max_connections) return;
  auto connection = std::make_unique<Connection>(*this, std::move(stream));
  Connection* key = connection.get();
  connections_[key] = std::move(connection);
}

void BoltServer::close_connections() {
  for (const auto& [key, connection] : connections_) connection->begin_drain();
}

bool BoltServer::has_unfinished_requests() const {
  return std::ranges::any_of(connections_, [](const auto& entry) {
    return entry.second->is_busy() || entry.second->has_unsent_output();
  });
}

void BoltServer::collect_metrics(MetricSamples& samples) const {
  samples.push_back({"bolt_connections", "Open Bolt connections.", MetricType::kGauge,
                     static_cast<double>(connections_.size())});
}

void BoltServer::check_connections() {
  std::erase_if(connections_,
                [now = loop_.get_time()](const auto& entry) { return entry.second->is_idle(now); });
  for (const auto& [key, connection] : connections_) connection->send_keep_alive();
  check_timer_ = loop_.start_timer(bolt::kKeepAliveInterval, [this] { check_connections(); });
}

// Closes the connections that have held the most memory for the longest time without progress.
void BoltServer::enforce_buffer_limit() {
  const auto max_bytes = kMaxFullTransactionCount * services_.settings.bolt_max_open_result_bytes;
  const auto compute_cost = [now = loop_.get_time()](const auto& entry) {
    return static_cast<double>(entry.first->get_charged_bytes()) *
           (now - entry.first->get_activity_time() + 1ms);
  };
  while (buffered_bytes_.get_total() > max_bytes && buffered_bytes_.get_own_amount() > 0) {
    const auto entry = std::ranges::max_element(connections_, {}, compute_cost);
    // The limits of a transaction and of a result bound a single connection.
    if (entry->first->get_charged_bytes() == buffered_bytes_.get_total()) return;
    spdlog::warn(
        "closing a Bolt connection that buffers {} bytes: all connections exceed {} times "
        "bolt_max_open_result_bytes",
        entry->first->get_charged_bytes(), kMaxFullTransactionCount);
    connections_.erase(entry);
  }
}

}  // namespace epochgraph
