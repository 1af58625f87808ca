// Non-blocking listeners and buffered byte streams on an EpollEventLoop: TCP, with optional TLS.
// Threads: the loop's. The loop outlives its listeners and streams.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/epoll_event_loop.h"
#include "io/evictable_sockets.h"

namespace epochgraph {

class TlsContext;
class TlsSession;
struct SocketAddress;

// The reason of handle_close after an orderly shutdown by the peer.
inline constexpr std::string_view kPeerCloseReason = "connection closed by the peer";

// Called from the loop, never from inside a Stream method. A handler may destroy its stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  // New bytes were appended to get_input(), or reading was resumed after it had been paused.
  virtual void handle_input() = 0;
  // The output queue became empty, after a large or blocked write, or while reading is paused.
  virtual void handle_output_drained() {}
  // The socket has accepted all output. May append more to `output`, but not use the stream.
  virtual void produce_output(std::string& /*output*/) {}
  // The peer sends no more; output may still be written. By default the stream is then closed.
  // Return true to keep it open until close_after_flush.
  virtual bool handle_end_of_input() { return false; }
  // The last call: the connection failed or ended. The handler should destroy the stream.
  virtual void handle_close(std::string_view reason) = 0;
};

// Destroying a stream closes it at once and discards its queued output.
// Backpressure: both buffers are unbounded, so the owner limits unconsumed input, and calls
// set_reading_paused while get_queued_bytes() or its own backlog is large.
class Stream final : private DescriptorWatcher {
 public:
  // `tls` is null for plain text.
  Stream(EpollEventLoop& loop, FileDescriptor socket, std::unique_ptr<TlsSession> tls);
  ~Stream() override;
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // Starts connecting. Output may be queued at once; a later failure is a handle_close.
  // `tls` is null for plain text. `host` is the name that the server's certificate must have.
  static Result<std::unique_ptr<Stream>> connect_to(EpollEventLoop& loop,
                                                    const SocketAddress& address,
                                                    const TlsContext* tls, const std::string& host);

  // The server's side of an accepted connection. `tls` is null for plain text.
  static std::unique_ptr<Stream> adopt_socket(EpollEventLoop& loop, FileDescriptor socket,
                                              const TlsContext* tls);

  // These move an open stream to another loop, with its buffered input and output. In between, it
  // may pass to another thread, and only be destroyed. Afterwards its reading is not paused.
  void detach_from_loop();
  void attach_to_loop(EpollEventLoop& loop);

  // Must be called before the loop continues.
  void set_handler(StreamHandler& handler) { handler_ = &handler; }

  // Contiguous unconsumed input. The bytes stay valid until control returns to the loop.
  std::string_view get_input() const {
    return {input_.get() + input_begin_, input_end_ - input_begin_};
  }
  void consume_input(std::size_t size) { input_begin_ += size; }
  // The memory of the input buffer, or 0 if all input is consumed.
  std::size_t get_held_input_bytes() const { return get_input().empty() ? 0 : input_capacity_; }
  // Frees a large buffer if all input is consumed, as after each handle_input. Not inside that
  // call.
  void release_consumed_input();
  void set_reading_paused(bool is_paused);
  // While limited, the input buffer does not grow with the peer's rate. For unauthenticated peers.
  void set_read_size_limited(bool is_limited) { is_read_size_limited_ = is_limited; }
  // Only small buffers are kept while they are empty, and reads are small while the large buffers
  // of all such streams exceed a budget. For clients, of which there may be thousands.
  void limit_retained_buffers() { are_retained_buffers_limited_ = true; }
  // The TLS handshake, whose key exchange can take milliseconds, then runs on WorkerQueue::kBulk.
  // Such a stream may be detached only after its first input.
  void offload_handshake() { is_handshake_offloaded_ = true; }
  // Lists the socket in `sockets` until it closes, or until forbid_eviction is called.
  void allow_eviction(std::shared_ptr<EvictableSockets> sockets) {
    eviction_registration_.emplace(std::move(sockets), get_descriptor());
  }
  void forbid_eviction() { eviction_registration_.reset(); }

