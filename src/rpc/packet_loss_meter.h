// Estimates from a TCP connection's counters whether the packets that it sends get lost.
#pragma once

#include <algorithm>

#include "io/network.h"
#include "io/tcp_probe.h"

namespace epochgraph {

class PacketLossMeter {
 public:
  void record_sample(const TcpSegmentCounts& counts, PacketLoss& total) {
    sent_count_ = kDecay * sent_count_ + static_cast<std::uint32_t>(counts.sent - previous_.sent);
    // Negative if a retransmission has turned out to be needless.
    lost_count_ = std::max(
        0.0, kDecay * lost_count_ + static_cast<std::int32_t>(counts.lost - previous_.lost));
    previous_ = counts;
    if (sent_count_ < kMinSentCount) return;
    ++total.active_connection_count;
    if (lost_count_ >= std::max(kMinLostCount, kMinLossRatio * sent_count_)) {
      ++total.lossy_connection_count;
    }
  }

 private:
  static constexpr double kDecay = 0.85;
  static constexpr double kMinSentCount = 20;
  static constexpr double kMinLostCount = 1.2;
  static constexpr double kMinLossRatio = 0.02;

  TcpSegmentCounts previous_;
  double sent_count_ = 0;
  double lost_count_ = 0;
};

}  // namespace epochgraph
