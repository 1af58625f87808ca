// Resolves a source's start time to offsets, without passing a removed message that may be later.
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

}  // namespace epochgraph
