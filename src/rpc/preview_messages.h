// The delivery of an epoch during its commit, which extends rpc/log_messages.h.
//
// A member sends EpochPreview to a server that reports directly to the leader, as soon as it has
// the uncommitted entry. The server only stores it. After the commit the leader sends CommitNotice,
// and the server accepts the previews up to that position. The chain hash covers an epoch's whole
// history, so no notice matches a preview of an entry that another leader has replaced.
// The member later sends a notice too, instead of an EpochDelivery. If that one finds no preview, a
// message was lost, and the server subscribes again.
#pragma once

#include "rpc/log_messages.h"

namespace epochgraph {

// A member previews at most this many epochs after its last committed one.
inline constexpr std::size_t kMaxPreviewCount = 8;

struct EpochPreview {
  static constexpr MessageType kType = 59;
  static constexpr MessageType kChannel = EpochDelivery::kType;
  std::uint64_t subscription_id = 0;
  DeliveredEpoch epoch;
};

struct CommitNotice {
  static constexpr MessageType kType = 60;
  static constexpr MessageType kChannel = EpochDelivery::kType;
  std::optional<std::uint64_t> subscription_id;  // Present if the sender has sent the previews.
  EpochPosition position;
  // As in EpochDelivery.
  Epoch closed_epoch;
  Epoch horizon;
  std::optional<ServerId> leader;
};

}  // namespace epochgraph
