// Sends events through a Kafka topic that the cluster consumes, one event per message.
// A batch's body holds the messages, each written with ByteWriter::write_string.
#pragma once

#include "bench/driver/protocol.h"

namespace epochgraph::bench {

// `options.stream` is TOPIC/0, and the event with seq N gets the offset N - 1 of that partition. A
// batch is confirmed by an HTTP query that waits for its position. Throws ErrorException.
ProtocolFactory make_kafka_protocol_factory(const std::string& brokers, RequestOptions options);

}  // namespace epochgraph::bench
