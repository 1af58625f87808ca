// Gives each Bolt connection a bolt::Session. Threads: the loop's.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/bolt/session.h"
#include "base/shared_counter.h"
#include "io/stream.h"

namespace epochgraph {

inline constexpr Duration kBoltAuthenticationTimeout = 30s;

class BoltServer {
 public:
  BoltServer(EpollEventLoop& loop, const bolt::Services& services);
  ~BoltServer();

  // The limits then apply to the connections of both servers together. Call it before the first.
  void share_limits_with(const BoltServer& other);
  void accept_connection(std::unique_ptr<Stream> stream);
  // Closes each existing connection once it has no transaction. New connections are accepted.
  void close_connections();
  // True while a connection has a transaction or unsent output.
  bool has_unfinished_requests() const;
  void collect_metrics(MetricSamples& samples) const;

 private:
  class Connection;
  // Sends keep-alives and closes idle connections.
  void check_connections();
  void enforce_buffer_limit();

  EpollEventLoop& loop_;
  bolt::Services services_;
  SharedCounter connection_count_;
  SharedCounter buffered_bytes_;  // The sum of the connections' charged bytes.
  std::map<Connection*, std::unique_ptr<Connection>> connections_;
  TimerId check_timer_;
  TimerId limit_timer_;
};

}  // namespace epochgraph
