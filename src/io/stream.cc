#include "io/stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <atomic>
#include <cstring>
#include <new>

#include "io/socket_address.h"
#include "io/tls.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinReadBytes = 8 << 10;
// One connection reads at most this much per iteration, so that it cannot delay the others.
constexpr std::size_t kMaxReadBytes = 512 << 10;
// A stream asks its handler for at most this much output per iteration.
constexpr std::size_t kMaxProducedBytes = 1 << 20;
// An empty buffer with a larger capacity is freed.
constexpr std::size_t kMaxRetainedBytes = 2 << 20;
constexpr std::size_t kMaxLimitedRetainedBytes = 32 << 10;
// Of the input buffers above kMaxLimitedRetainedBytes of all limited streams.
constexpr std::size_t kLimitedInputBudgetBytes = 32 << 20;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr int kMaxAcceptsPerIteration = 64;
constexpr std::string_view kNoMemoryReason = "the received bytes exceed the available memory";

std::atomic<std::size_t> limited_input_bytes = 0;

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get_number(), level, name, &value, sizeof(value));
}

// Accepted sockets inherit these options from their listener.
FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return socket;
  // Also on outgoing sockets, whose ephemeral port must not block a server that starts later.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
  return socket;
}

// Returns a closed descriptor, with errno set, on failure.
FileDescriptor create_listening_socket(const SocketAddress& address) {
  FileDescriptor socket = create_socket(address);
  const bool is_listening = socket.is_open() &&
                            bind(socket.get_number(), address.get_pointer(), address.size) == 0 &&
                            listen(socket.get_number(), SOMAXCONN) == 0;
  return is_listening ? std::move(socket) : FileDescriptor();
}

SocketAddress get_bound_address(const FileDescriptor& socket) {
  SocketAddress address;
  getsockname(socket.get_number(), address.get_pointer(), &address.size);
  return address;
}

bool is_transient_error(int error_number) {
  return error_number == EAGAIN || error_number == EINTR;
}

Error make_socket_error() {
  return Error{ErrorCode::kUnavailable, std::generic_category().message(errno), {}};
}

}  // namespace

struct Stream::HandshakeStep {
  std::unique_ptr<TlsSession> tls;
  Status status;
  std::atomic<bool> is_cancelled = false;
};

Stream::Stream(EpollEventLoop& loop, FileDescriptor socket, std::unique_ptr<TlsSession> tls)
    : loop_(&loop), socket_(std::move(socket)), tls_(std::move(tls)), read_size_(kMinReadBytes) {
  loop_->watch_descriptor(get_descriptor(), watched_events_, *this);
}

Stream::~Stream() {
  if (destruction_flag_ != nullptr) *destruction_flag_ = true;
  if (loop_ != nullptr) stop_watching();
  set_input_buffer(nullptr, 0);
}

void Stream::stop_watching() {
  if (handshake_step_) handshake_step_->is_cancelled = true;
  loop_->cancel_timer(std::exchange(resume_timer_, {}));
  loop_->cancel_timer(std::exchange(close_timer_, {}));
  loop_->remove_watcher(get_descriptor());
}

std::unique_ptr<Stream> Stream::adopt_socket(EpollEventLoop& loop, FileDescriptor socket,
                                             const TlsContext* tls) {
  return std::make_unique<Stream>(loop, std::move(socket),
                                  tls != nullptr ? tls->create_server_session() : nullptr);
}

void Stream::detach_from_loop() {
  GRAPH_CHECK(state_ == State::kOpen, "a stream in state {} is detached", static_cast<int>(state_));
  GRAPH_CHECK(!handshake_step_, "a stream is detached during its TLS handshake");
  stop_watching();
  loop_ = nullptr;
  handler_ = nullptr;
  is_flush_requested_ = false;
  is_reading_paused_ = true;
}

void Stream::attach_to_loop(EpollEventLoop& loop) {
  loop_ = &loop;
  loop_->watch_descriptor(get_descriptor(), watched_events_, *this);
  set_reading_paused(false);
  request_flush();
}

