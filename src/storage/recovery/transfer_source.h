// The sending side of rpc/transfer_messages.h. It serializes from memory, so a transfer neither
// waits for a checkpoint nor reads the disk.
// Threads: the event loop's.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/transfer_messages.h"
#include "storage/recovery/batch_producer.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

class TransferSource {
 public:
  TransferSource(StorageContext& context, const ReplicaSet& replica_set);

  void handle_request(ServerId sender, const TransferRequest& request);
  void handle_end(const TransferEnd& end) { sessions_.erase(end.transfer_id); }
  // Ends the transfers whose lease has run out. Called periodically.
  void expire_sessions();

 private:
  struct Session {
    ServerId receiver;
    EpochPosition position;
    std::unique_ptr<BatchProducer> producer;  // Null after the last batch.
    MonotonicTime last_request_time;
    std::uint64_t produced_count = 0;
    std::string last_batch;
  };

  // Returns nullptr if the request must be refused.
  Session* start_session(ServerId sender, const TransferRequest& request);
  void send_last_batch(std::uint64_t transfer_id, const Session& session);

  StorageContext& context_;
  const ReplicaSet& replica_set_;
  RateLimiter rate_limiter_;
  std::map<std::uint64_t, Session> sessions_;
};

}  // namespace epochgraph::storage
