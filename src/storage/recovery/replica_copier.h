// Rebuilds one replica from its peers, for which the log no longer reaches back far enough. Each
// batch is loaded and appended to a checkpoint file on a worker, so the result is durable when it
// is handed over. The first attempt takes sections from all peers at once. If it fails, or before
// cluster version 4, single peers are tried in turn.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <memory>
#include <vector>

#include "storage/recovery/transfer_sink.h"
#include "storage/recovery/transfer_stream.h"

namespace epochgraph::storage {

class ReplicaCopier {
 public:
  struct Handlers {
    // A peer has begun to send the state at a position, so the replica's old state can be freed.
    absl::AnyInvocable<void(EpochPosition)> on_first_batch;
    // Receives nullptr if every peer failed. May destroy the copier.
    absl::AnyInvocable<void(std::unique_ptr<Partition>, EpochPosition)> on_finished;
  };

  // `request` has the partition, the kind and min_epoch.
  ReplicaCopier(StorageContext& context, const TransferRequest& request,
                std::vector<ServerId> peers, ClusterVersion cluster_version, Handlers handlers);

  // These ignore the messages of other transfers.
  void handle_batch(const TransferBatch& batch);
  void handle_pending(const TransferPending& pending);
  void handle_refusal(const TransferRefusal& refusal);
  // The peer of the current attempt, or kSeveralCopySources.
  std::optional<ServerId> get_source() const;
  // True if the disk has stored none of the received batches for a long time.
  bool is_blocked() const;
  // The epoch that is being copied; 0 before the first batch.
  Epoch get_epoch() const { return sink_ ? position_.epoch : Epoch(); }

 private:
  struct OfferingPeer {
    ServerId server;
    std::optional<TransferOffer> offer;
  };

  void request_offers();
  void start_sections_if_ready();
  void start_sections();
  void try_next_peer();
  void add_stream(ServerId peer, TransferRequest request);
  // Ends the attempt, and does not ask `peer` again.
  void exclude_peer(ServerId peer);
  void handle_stored(TransferStream& stream, Result<std::unique_ptr<Partition>> partition);

  StorageContext& context_;
  const TransferRequest request_;
  std::vector<ServerId> remaining_peers_;
  Handlers handlers_;
  std::map<std::uint64_t, OfferingPeer>
      offering_peers_;  // By transfer id, until the first attempt.
  std::uint64_t offered_graph_bytes_ = 0;
  // The current attempt.
  std::map<std::uint64_t, TransferStream> streams_;  // By transfer id.
  EpochPosition position_;
  std::shared_ptr<TransferSink> sink_;
  int unstored_batch_count_ = 0;
  MonotonicTime store_start_time_;  // Of the first unstored batch.
  std::optional<TaskScope> attempt_scope_{std::in_place};
  OwnedTimer offer_timer_;
};

}  // namespace epochgraph::storage