Result<std::unique_ptr<Stream>> Stream::connect_to(EpollEventLoop& loop,
                                                   const SocketAddress& address,
                                                   const TlsContext* tls, const std::string& host) {
  FileDescriptor socket = create_socket(address);
  if (!socket.is_open() ||
      (connect(socket.get_number(), address.get_pointer(), address.size) != 0 &&
       errno != EINPROGRESS)) {
    return make_socket_error();
  }
  auto stream = std::make_unique<Stream>(
      loop, std::move(socket), tls != nullptr ? tls->create_client_session(host) : nullptr);
  stream->request_flush();
  return stream;
}

void Stream::set_reading_paused(bool is_paused) {
  if (is_paused == is_reading_paused_ || state_ != State::kOpen) return;
  is_reading_paused_ = is_paused;
  update_watched_events();
  loop_->cancel_timer(resume_timer_);
  if (!is_paused && (!get_input().empty() || has_input_ended_)) {
    resume_timer_ = loop_->start_timer(Duration(), [this] { deliver_input(); });
  }
}

void Stream::limit_kernel_queue(int byte_count) {
  set_socket_option(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, byte_count);
}

std::size_t Stream::count_undelivered_bytes() const {
  int kernel_bytes = 0;
  ioctl(get_descriptor(), SIOCOUTQ, &kernel_bytes);
  return get_queued_bytes() + kernel_bytes;
}

std::size_t Stream::get_max_retained_bytes() const {
  return are_retained_buffers_limited_ ? kMaxLimitedRetainedBytes : kMaxRetainedBytes;
}

void Stream::close_after_flush(Duration stall_timeout) {
  if (state_ != State::kOpen) return;
  state_ = State::kFlushingBeforeClose;
  is_reading_paused_ = false;
  loop_->cancel_timer(resume_timer_);
  update_watched_events();
  request_flush();
  start_close_timer(stall_timeout);
}

void Stream::start_close_timer(Duration stall_timeout) {
  close_timer_ = loop_->start_timer(
      stall_timeout, [this, stall_timeout, previous_bytes = count_undelivered_bytes()] {
        // Encryption can increase the count.
        if (count_undelivered_bytes() != previous_bytes) return start_close_timer(stall_timeout);
        close_now("timed out while closing");
      });
}

std::string Stream::get_peer_address() const {
  SocketAddress address;
  getpeername(get_descriptor(), address.get_pointer(), &address.size);
  return format_address(address);
}

void Stream::handle_events(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) request_flush();
  if ((events & EPOLLIN) != 0) {
    read_input();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    close_now("connection reset");
  }
}

void Stream::read_input() {
  if (is_reading_paused_ || handshake_step_) return;
  if (are_retained_buffers_limited_ && limited_input_bytes > kLimitedInputBudgetBytes) {
    read_size_ = kMinReadBytes;
  }
  if (!try_reserve_input(read_size_)) return close_now(kNoMemoryReason);
  char* const buffer = input_.get() + input_end_;
  const ssize_t size = recv(get_descriptor(), buffer, read_size_, 0);
  if (size < 0) {
    if (!is_transient_error(errno)) close_now(make_socket_error().message);
    return;
  }
  if (size == 0) return handle_peer_shutdown();
  if (static_cast<std::size_t>(size) == read_size_ && !is_read_size_limited_) {
    read_size_ = std::min(2 * read_size_, kMaxReadBytes);
  } else if (are_retained_buffers_limited_ && static_cast<std::size_t>(size) < read_size_ / 4) {
    read_size_ = std::max(read_size_ / 2, kMinReadBytes);
  }
  // A closing stream completes its handshake, without which it cannot send its output.
  if (state_ != State::kOpen &&
      (state_ != State::kFlushingBeforeClose || !tls_ || tls_->is_established())) {
    return;
  }
  if (!tls_) {
    input_end_ += size;
    return deliver_input();
  }
  Status status = tls_->add_received_bytes({buffer, static_cast<std::size_t>(size)});
  if (status && is_handshake_offloaded_ && !tls_->is_established()) return start_handshake_step();
  handle_tls_input(std::move(status));
}

void Stream::start_handshake_step() {
  handshake_step_ = std::make_shared<HandshakeStep>();
  handshake_step_->tls = std::move(tls_);
  update_watched_events();
  loop_->run_on_worker(
      WorkerQueue::kBulk,
      [step = handshake_step_] {
        if (!step->is_cancelled) step->status = step->tls->advance_handshake();
      },
      [this, step = handshake_step_] {
        if (step->is_cancelled) return;
        handshake_step_.reset();
        tls_ = std::move(step->tls);
        update_watched_events();
        request_flush();
        handle_tls_input(std::move(step->status));
      });
}

