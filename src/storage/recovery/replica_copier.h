// Rebuilds one replica from a peer, for which the log no longer reaches back far enough. Each batch
// is loaded and appended to a checkpoint file on a worker, so the result is durable when it is
// handed over. Peers are tried in turn.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <vector>

#include "rpc/transfer_messages.h"
#include "storage/recovery/checkpoint_file.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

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
                std::vector<ServerId> peers, Handlers handlers);

  // These ignore the messages of other transfers.
  void handle_batch(const TransferBatch& batch);
  void handle_pending(const TransferPending& pending);
  void handle_refusal(const TransferRefusal& refusal);
  std::optional<ServerId> get_peer() const { return peer_; }
  // True if the disk has stored none of the received batches for a long time.
  bool is_blocked() const;
  // The epoch that is being copied; 0 before the first batch.
  Epoch get_epoch() const { return sink_ ? position_.epoch : Epoch(); }

 private:
  // Used only on the worker.
  struct Sink {
    CheckpointHeader header;
    CheckpointFileWriter file;
    CheckpointLoader loader;
    Status status;

    Result<std::unique_ptr<Partition>> store_batch(std::string_view batch, bool is_last);
  };

  void try_next_peer();
  void send_request(bool is_receiving = false);
  void handle_timer();
  void handle_stored(Result<std::unique_ptr<Partition>> partition);

  StorageContext& context_;
  TransferRequest request_;
  std::vector<ServerId> remaining_peers_;
  Handlers handlers_;
  // The current attempt.
  std::optional<ServerId> peer_;
  EpochPosition position_;
  std::shared_ptr<Sink> sink_;
  int unanswered_request_count_ = 0;
  int unstored_batch_count_ = 0;
  MonotonicTime store_start_time_;  // Of the first unstored batch.
  bool has_peer_answered_ = false;
  bool has_last_batch_ = false;
  std::optional<TaskScope> attempt_scope_;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
