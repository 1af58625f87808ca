// The sink records of a stage's small replies, which are merged only after its last round.
//
// A query's state leaves the CPU cache between rounds. A sink that is filled, drained and freed in
// one slice instead uses memory that the previous query has just released, and its final size is
// roughly known in advance.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>
#include "query/query_settings.h"

namespace epochgraph {

class PostponedRecords {
 public:
  // Takes `reply`, whose last `byte_count` bytes are records. Returns false, and leaves it, if the
  // replies would become too large.
  bool try_add_reply(std::string& reply, std::size_t byte_count, const QuerySettings& settings) {
    if (reply_bytes_ + reply.size() > settings.scale_threshold(kMaxReplyBytes)) return false;
    reply_bytes_ += reply.size();
    record_bytes_ += byte_count;
    const std::size_t offset = reply.size() - byte_count;
    replies_.push_back({std::move(reply), offset});
    return true;
  }
  bool is_empty() const { return taken_count_ == replies_.size(); }
  bool has_taken_records() const { return taken_count_ > 0; }
  std::size_t get_record_bytes() const { return record_bytes_; }

  // The records of the next reply. Valid until try_add_reply or clear.
  std::string_view take_records() {
    if (taken_count_ == 0) {
      for (const Reply& reply : replies_) __builtin_prefetch(reply.bytes.data() + reply.offset);
    }
    const Reply& reply = replies_[taken_count_++];
    return std::string_view(reply.bytes).substr(reply.offset);
  }
  void clear() {
    if (replies_.empty()) return;
    replies_.clear();
    taken_count_ = reply_bytes_ = record_bytes_ = 0;
  }

 private:
  static constexpr std::size_t kMaxReplyBytes = 32 << 10;

  struct Reply {
    std::string bytes;
    std::size_t offset = 0;
  };

  std::size_t taken_count_ = 0;
  std::size_t reply_bytes_ = 0;
  std::size_t record_bytes_ = 0;
  absl::InlinedVector<Reply, 4> replies_;
};

}  // namespace epochgraph
