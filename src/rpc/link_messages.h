// How the sequencer leader measures the delay of the batches that gateways send to it.
#pragma once

#include <cstdint>

#include "rpc/gateway_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

inline constexpr Duration kSubmissionMarkInterval = 100ms;
// A larger batch takes long on any link, so no mark follows it.
inline constexpr std::size_t kMaxMarkedBatchBytes = std::size_t{1} << 20;

// Follows a batch, at most once per kSubmissionMarkInterval. From cluster version 3 on.
struct SubmissionMark {
  static constexpr MessageType kType = MessageType::kSubmissionMark;
  static constexpr MessageType kChannel = SubmitBatch::kType;
  std::uint64_t clock_id = 0;  // Send times are comparable if it is equal.
  Duration send_time{};
};

}  // namespace epochgraph
