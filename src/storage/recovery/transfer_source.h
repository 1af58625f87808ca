// The sending side of rpc/transfer_messages.h. It serializes from memory, so a transfer neither
// waits for a checkpoint nor reads the disk. The pin of a transfer keeps all later versions in
// memory, so without spare memory the rest is serialized to a file at full speed, and sent from it.
// If the disk has no room for that file either, the rest is sent at full speed.
// Threads: the event loop's.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "rpc/transfer_messages.h"
#include "storage/recovery/batch_producer.h"
#include "storage/replica_set.h"
#include "storage/spill_queue.h"

namespace epochgraph::storage {

// The rate limit of a server whose largest replica has `graph_bytes`.
std::int64_t compute_transfer_rate(const StorageSettings& settings, std::uint64_t graph_bytes);

class TransferSource {
 public:
  TransferSource(StorageContext& context, const ReplicaSet& replica_set);

  void handle_request(ServerId sender, const TransferRequest& request);
  void handle_end(const TransferEnd& end) { sessions_.erase(end.transfer_id); }
  // Ends the transfers whose lease has run out. Called periodically.
  void expire_sessions();
  // Moves the rest of each transfer to the disk if no memory is spare. Called periodically.
  void handle_memory_shortage();

 private:
  struct Session {
    ServerId receiver;
    EpochPosition position;
    std::unique_ptr<BatchProducer> producer;  // Null after the last batch.
    std::optional<EpochPin> offered_pin;      // Replaces `producer` in the session of an offer.
    MonotonicTime last_request_time;
    std::uint64_t produced_count = 0;
    std::string last_batch;
    bool is_batch_requested = false;
    bool is_paced = true;
    // Both are present once the transfer is spilled: the batches after `last_batch`, and the rate
    // limit's delay of the first.
    std::optional<SpillQueue> spilled_batches;
    std::optional<OwnedTimer> pacing_timer;

    bool has_more_batches() const {
      return producer || (spilled_batches && !spilled_batches->is_empty());
    }
  };

  // Returns nullptr if the request must be refused.
  Session* start_session(ServerId sender, const TransferRequest& request);
  // Starts the production or the sending of a batch, whichever is due.
  void advance_session(std::uint64_t transfer_id, Session& session);
  void send_next_batch(std::uint64_t transfer_id, Session& session, std::string batch);
  void send_last_batch(std::uint64_t transfer_id, const Session& session);

  StorageContext& context_;
  const ReplicaSet& replica_set_;
  RateLimiter rate_limiter_;
  std::map<std::uint64_t, Session> sessions_;
};

}  // namespace epochgraph::storage