void Stream::handle_tls_input(Status status) {
  if (status) status = decrypt_input();
  if (!status) {
    // The alert tells the peer the cause.
    tls_->write_shutdown(unsent_);
    send(get_descriptor(), unsent_.data() + unsent_offset_, unsent_.size() - unsent_offset_,
         MSG_NOSIGNAL);
    return close_now(status.get_error().message);
  }
  if (state_ == State::kOpen && !is_reading_paused_ && !get_input().empty()) deliver_input();
}

Status Stream::decrypt_input() {
  const bool was_established = tls_->is_established();
  // A part of a KeyUpdate makes is_established false again, when the stream may be detached.
  if (was_established) is_handshake_offloaded_ = false;
  while (true) {
    if (!try_reserve_input(kMinReadBytes))
      return make_error(ErrorCode::kUnavailable, "{}", kNoMemoryReason);
    const Result<std::size_t> size =
        tls_->read_plain_text({input_.get() + input_end_, input_capacity_ - input_end_});
    RETURN_IF_ERROR(size);
    if (*size == 0) break;
    input_end_ += *size;
  }
  if (are_retained_buffers_limited_) tls_->release_buffers(kMaxLimitedRetainedBytes);
  if (!was_established || tls_->has_pending_records()) request_flush();
  return {};
}

void Stream::deliver_input() {
  bool is_destroyed = false;
  destruction_flag_ = &is_destroyed;
  handler_->handle_input();
  if (is_destroyed) return;
  destruction_flag_ = nullptr;
  release_consumed_input();
}

void Stream::release_consumed_input() {
  if (input_begin_ != input_end_) return;
  input_begin_ = input_end_ = 0;
  if (input_capacity_ > get_max_retained_bytes()) set_input_buffer(nullptr, 0);
}

void Stream::set_input_buffer(std::unique_ptr<char[]> buffer, std::size_t capacity) {
  input_ = std::move(buffer);
  input_capacity_ = capacity;
  const std::size_t charged_bytes =
      are_retained_buffers_limited_ && capacity > kMaxLimitedRetainedBytes ? capacity : 0;
  if (charged_bytes == charged_input_bytes_) return;
  limited_input_bytes += charged_bytes;
  limited_input_bytes -= std::exchange(charged_input_bytes_, charged_bytes);
}

void Stream::handle_peer_shutdown() {
  has_input_ended_ = true;
  update_watched_events();
  if (state_ == State::kFlushingBeforeClose) return request_flush();
  if (state_ == State::kOpen) {
    bool is_destroyed = false;
    destruction_flag_ = &is_destroyed;
    const bool should_stay_open = handler_->handle_end_of_input();
    if (is_destroyed) return;
    destruction_flag_ = nullptr;
    if (should_stay_open) return;
  }
  close_now(kPeerCloseReason);
}

bool Stream::try_reserve_input(std::size_t size) {
  if (input_capacity_ - input_end_ >= size) return true;
  const std::string_view unconsumed = get_input();
  if (unconsumed.size() + size <= input_capacity_ && input_begin_ >= unconsumed.size()) {
    std::memcpy(input_.get(), unconsumed.data(), unconsumed.size());
  } else {
    const std::size_t capacity = 2 * unconsumed.size() + size;
    std::unique_ptr<char[]> buffer(new (std::nothrow) char[capacity]);
    if (buffer == nullptr) return false;
    unconsumed.copy(buffer.get(), unconsumed.size());
    set_input_buffer(std::move(buffer), capacity);
  }
  input_begin_ = 0;
  input_end_ = unconsumed.size();
  return true;
}

void Stream::flush_output() {
  is_flush_requested_ = false;
  if (state_ == State::kDiscardingInput || handshake_step_) return;
  const bool had_backlog = is_write_blocked_ || output_.size() > kMinReadBytes;
  if (const Status status = write_output(); !status) return close_now(status.get_error().message);
  update_watched_events();
  if (is_write_blocked_) return;
  if (state_ == State::kFlushingBeforeClose) {
    // Output remains only if it awaits the TLS handshake.
    if (output_.empty() || has_input_ended_) finish_output();
  } else if (had_backlog || is_reading_paused_) {
    handler_->handle_output_drained();
  }
}

