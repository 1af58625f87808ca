// The receiving side of one transfer: it requests the batches in order, repeats a request that got
// no answer, and gives up on a silent peer.
// Threads: the event loop's.
#pragma once

#include "rpc/transfer_messages.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class TransferStream {
 public:
  // Sends the first request. `on_timeout` may destroy the stream.
  TransferStream(StorageContext& context, ServerId peer, const TransferRequest& request,
                 Task on_timeout);

  ServerId get_peer() const { return peer_; }
  const TransferRequest& get_request() const { return request_; }
  bool has_last_batch() const { return has_last_batch_; }
  // True if `batch` is intact and the one that was requested.
  bool is_next_batch(const TransferBatch& batch) const;

  void handle_pending();
  // The next batch has arrived but cannot be stored now. It is requested again until the timeout.
  void postpone_batch() { has_peer_answered_ = true; }
  // Each accepted batch is released once it is stored.
  void accept_batch(bool is_last);
  void release_batch();
  void end_transfer();

 private:
  void send_request(bool is_receiving = false);
  void handle_timer();

  StorageContext& context_;
  const ServerId peer_;
  TransferRequest request_;
  Task on_timeout_;
  int unanswered_request_count_ = 0;
  int unstored_batch_count_ = 0;
  bool has_peer_answered_ = false;
  bool has_last_batch_ = false;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
