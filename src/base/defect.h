// Deliberate defects, which show that the tests' checkers detect what they claim to detect.
// Only test code can enable one: no setting, flag or environment variable of the server does.
#pragma once

#include <cstdint>

namespace epochgraph {

enum class Defect : std::uint8_t {
  kNone,
  kAcknowledgeBeforeSync,       // Sequencers and replicas report unsynced writes as durable.
  kSkipReverseEdgeDelete,       // delete_edge leaves the target's half of the edge.
  kApplyRepeatedBatch,          // The leader appends events that the stream already accepted.
  kReadHopAtLatestEpoch,        // A replica reads its newest epoch instead of the query's.
  kOrdinaryVoteAfterRollback,   // A recovering sequencer's replies count as active ones.
  kAcknowledgeUnrecordedClose,  // A gateway acknowledges before the log records the close.
  kSweepLiveEdge,               // The sweep purges the first row of a block although it is live.
  kOmitCheckpointEdge,          // The checkpoint writer omits the last row of a block.
  kLoseKafkaMessage,            // A source omits the events of every 16th offset.
  kRepeatKafkaMessage,          // A source applies the events of every 16th offset twice.
  kPassOffsetGap,               // A source reads past an offset whose message was removed.
  kIgnoreSourceLag,             // A source's watermark advances although messages are unsaved.
  kReadPartialRestore,          // A gateway answers queries before a restore's completion.
};

// Per thread, so that simulations with different defects can run in parallel.
inline thread_local Defect injected_defect = Defect::kNone;

inline bool is_defect_injected(Defect defect) { return injected_defect == defect; }

}  // namespace epochgraph