  // The buffer to append to; it is written with one system call at the end of the iteration.
  // Do not keep the reference, or change bytes appended in an earlier iteration.
  std::string& get_output() {
    request_flush();
    return output_;
  }
  // Like get_output, but the bytes may wait until the next call of get_output.
  std::string& get_delayed_output() { return output_; }
  std::size_t get_queued_bytes() const { return output_.size() + unsent_.size() - unsent_offset_; }
  // Also counts the bytes in the kernel that the peer has not acknowledged, with a system call.
  std::size_t count_undelivered_bytes() const;

  // Limits the bytes that wait in the kernel for transmission, and so the delay of later output.
  void limit_kernel_queue(int byte_count);

  // Writes the queued output, then discards input until the peer closes (for a bounded time), so
  // that a peer that is still sending receives the output instead of a reset. Then handle_close.
  // It gives up once the peer has received nothing for `stall_timeout`.
  void close_after_flush(Duration stall_timeout = 30s);

  std::string get_peer_address() const;
  int get_descriptor() const { return socket_.get_number(); }

 private:
  enum class State : std::uint8_t { kOpen, kFlushingBeforeClose, kDiscardingInput, kClosed };
  struct HandshakeStep;

  void handle_events(std::uint32_t events) override;
  void flush_output() override;
  void request_flush() {
    if (!is_flush_requested_) loop_->request_flush(get_descriptor());
    is_flush_requested_ = true;
  }
  void read_input();
  void start_handshake_step();
  // `status` is that of the last call of tls_, which holds the received bytes.
  void handle_tls_input(Status status);
  Status decrypt_input();
  void deliver_input();
  void handle_peer_shutdown();
  void finish_output();
  void start_close_timer(Duration stall_timeout);
  std::size_t get_max_retained_bytes() const;
  // Returns false if the allocation fails.
  [[nodiscard]] bool try_reserve_input(std::size_t size);
  void set_input_buffer(std::unique_ptr<char[]> buffer, std::size_t capacity);
  Status write_output();
  void update_watched_events();
  void stop_watching();
  void close_now(std::string_view reason);

  EpollEventLoop* loop_;  // Null while the stream is detached.
  FileDescriptor socket_;
  std::optional<EvictableSockets::Registration> eviction_registration_;  // Ends before socket_.
  std::unique_ptr<TlsSession> tls_;
  // While set, it owns the TLS session, and the stream neither reads nor writes.
  std::shared_ptr<HandshakeStep> handshake_step_;
  StreamHandler* handler_ = nullptr;
  State state_ = State::kOpen;

  std::unique_ptr<char[]> input_;
  std::size_t input_capacity_ = 0;
  std::size_t charged_input_bytes_ = 0;  // To the budget of limit_retained_buffers.
  std::size_t input_begin_ = 0;
  std::size_t input_end_ = 0;
  std::size_t read_size_;
  std::string output_;  // Plain text that no write was attempted for.
  std::string unsent_;  // Wire bytes; those before unsent_offset_ are written.
  std::size_t unsent_offset_ = 0;

  std::uint32_t watched_events_ = EPOLLIN;
  bool is_reading_paused_ = false;
  bool is_read_size_limited_ = false;
  bool are_retained_buffers_limited_ = false;
  bool is_handshake_offloaded_ = false;
  bool has_input_ended_ = false;
  bool is_write_blocked_ = false;
  bool is_flush_requested_ = false;
  bool* destruction_flag_ = nullptr;  // Set by the destructor, for a method that calls handler_.
  TimerId resume_timer_;
  TimerId close_timer_;
};

class Listener final : private DescriptorWatcher {
 public:
  using AcceptHandler = absl::AnyInvocable<void(FileDescriptor socket)>;

  // `address` is "host:port"; port 0 picks a free one.
  static Result<std::unique_ptr<Listener>> listen_on(EpollEventLoop& loop,
                                                     const std::string& address,
                                                     AcceptHandler handler);
  Listener(EpollEventLoop& loop, FileDescriptor socket, AcceptHandler handler);
  ~Listener() override;

  // The bound "host:port".
  std::string get_address() const;

 private:
  void handle_events(std::uint32_t events) override;

  EpollEventLoop& loop_;
  FileDescriptor socket_;
  AcceptHandler handler_;
  TimerId retry_timer_;
};

}  // namespace epochgraph
