// Estimates from a TCP connection's counters whether its packets get lost, in either direction.
// A saturated link with a long queue drops few packets, so a long wait there counts as loss too.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "io/network.h"
#include "io/tcp_probe.h"

namespace epochgraph {

class PacketLossMeter {
 public:
  // Returns whether the connection is lossy, or nothing if it has too little traffic to tell.
  std::optional<bool> record_sample(const TcpSegmentCounts& counts) {
    sent_count_ = kDecay * sent_count_ + static_cast<std::uint32_t>(counts.sent - previous_.sent);
    // Negative if a retransmission has turned out to be needless.
    lost_count_ = std::max(
        0.0, kDecay * lost_count_ + static_cast<std::int32_t>(counts.lost - previous_.lost));
    received_count_ =
        kDecay * received_count_ + static_cast<std::uint32_t>(counts.received - previous_.received);
    reordered_count_ = kDecay * reordered_count_ +
                       static_cast<std::uint32_t>(counts.reordered - previous_.reordered);
    previous_ = counts;
    const bool is_sending = has_sent_enough();
    const bool is_receiving = received_count_ >= kMinSegmentCount;
    if (!is_sending && !is_receiving) return std::nullopt;
    // Only sent segments update the round-trip time.
    if (is_sending && counts.queueing_delay >= kMinQueueingDelay) return true;
    return (is_sending && lost_count_ >= std::max(kMinLostCount, kMinLossRatio * sent_count_)) ||
           (is_receiving &&
            reordered_count_ >= std::max(kMinLostCount, kMinLossRatio * received_count_));
  }
  // Otherwise the last sample tells nothing about the outbound direction.
  bool has_sent_enough() const { return sent_count_ >= kMinSegmentCount; }

 private:
  static constexpr double kDecay = 0.85;
  static constexpr double kMinSegmentCount = 20;
  static constexpr double kMinLostCount = 1.2;
  static constexpr double kMinLossRatio = 0.02;
  // Above the 40 ms by which Linux delays an acknowledgement.
  static constexpr Duration kMinQueueingDelay = 55ms;

  TcpSegmentCounts previous_;
  double sent_count_ = 0;
  double lost_count_ = 0;
  double received_count_ = 0;
  double reordered_count_ = 0;
};

// Counts hosts, because one faulty host may be the peer of most connections.
class HostLossTally {
 public:
  // `peer_address` is "host:port".
  void add_connection(const std::string& peer_address, bool is_lossy) {
    bool& is_host_lossy = lossy_hosts_[peer_address.substr(0, peer_address.rfind(':'))];
    loss_.active_host_count = static_cast<int>(lossy_hosts_.size());
    if (is_lossy && !is_host_lossy) ++loss_.lossy_host_count;
    is_host_lossy |= is_lossy;
  }
  const PacketLoss& get_loss() const { return loss_; }

 private:
  std::map<std::string, bool> lossy_hosts_;
  PacketLoss loss_;
};

// Hosts from which the node only receives would otherwise outvote a loss of its outbound packets.
inline PacketLoss select_worse_loss(const PacketLoss& of_all_hosts, const PacketLoss& of_sent_to) {
  const bool is_worse = of_sent_to.lossy_host_count >= 2 &&
                        of_sent_to.lossy_host_count * of_all_hosts.active_host_count >
                            of_all_hosts.lossy_host_count * of_sent_to.active_host_count;
  return is_worse ? of_sent_to : of_all_hosts;
}

}  // namespace epochgraph
