// Converts between a source's start time and its start offsets. A removed message has no timestamp,
// so both directions use the messages before it.
// Threads: any but the event loop's, since it blocks.
#pragma once

#include "kafka/client/kafka_client.h"

namespace epochgraph {

// Requires `definition.start_time`. `client` has fetched `end_offsets` earlier, so a message that
// arrives meanwhile is not skipped. Fails with kInvalidRequest if the broker may have removed a
// later message, unless the definition allows compaction: the reader then judges that offset.
Result<PartitionOffsets> resolve_start_time(const KafkaClientFactory& create_client,
                                            KafkaClient& client, const SourceDefinition& definition,
                                            const PartitionOffsets& end_offsets,
                                            Duration request_timeout);

// A caught-up time that is beyond every delete.retention.ms in practice.
inline constexpr TimestampMs kUnknownStartTime = 0;

// Returns a lower bound, at most `max_time`, on the timestamps of the messages from
// `definition.start_offsets` up to `end_offsets`, including removed ones, or kUnknownStartTime.
// Assumes that timestamps ascend within a partition.
Result<TimestampMs> find_min_start_time(const KafkaClientFactory& create_client,
                                        KafkaClient& client, const SourceDefinition& definition,
                                        const PartitionOffsets& end_offsets, TimestampMs max_time,
                                        Duration request_timeout);

}  // namespace epochgraph
