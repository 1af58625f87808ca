// Collects the replies of one sub-request and of the branches that storage servers forwarded.
// A reply counts only if a counted reply lists its branch, so a duplicated request adds no rows.
#pragma once

#include <string>
#include <vector>

#include "rpc/read_messages.h"

namespace epochgraph {

class ReplyMerger;

class ReplyTree {
 public:
  // Replies may arrive in any order. The root has branch_id 0.
  void add_reply(ReadReply&& reply);
  bool has_root() const { return find_node(0) != nullptr; }
  // The servers of the listed branches that have not replied. Requires has_root().
  std::vector<ServerId> list_awaited_servers() const;
  // One reply for the coordinator. It has the input rows of the branches that failed or have not
  // replied, so it is valid at any time. Requires has_root().
  std::string merge_replies() const;

 private:
  struct Node {
    std::uint64_t branch_id = 0;
    std::string payload;  // Empty after a refusal.
    std::vector<ReadBranch> branches;
  };

  const Node* find_node(std::uint64_t branch_id) const;
  void append_awaited_servers(const Node& node, std::vector<ServerId>& servers) const;
  void merge_branches(const Node& node, ReplyMerger& merger) const;

  std::vector<Node> nodes_;
};

}  // namespace epochgraph
