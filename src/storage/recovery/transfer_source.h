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
    EpochPin pin;
    TransferPending offer;
    MonotonicTime last_request_time;
    std::optional<std::uint32_t> section_index;
    std::unique_ptr<BatchProducer> producer;  // Null after the section's last batch.
    std::map<std::uint64_t, std::string> unacknowledged_batches;  // By batch number.
    std::uint64_t produced_count = 0;
    std::uint64_t end_batch_number = 0;
  };

  // These return nullptr or false if the request must be refused.
  Session* start_session(ServerId sender, const TransferRequest& request);
  bool start_section(Session& session, const TransferRequest& request);
  void fill_window(Session& session);
  void send_batch(const Session& session, std::uint64_t batch_number);

  StorageContext& context_;
  const ReplicaSet& replica_set_;
  RateLimiter rate_limiter_;
  std::map<std::uint64_t, Session> sessions_;
};

}  // namespace epochgraph::storage
