// The two blocking loops of a source's consumer. Each returns after ReaderChannel::request_stop.
#pragma once

#include "kafka/client/kafka_client.h"
#include "kafka/reader/reader_channel.h"

namespace epochgraph {

// Reads the topic from `cursors`, and posts each partition's messages as a chain of batches without
// a gap. Also returns after it has posted a HaltRequest. If `source` is halted, it posts no batch:
// it tests the cause at its start and after each schema change, until that is gone or different.
void run_topic_reader(const KafkaClientFactory& create_client,
                      const RegistryClientFactory& create_registry_client, SourceState source,
                      std::vector<PartitionCursor> cursors, ReaderChannel& channel);

// Samples the topic's partition count and end offsets, over connections of its own so that a
// sample never waits behind a fetch.
void run_end_offset_monitor(const KafkaClientFactory& create_client,
                            const SourceDefinition& definition, ReaderChannel& channel);

}  // namespace epochgraph
