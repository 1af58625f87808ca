// Adapts each partition's share of a fetch to the topic's batches. It does no I/O.
//
// A broker exceeds the share only for a response's first batch, so a share below the batch size
// takes one round trip for each batch, and a small one limits a busy partition. A share far above
// them lets each partition's queue overshoot by that much data times the compression ratio.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epochgraph {

// Totals of one session.
struct FetchVolume {
  std::uint64_t batch_bytes = 0;  // As received.
  // Of the batches that exceeded the share.
  std::uint64_t oversized_count = 0;
  std::uint64_t oversized_bytes = 0;
  std::uint64_t message_bytes = 0;  // After decompression. An estimate, which may decrease.
  // Of the partitions' results that filled over half of the share.
  std::uint64_t full_count = 0;
  std::uint64_t full_bytes = 0;
  std::uint64_t share = 0;
  std::uint64_t partition_count = 1;
};

class FetchSizer {
 public:
  // The share that the batches need, or 0 for the default.
  std::size_t get_min_share() const { return min_share_; }
  void start_session() { window_start_ = {}; }
  // Returns true if the result of get_min_share has changed. `can_grow` is false if the session's
  // share is fixed, or at its maximum.
  bool update_share(const FetchVolume& volume, bool can_grow);

 private:
  std::size_t min_share_ = 0;
  FetchVolume window_start_;
};

}  // namespace epochgraph
