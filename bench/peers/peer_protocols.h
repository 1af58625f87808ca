// Clients of the peer databases, for the same driver that measures epochgraph.
//
// A query gets its parameters as $NAME, and the client's clock in milliseconds as $now. A peer
// labels no reply, so a reply's epoch_time is $now and its position is `position`: answers can be
// checked only from a run without events. A batch of events is one transaction, made of the
// statements that group_events names, each with its table as $rows.
#pragma once

#include <deque>

#include "bench/driver/protocol.h"
#include "bench/payments/event.h"
#include "bench/payments/graph_shape.h"
#include "bench/peers/statement_file.h"

namespace epochgraph::bench {

// What a protocol keeps until the reply arrives.
struct PeerRequest {
  TimestampMs time = 0;
  std::uint64_t last_seq = 0;
};

// Removes the oldest of `requests`, and labels `reply` from it.
inline void finish_peer_request(std::deque<PeerRequest>& requests, std::uint64_t position,
                                Reply& reply) {
  reply.position = position;
  reply.epoch_time = requests.front().time;
  reply.acknowledged_seq = requests.front().last_seq;
  requests.pop_front();
}

// Bolt 5.4, without authentication. Every query has at least one parameter.
ProtocolFactory make_neo4j_protocol_factory(std::uint64_t position);
BatchFormatter make_neo4j_formatter(const StatementFile& statements);

// Version 3.0 of the frontend protocol, with prepared statements, as the trusted user "postgres".
ProtocolFactory make_postgresql_protocol_factory(std::uint64_t position);
BatchFormatter make_postgresql_formatter(const StatementFile& statements);

// RESP 2, on the graph "payments".
ProtocolFactory make_falkordb_protocol_factory(std::uint64_t position);
BatchFormatter make_falkordb_formatter(const StatementFile& statements);
// For the initial events of a graph of `size`, in their order, on an empty server.
BatchFormatter make_falkordb_bulk_formatter(const GraphSize& size);
void append_redis_command(const std::vector<std::string_view>& words, std::string& output);

}  // namespace epochgraph::bench
