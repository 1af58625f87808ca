// The receiving side of rpc/transfer_messages.h for one peer: flow control, ordering, repetition of
// requests, and detection of a silent peer.
// Threads: the event loop's.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "rpc/transfer_messages.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class TransferStream {
 public:
  // Asks for an offer. `on_timeout` destroys the stream.
  TransferStream(StorageContext& context, ServerId peer, const TransferRequest& request,
                 Task on_timeout);

  ServerId get_peer() const { return peer_; }
  const std::optional<TransferPending>& get_offer() const { return offer_; }
  bool is_section_complete() const { return is_section_complete_; }

  void handle_offer(const TransferPending& offer);
  // Requires an offer, and that the previous section is complete.
  void request_section(Epoch epoch, std::uint32_t index, std::uint32_t count);
  // Returns the section's next batches, in order. Each takes a slot of the window until
  // release_batch.
  std::vector<std::string> receive_batch(const TransferBatch& batch);
  void release_batch();
  // Sends no further request.
  void end_transfer();

 private:
  struct EarlyBatch {
    std::string bytes;
    bool is_last = false;
  };

  void send_request(bool is_batch_missing = false);
  void handle_timer();

  StorageContext& context_;
  const ServerId peer_;
  TransferRequest request_;
  Task on_timeout_;
  std::optional<TransferPending> offer_;
  std::map<std::uint64_t, EarlyBatch> early_batches_;  // By batch number.
  std::uint64_t unreleased_batch_count_ = 0;
  int timeout_count_ = 0;  // Since the peer's last message.
  bool is_section_complete_ = false;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
