// The wire number of every message. A number that is listed twice does not compile.
// A message that is deleted leaves its number behind as kRetiredN.
#pragma once

#include <cstdint>
#include <string_view>

#include "io/network.h"

#define EPOCHGRAPH_MESSAGE_TYPES(X)                                                     \
  /* Frames of the transport, which no Messenger sees. */                               \
  X(kHandshake, 0)                                                                      \
  X(kLogClaim, 0xfffd)                                                                  \
  X(kFragment, 0xfffe)                                                                  \
  /* 1 to 19: status and metrics of any server. */                                      \
  X(kServerReportRequest, 1)                                                            \
  X(kServerReport, 2)                                                                   \
  X(kQueryStatisticsRequest, 6)                                                         \
  X(kQueryStatisticsReply, 7)                                                           \
  X(kRetired8, 8)                                                                       \
  X(kRetired9, 9)                                                                       \
  X(kDiscoveryRequest, 10)                                                              \
  X(kStorageDiscoveryReply, 11)                                                         \
  X(kGatewayDiscoveryReply, 12)                                                         \
  X(kLinkStateRequest, 13)                                                              \
  X(kLinkStateReply, 14)                                                                \
  X(kReadinessAnnouncement, 15)                                                         \
  X(kRetired16, 16)                                                                     \
  X(kVersionRequest, 18)                                                                \
  X(kVersionReply, 19)                                                                  \
  /* 20 to 49: sequencer and sequencer. transport/log_binding.cc relies on 20 to 30. */ \
  X(kRaftVoteRequest, 20)                                                               \
  X(kRaftVoteReply, 21)                                                                 \
  X(kRaftAppendRequest, 22)                                                             \
  X(kRaftAppendReply, 23)                                                               \
  X(kRaftSnapshotChunk, 24)                                                             \
  X(kRaftSnapshotReply, 25)                                                             \
  X(kRaftResignation, 26)                                                               \
  X(kRaftHeartbeat, 27)                                                                 \
  X(kRetired28, 28)                                                                     \
  X(kPeerUpdate, 30)                                                                    \
  X(kForwardedStatistics, 31)                                                           \
  X(kForwardedProgress, 32)                                                             \
  X(kForwardedPosition, 33)                                                             \
  X(kMemberHeadroom, 39)                                                                \
  X(kUptimeRequest, 40)                                                                 \
  X(kUptimeReply, 41)                                                                   \
  X(kMemberPing, 46)                                                                    \
  X(kMemberPong, 47)                                                                    \
  /* 50 to 69: sequencer and storage node. */                                           \
  X(kSubscribe, 50)                                                                     \
  X(kEpochDelivery, 51)                                                                 \
  X(kSubscriptionRefusal, 52)                                                           \
  X(kUnsubscribe, 53)                                                                   \
  X(kProgressReport, 54)                                                                \
  X(kReplicaStatistics, 55)                                                             \
  X(kDivergenceNotice, 56)                                                              \
  X(kSlicePart, 57)                                                                     \
  X(kDeliveryPending, 58)                                                               \
  X(kRetired59, 59)                                                                     \
  X(kRetired60, 60)                                                                     \
  X(kDisputeNotice, 61)                                                                 \
  X(kCopyOrigins, 62)                                                                   \
  X(kCapacityReport, 63)                                                                \
  X(kIndexPageRequest, 64)                                                              \
  X(kIndexPage, 65)                                                                     \
  X(kEdgePageRequest, 66)                                                               \
  X(kEdgePageReply, 67)                                                                 \
  X(kHubStatistics, 68)                                                                 \
  X(kNeighborClaims, 69)                                                                \
  /* 70 to 99: sequencer and gateway. */                                                \
  X(kLeaderAnnouncement, 70)                                                            \
  X(kSubmitBatch, 71)                                                                   \
  X(kSubmitCommand, 72)                                                                 \
  X(kSubmitReply, 73)                                                                   \
  X(kFreshnessProbe, 74)                                                                \
  X(kFreshnessReply, 75)                                                                \
  X(kFeedSubscribe, 76)                                                                 \
  X(kFeedUpdate, 77)                                                                    \
  X(kClusterStatusRequest, 78)                                                          \
  X(kClusterStatusReply, 79)                                                            \
  X(kStreamStateRequest, 80)                                                            \
  X(kStreamStateReply, 81)                                                              \
  X(kRelayedSubmitBatch, 86)                                                            \
  X(kRelayedSubmitCommand, 87)                                                          \
  X(kRelayedSubmitReply, 88)                                                            \
  X(kRelayedFreshnessProbe, 89)                                                         \
  X(kRelayedFreshnessReply, 90)                                                         \
  X(kSubmissionMark, 95)                                                                \
  X(kGatewayHeadroom, 97)                                                               \
  /* 100 to 119: gateway and storage node. */                                           \
  X(kReadRequest, 100)                                                                  \
  X(kReadReply, 101)                                                                    \
  X(kReadCancel, 102)                                                                   \
  X(kReadDeferred, 103)                                                                 \
  X(kEpochLease, 104)                                                                   \
  X(kReadHeld, 105)                                                                     \
  X(kReplyRouteAnnouncement, 106)                                                       \
  X(kDelayProbe, 108)                                                                   \
  X(kDelayProbeReply, 109)                                                              \
  X(kAggregateRequest, 110)                                                             \
  X(kAggregateReport, 111)                                                              \
  X(kRunDelivery, 112)                                                                  \
  X(kRunReceipt, 113)                                                                   \
  X(kLoadReportRequest, 114)                                                            \
  X(kLoadReport, 115)                                                                   \
  X(kRunRepairRequest, 116)                                                             \
  X(kRunRepairReply, 117)                                                               \
  /* 120 to 139: storage node and storage node. */                                      \
  X(kTransferRequest, 120)                                                              \
  X(kTransferBatch, 121)                                                                \
  X(kTransferRefusal, 122)                                                              \
  X(kTransferEnd, 123)                                                                  \
  X(kTransferPending, 124)

namespace epochgraph {

enum class MessageType : std::uint16_t {
#define EPOCHGRAPH_ENUMERATOR(name, number) name = (number),
  EPOCHGRAPH_MESSAGE_TYPES(EPOCHGRAPH_ENUMERATOR)
#undef EPOCHGRAPH_ENUMERATOR
};

constexpr std::uint16_t get_wire_number(MessageType type) {
  return static_cast<std::uint16_t>(type);
}

// A repeated number is a duplicate case label here.
constexpr std::string_view get_message_name(MessageType type) {
  switch (type) {
#define EPOCHGRAPH_CASE(name, number) \
  case MessageType::name:             \
    return std::string_view(#name).substr(1);
    EPOCHGRAPH_MESSAGE_TYPES(EPOCHGRAPH_CASE)
#undef EPOCHGRAPH_CASE
  }
  return "unknown";
}

}  // namespace epochgraph
