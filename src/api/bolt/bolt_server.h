// Gives each Bolt connection a bolt::Session. Threads: the loop's.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "api/bolt/buffer_ledger.h"
#include "api/bolt/session.h"
#include "base/shared_counter.h"
#include "io/stream.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

inline constexpr Duration kBoltAuthenticationTimeout = 30s;

// A connection between two transactions, on its way to another loop.
struct DetachedBoltConnection {
  std::unique_ptr<Stream> stream;
  bolt::SessionState session_state;
};
using BoltTransferHandler = std::function<void(DetachedBoltConnection)>;

class BoltServer {
 public:
  BoltServer(EpollEventLoop& loop, const bolt::Services& services, MemoryBudget& memory);
  ~BoltServer();

  // The limits then apply to the connections of both servers together. Call it before the first.
  void share_limits_with(const BoltServer& other);
  void accept_connection(std::unique_ptr<Stream> stream);
  // Authenticated connections that this loop has served within the last second.
  std::size_t count_active_connections() const;
  // Detaches up to `count` of them, each once it has no transaction.
  void transfer_connections(std::size_t count, const BoltTransferHandler& handler);
  void adopt_connection(DetachedBoltConnection connection);
  // May be called from any thread.
  EvictableSockets& get_unauthenticated_sockets() const { return *unauthenticated_sockets_; }
  // Closes each existing connection once it has no transaction. New connections are accepted.
  void close_connections();
  // True while a connection has a transaction or unsent output.
  bool has_unfinished_requests() const;
  void collect_metrics(MetricSamples& samples) const;

 private:
  class Connection;
  Connection& add_connection(std::unique_ptr<Stream> stream);
  void finish_transfer(std::uint64_t id);
  // Sends keep-alives and closes idle connections.
  void check_connections();
  void enforce_buffer_limit();
  std::int64_t compute_input_limit() const;
  // `is_input` selects the ledger whose limit the connection has exceeded.
  void close_excess_connection(std::uint64_t id, bool is_input);

  EpollEventLoop& loop_;
  bolt::Services services_;
  SharedCounter connection_count_;
  std::shared_ptr<BufferLedger> buffer_ledger_ = std::make_shared<BufferLedger>();
  // Of received bytes that no complete message has consumed.
  std::shared_ptr<BufferLedger> input_ledger_ = std::make_shared<BufferLedger>();
  // This server's parts of the two ledgers.
  MemoryReservation buffer_reservation_;
  MemoryReservation input_reservation_;
  std::shared_ptr<EvictableSockets> unauthenticated_sockets_ = std::make_shared<EvictableSockets>();
  std::uint64_t next_connection_id_ = 0;
  std::uint64_t adopted_connection_count_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;  // By id.
  TimerId check_timer_;
  TimerId limit_timer_;
};

}  // namespace epochgraph
