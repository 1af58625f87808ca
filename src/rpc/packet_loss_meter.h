// Estimates from a TCP connection's counters whether it loses packets in either direction.
#pragma once

#include "io/network.h"
#include "io/tcp_probe.h"

namespace epochgraph {

class PacketLossMeter {
 public:
  // Call every kPacketLossSampleInterval.
  void record_sample(const TcpSegmentCounts& counts, PacketLoss& total);

 private:
  // Exponentially weighted counts of one direction.
  struct LossRatio {
    double segment_count = 0;
    double lost_count = 0;

    // Returns the ratio, or 0 if there is too little evidence.
    double add_counts(std::uint32_t new_segment_count, std::uint32_t new_lost_count);
  };

  TcpSegmentCounts previous_;
  LossRatio outbound_;
  LossRatio inbound_;
};

}  // namespace epochgraph