Status Stream::write_output() {
  std::size_t produced_bytes = 0;
  while (true) {
    if (unsent_offset_ == unsent_.size()) {
      unsent_offset_ = 0;
      unsent_.clear();
      if (unsent_.capacity() > get_max_retained_bytes()) unsent_.shrink_to_fit();
      // A blocked stream continues in the next iteration in which its socket is writable.
      is_write_blocked_ = produced_bytes >= kMaxProducedBytes;
      if (is_write_blocked_) return {};
      if (output_.empty()) {
        handler_->produce_output(output_);
        produced_bytes += output_.size();
      }
      if (tls_) {
        RETURN_IF_ERROR(tls_->write_records(output_, unsent_));
        if (output_.empty() && output_.capacity() > get_max_retained_bytes())
          output_.shrink_to_fit();
        if (are_retained_buffers_limited_) tls_->release_buffers(kMaxLimitedRetainedBytes);
      } else {
        unsent_.swap(output_);
      }
      if (unsent_.empty()) return {};
    }
    loop_->record_send();
    const ssize_t size = send(get_descriptor(), unsent_.data() + unsent_offset_,
                              unsent_.size() - unsent_offset_, MSG_NOSIGNAL);
    if (size < 0 && !is_transient_error(errno)) return make_socket_error();
    unsent_offset_ += std::max<ssize_t>(size, 0);
    is_write_blocked_ = unsent_offset_ < unsent_.size();
    if (is_write_blocked_) return {};
  }
}

void Stream::finish_output() {
  if (tls_) {
    tls_->write_shutdown(unsent_);
    send(get_descriptor(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    // The alert is sent only once, so it must not count as undelivered.
    unsent_.clear();
  }
  if (has_input_ended_) return close_now("connection closed");
  shutdown(get_descriptor(), SHUT_WR);
  state_ = State::kDiscardingInput;
}

void Stream::update_watched_events() {
  std::uint32_t events = 0;
  if (!is_reading_paused_ && !has_input_ended_) events |= EPOLLIN;
  if (is_write_blocked_) events |= EPOLLOUT;
  if (handshake_step_) events = 0;
  if (events == watched_events_) return;
  watched_events_ = events;
  loop_->watch_descriptor(get_descriptor(), events, *this);
}

void Stream::close_now(std::string_view reason) {
  state_ = State::kClosed;
  stop_watching();
  forbid_eviction();
  socket_ = FileDescriptor();
  handler_->handle_close(reason);
}

Result<std::unique_ptr<Listener>> Listener::listen_on(EpollEventLoop& loop,
                                                      const std::string& address,
                                                      AcceptHandler handler) {
  const Result<SocketAddress> resolved = resolve_address(address);
  RETURN_IF_ERROR(resolved);
  FileDescriptor socket = create_listening_socket(*resolved);
  if (!socket.is_open()) return make_system_error("listen on", address);
  return std::make_unique<Listener>(loop, std::move(socket), std::move(handler));
}

Listener::Listener(EpollEventLoop& loop, FileDescriptor socket, AcceptHandler handler)
    : loop_(loop), socket_(std::move(socket)), handler_(std::move(handler)) {
  loop_.watch_descriptor(socket_.get_number(), EPOLLIN, *this);
}

Listener::~Listener() {
  loop_.cancel_timer(retry_timer_);
  loop_.remove_watcher(socket_.get_number());
}

std::string Listener::get_address() const { return format_address(get_bound_address(socket_)); }

void Listener::handle_events(std::uint32_t /*events*/) {
  for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
    FileDescriptor socket(
        accept4(socket_.get_number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      handler_(std::move(socket));
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      // The pending connection would wake the loop continuously.
      spdlog::warn(make_system_error("accept", "a connection").message);
      loop_.remove_watcher(socket_.get_number());
      retry_timer_ = loop_.start_timer(kAcceptRetryDelay, [this] {
        loop_.watch_descriptor(socket_.get_number(), EPOLLIN, *this);
      });
    }
    return;
  }
}

}  // namespace epochgraph
