#include "gateway/query/reply_tree.h"

#include <algorithm>

#include "query/subrequest/hop_forwarding.h"

namespace epochgraph {

void ReplyTree::add_reply(ReadReply&& reply) {
  nodes_.push_back({reply.branch_id, std::string(reply.payload), std::move(reply.branches)});
}

const ReplyTree::Node* ReplyTree::find_node(std::uint64_t branch_id) const {
  const auto node = std::ranges::find(nodes_, branch_id, &Node::branch_id);
  return node == nodes_.end() ? nullptr : &*node;
}

std::vector<ServerId> ReplyTree::list_awaited_servers() const {
  std::vector<ServerId> servers;
  append_awaited_servers(*find_node(0), servers);
  return servers;
}

void ReplyTree::append_awaited_servers(const Node& node, std::vector<ServerId>& servers) const {
  for (const ReadBranch& branch : node.branches) {
    const Node* child = find_node(branch.branch_id);
    child != nullptr ? append_awaited_servers(*child, servers) : servers.push_back(branch.server);
  }
}

std::string ReplyTree::merge_replies() const {
  const Node& root = *find_node(0);
  ReplyMerger merger;
  if (!merger.try_add_reply(root.payload)) return {};  // The coordinator reports it as malformed.
  merge_branches(root, merger);
  return merger.encode_reply();
}

void ReplyTree::merge_branches(const Node& node, ReplyMerger& merger) const {
  for (const ReadBranch& branch : node.branches) {
    const Node* child = find_node(branch.branch_id);
    if (child != nullptr && merger.try_add_reply(child->payload)) {
      merge_branches(*child, merger);
    } else {
      merger.add_rows(branch.rows);
    }
  }
}

}  // namespace epochgraph
