#include "io/tcp_probe.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace epochgraph {

namespace {

// TCP_SYN_SENT of <netinet/tcp.h>, whose tcp_info lacks the newer fields.
constexpr std::uint8_t kSynSentState = 2;

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  return info;
}

}  // namespace

TcpSegmentCounts count_tcp_segments(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups,
          info.tcpi_data_segs_in, info.tcpi_rcv_ooopack,
          (info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt)) * 1us};
}

Duration get_min_round_trip_time(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return info.tcpi_min_rtt == UINT32_MAX ? Duration() : info.tcpi_min_rtt * 1us;
}

TcpPathState probe_tcp_path(int descriptor) {
  int unacknowledged_bytes = 0;
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size) != 0 ||
      ioctl(descriptor, SIOCOUTQ, &unacknowledged_bytes) != 0) {
    return TcpPathState::kUnreachable;
  }
  if (info.tcpi_state == kSynSentState) return TcpPathState::kConnecting;
  if (unacknowledged_bytes == 0) return TcpPathState::kAcknowledged;
  // A receiver that is out of buffer space drops segments but keeps sending acknowledgements. It
  // rate-limits its answers to window probes to one per 500 ms, hence the third probe.
  constexpr std::uint32_t kMinSilenceMs = 500;
  const bool is_unanswered = info.tcpi_retransmits >= 2 || info.tcpi_probes >= 3;
  return is_unanswered && info.tcpi_last_ack_recv >= kMinSilenceMs ? TcpPathState::kUnreachable
                                                                   : TcpPathState::kInFlight;
}

}  // namespace epochgraph
