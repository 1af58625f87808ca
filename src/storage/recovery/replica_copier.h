// Rebuilds one replica for which the log no longer reaches back far enough. All peers that have the
// chosen epoch send sections of it at once, and the result is durable when it is handed over. If a
// peer fails, the copy starts again without it.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <vector>

#include "storage/recovery/transfer_sink.h"
#include "storage/recovery/transfer_stream.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class ReplicaCopier {
 public:
  struct Handlers {
    // A peer has begun to send, so the replica's old state can be freed.
    Task on_first_batch;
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
  // The epoch that is being copied; 0 until it is chosen.
  Epoch get_epoch() const { return sink_ ? position_.epoch : Epoch(); }

 private:
  void start_attempt();
  void remove_streams(absl::FunctionRef<bool(const TransferStream&)> predicate);
  void exclude_peer(std::uint64_t transfer_id);
  void start_copy_if_ready();
  // Chooses the epoch from the offers, of which there is at least one.
  void start_copy();
  void assign_next_section(TransferStream& stream);
  void handle_stored(TransferStream& stream, Result<std::unique_ptr<Partition>> partition);
  void handle_error(ServerId peer, const Error& error);

  StorageContext& context_;
  TransferRequest request_;
  std::vector<ServerId> usable_peers_;
  Handlers handlers_;
  bool uses_single_peer_ = false;
  // The current attempt.
  std::map<std::uint64_t, TransferStream> streams_;  // By transfer id.
  std::unique_ptr<TransferSink> sink_;               // Null while offers are collected.
  EpochPosition position_;
  std::uint32_t section_count_ = 0;
  std::uint32_t next_section_index_ = 0;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
