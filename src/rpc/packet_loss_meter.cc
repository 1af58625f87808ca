#include "rpc/packet_loss_meter.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr double kDecay = 0.85;
constexpr double kMinSegmentCount = 20;
constexpr double kMinLostCount = 1.2;
constexpr double kMinOutboundLossRatio = 0.02;
// One lost segment can put several out of order.
constexpr double kMinOutOfOrderRatio = 0.04;
// A connection is degraded at this fraction of either threshold.
constexpr int kDegradedDivisor = 4;

}  // namespace

double PacketLossMeter::LossRatio::add_counts(std::uint32_t new_segment_count,
                                              std::uint32_t new_lost_count) {
  segment_count = kDecay * segment_count + new_segment_count;
  // Negative if a retransmission has turned out to be needless.
  lost_count = std::max(0.0, kDecay * lost_count + static_cast<std::int32_t>(new_lost_count));
  return segment_count >= kMinSegmentCount && lost_count >= kMinLostCount
             ? lost_count / segment_count
             : 0;
}

void PacketLossMeter::record_sample(const TcpSegmentCounts& counts, PacketLoss& total) {
  const double loss_severity =
      std::max(outbound_.add_counts(counts.sent - previous_.sent, counts.lost - previous_.lost) /
                   kMinOutboundLossRatio,
               inbound_.add_counts(counts.received - previous_.received,
                                   counts.out_of_order - previous_.out_of_order) /
                   kMinOutOfOrderRatio);
  previous_ = counts;
  if (std::max(outbound_.segment_count, inbound_.segment_count) < kMinSegmentCount) return;
  ++total.active_connection_count;
  if (loss_severity >= 1) {
    ++total.lossy_connection_count;
  } else if (kDegradedDivisor * loss_severity >= 1) {
    ++total.degraded_connection_count;
  }
}

}  // namespace epochgraph
