// Accepts the clients' connections of all protocols, and holds each until its first byte arrives.
// When descriptors are short, the oldest silent connection is closed in favor of a new one.
// Threads: the loop's.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "io/stream.h"

namespace epochgraph {

class ClientAcceptor {
 public:
  ClientAcceptor(EpollEventLoop& loop, std::size_t max_silent_count);
  ~ClientAcceptor();

  // A connection that sends nothing for `silence_timeout` is closed without reaching `handler`.
  Status listen_on(const std::string& address, Duration silence_timeout,
                   Listener::AcceptHandler handler);
  // Refuses new connections.
  void stop_listening();

 private:
  struct Port {
    Duration silence_timeout{};
    Listener::AcceptHandler handler;
    std::unique_ptr<Listener> listener;
  };
  struct SilentConnection;

  void accept_socket(Port& port, FileDescriptor socket);
  // Returns false if every connection has sent a byte.
  bool close_oldest_silent_connection();
  void release_connection(SilentConnection& connection);
  void close_expired_connections();

  EpollEventLoop& loop_;
  const std::size_t max_silent_count_;
  std::vector<std::unique_ptr<Port>> ports_;
  std::list<SilentConnection> silent_connections_;  // The oldest first.
  TimerId expiry_timer_;
  MonotonicTime next_log_time_;
};

}  // namespace epochgraph
