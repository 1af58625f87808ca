// A Kafka topic as its clients see it. Replication is not modelled: an election changes the leader
// epoch, and an unclean one also truncates the log.
#pragma once

#include <set>
#include <vector>

#include "kafka/client/kafka_client.h"
#include "model/catalog.h"

namespace epochgraph::simulation {

struct TopicRecord {
  enum class Kind : std::uint8_t { kMessage, kAbortedMessage, kTransactionMarker, kCompacted };

  Kind kind = Kind::kMessage;
  std::optional<std::string> value;
  TimestampMs timestamp = 0;
  std::int32_t leader_epoch = 0;
};

struct TopicPartition {
  std::vector<TopicRecord> records;  // Indexed by offset, also below `earliest_offset`.
  std::int64_t earliest_offset = 0;
  std::optional<std::int64_t> open_transaction_offset;
  std::int32_t leader_epoch = 0;
  bool has_leader = true;
  std::int64_t first_unfetched_offset = 0;  // Of all clients.

  std::int64_t get_end_offset() const { return std::ssize(records); }
};

struct SimulatedTopic {
  std::string id = "first";
  std::vector<TopicPartition> partitions;
  std::multiset<ServerId> disconnected_gateways;
  Duration max_latency = 2ms;
  bool is_compacted = false;
  Duration tombstone_retention = 24h;
  // An increment stops the fetches of all existing clients for good, without an error.
  std::uint64_t fetch_generation = 0;
  std::uint64_t scanned_record_count = 0;  // Of all clients' poll_record.
};

// Its clients run on threads of the simulated gateway `gateway`. `topic` outlives their calls.
KafkaClientFactory make_client_factory(SimulatedTopic& topic, ServerId gateway);

}  // namespace epochgraph::simulation
