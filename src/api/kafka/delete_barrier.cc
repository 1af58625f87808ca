#include "api/kafka/delete_barrier.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "base/check.h"
#include "model/record.h"

namespace epochgraph {
namespace {

constexpr std::size_t kSeveralPartitions = std::numeric_limits<std::size_t>::max();
// Bounds each table to about 4 MiB.
constexpr std::size_t kMaxTrackedNodeCount = 200'000;

}  // namespace

std::uint64_t hash_node(const NodeReference& node) {
  return absl::HashOf(node.label.value, node.id.bits, node.id.text);
}

NodeAccesses list_node_accesses(std::string_view records) {
  NodeAccesses accesses;
  for (ByteReader reader(records); !reader.is_at_end();) {
    Record record;
    GRAPH_CHECK(decode_record_for_routing(reader.read_string(), record),
                "the event parser wrote a malformed record");
    if (record.operation == Operation::kDeleteNode)
      accesses.deleted.push_back(hash_node(record.node));
    if (record.operation == Operation::kUpsertNode || record.operation == Operation::kUpsertEdge)
      accesses.upserted.push_back(hash_node(record.node));
    if (record.operation == Operation::kUpsertEdge)
      accesses.upserted.push_back(hash_node(record.target));
  }
  return accesses;
}

bool DeleteBarrier::add_message(std::size_t partition, const NodeAccesses& accesses) {
  const auto has_conflict = [&](const auto& nodes, const AccessTable& table) {
    return std::ranges::any_of(nodes, [&](std::uint64_t node) {
      const auto entry = table.find(node);
      return entry != table.end() && entry->second != partition;
    });
  };
  const auto record_accesses = [&](const auto& nodes, AccessTable& table) {
    for (const std::uint64_t node : nodes) {
      std::size_t& owner = table.try_emplace(node, partition).first->second;
      if (owner != partition) owner = kSeveralPartitions;
    }
  };
  const bool needs_barrier = has_conflict(accesses.deleted, upserts_) ||
                             has_conflict(accesses.upserted, deletes_) ||
                             (has_unknown_message_ && !accesses.deleted.empty()) ||
                             (has_unknown_delete_ && !accesses.upserted.empty()) ||
                             deletes_.size() + upserts_.size() >= kMaxTrackedNodeCount;
  if (needs_barrier) {
    deletes_.clear();
    upserts_.clear();
    has_unknown_message_ = has_unknown_delete_ = false;
  }
  record_accesses(accesses.deleted, deletes_);
  record_accesses(accesses.upserted, upserts_);
  return needs_barrier;
}

}  // namespace epochgraph
