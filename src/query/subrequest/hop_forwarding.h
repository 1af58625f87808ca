// Lets a storage server send the rows of a small reply directly to their next partitions. The
// replies of the resulting tree of sub-requests merge into one, so to the coordinator the first
// server only seems to have read more partitions. No I/O. See journal/design/hop-forwarding.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "query/plan/plan_cache.h"

namespace epochgraph {

struct ForwardedRequest {
  ServerId server;
  PartitionId partition;
  std::string request;     // For FragmentExecution.
  std::string reply_rows;  // The same rows, for ReplyMerger::add_rows if the request fails.
};

struct SplitReply {
  std::vector<ForwardedRequest> requests;
  std::string remaining_reply;  // Without the forwarded rows.
};

struct ForwardingTargets {
  std::span<const ServerId> servers;  // A row goes to the first one that hosts its partition.
  std::size_t max_request_count = 0;
};

// `reply` is FragmentExecution's reply to `request`, under the catalog of `catalog_version`.
// Returns nullopt unless it has rows, and all of them can be forwarded.
std::optional<SplitReply> split_reply(PlanCache& plan_cache, Epoch catalog_version,
                                      std::string_view request, std::string_view reply,
                                      const ForwardingTargets& targets);

class ReplyMerger {
 public:
  // Returns false, and adds nothing, if `reply` is an error or has a form that cannot be merged.
  bool try_add_reply(std::string_view reply);
  // Returns the rows of a ForwardedRequest to the coordinator, which sends them in its next round.
  void add_rows(std::string_view reply_rows) { rows_ += reply_rows; }
  std::string encode_reply() const;

 private:
  std::string rows_;
  std::string records_;
  std::uint64_t edge_count_ = 0;
  std::uint64_t node_count_ = 0;
  bool is_plan_missing_ = false;
};

}  // namespace epochgraph
