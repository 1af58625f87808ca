// Accepts Bolt connections and gives each a bolt::Session. Threads: the loop's.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/bolt/session.h"
#include "io/stream.h"

namespace epochgraph {

class BoltServer {
 public:
  BoltServer(EpollEventLoop& loop, const bolt::Services& services);
  ~BoltServer();

  // `address` is "host:port". `tls` is null for plain text.
  Status listen_on(const std::string& address, std::shared_ptr<const TlsContext> tls);
  // Refuses new connections, and closes each existing one once it has no transaction.
  void begin_drain();
  // Closes each existing connection once it has no transaction. New connections are accepted.
  void close_connections();
  // After begin_drain: true while a connection has a transaction or unsent output.
  bool has_unfinished_requests() const;
  void collect_metrics(MetricSamples& samples) const;

 private:
  class Connection;
  // Sends keep-alives and closes idle connections.
  void check_connections();
  void enforce_buffer_limit();

  EpollEventLoop& loop_;
  bolt::Services services_;
  std::unique_ptr<Listener> listener_;
  std::size_t buffered_bytes_ = 0;  // The sum of the connections' charged bytes.
  std::map<Connection*, std::unique_ptr<Connection>> connections_;
  TimerId check_timer_;
  TimerId limit_timer_;
};

}  // namespace epochgraph
