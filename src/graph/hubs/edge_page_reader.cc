#include "graph/hubs/edge_page_reader.h"

#include <set>

#include "base/codec.h"

namespace epochgraph {
namespace {

// The owner's work for a copy, which is more than that of reading it.
constexpr WorkBudget kCopyCost = 50;
constexpr std::size_t kBytesPerWorkUnit = 4;

// It names its list, since the schema may gain lists between two pages.
struct PageCursor {
  AdjacencyKey list;
  ScanCursor edges;
};

std::set<AdjacencyKey> list_adjacency_keys(const Schema& schema, LabelId label) {
  std::set<AdjacencyKey> keys;
  for (EdgeTypeId type; type.value < schema.edge_types.size(); ++type) {
    for (const EndpointPair& pair : schema.get_edge_type(type).endpoints) {
      if (pair.from == label) keys.insert({type, EdgeDirection::kOutgoing, pair.to});
      if (pair.to == label) keys.insert({type, EdgeDirection::kIncoming, pair.from});
    }
  }
  return keys;
}

class EdgePageReader {
 public:
  EdgePageReader(const Snapshot& snapshot, const NodeKey& hub, WorkBudget budget)
      : snapshot_(snapshot),
        schema_(snapshot.get_catalog()->schema),
        hub_(hub),
        lists_(list_adjacency_keys(schema_, hub.label)),
        budget_(budget),
        page_{snapshot.get_epoch(), snapshot.get_timestamp()} {}

  std::optional<EdgePage> scan_lists(PageCursor cursor) {
    for (auto list = lists_.lower_bound(cursor.list); list != lists_.end(); ++list) {
      // The cursor is from an earlier epoch. Copying an edge twice is harmless.
      if (!snapshot_.has_stable_edge_order(list->edge_type)) return std::nullopt;
      if (*list != cursor.list || !snapshot_.can_resume_edge_scan(list->edge_type, cursor.edges))
        cursor = {*list};
      while (budget_ > 0 && !cursor.edges.is_done()) {
        snapshot_.scan_edges({hub_, *list}, cursor.edges, budget_, [&](const EdgeView& edge) {
          copy_edge(*list, edge);
          return budget_ > 0;
        });
      }
      if (cursor.edges.is_done()) continue;
      page_.next_cursor = encode_to_string(cursor);
      break;
    }
    return take_page();
  }

  std::optional<EdgePage> find_edges(std::string_view identities) {
    Record record;
    for (ByteReader reader(identities); budget_ > 0 && !reader.is_at_end();) {
      const std::string_view identity = reader.read_string();
      const std::optional<EdgeCopyHeader> header = decode_edge_copy(identity, record);
      if (!header) return std::nullopt;
      const bool is_outgoing = header->from == hub_;
      const NodeKey& neighbor = is_outgoing ? header->to : header->from;
      const AdjacencyKey list{record.edge_type,
                              is_outgoing ? EdgeDirection::kOutgoing : EdgeDirection::kIncoming,
                              neighbor.label};
      const std::size_t previous_size = page_.copies.size();
      if (lists_.contains(list))
        copy_edges({hub_, list, neighbor, ValueRange::make_equal(record.edge_id)});
      if (page_.copies.size() == previous_size) ByteWriter(page_.copies).write_string(identity);
    }
    return take_page();
  }

 private:
  void copy_edges(const EdgeScan& scan) {
    WorkBudget scan_budget = kUnlimitedWork;
    ScanCursor cursor;
    snapshot_.scan_edges(scan, cursor, scan_budget, [&](const EdgeView& edge) {
      copy_edge(scan.list, edge);
      return true;
    });
    budget_ -= kUnlimitedWork - scan_budget;
  }

  void copy_edge(const AdjacencyKey& list, const EdgeView& edge) {
    Record record{Operation::kUpsertEdge, {}, {}, list.edge_type, edge.get_id()};
    const auto& definitions = schema_.get_edge_type(list.edge_type).properties;
    const std::size_t property_count = definitions.size();
    std::size_t text_size = 0;
    for (PropertyId property; property.value < property_count; ++property) {
      if (definitions[property.value].is_dropped) continue;
      const Scalar value = edge.get_property(property);
      if (!value.is_null()) record.properties.push_back({property, value});
      text_size += value.text.size();
    }
    const std::size_t size = text_size + record.edge_id.text.size();
    charge_work(budget_,
                kCopyCost + static_cast<WorkBudget>(property_count + size / kBytesPerWorkUnit));
    has_oversized_edge_ = has_oversized_edge_ || text_size > kMaxCopiedEdgeBytes;
    if (has_oversized_edge_) return;
    EdgeCopyHeader header{EdgeCopyKind::kReplace, hub_, edge.get_neighbor()};
    if (list.direction == EdgeDirection::kIncoming) std::swap(header.from, header.to);
    append_edge_copy(header, std::move(record), page_.copies);
  }

  std::optional<EdgePage> take_page() {
    return has_oversized_edge_ ? std::nullopt : std::optional(std::move(page_));
  }

  const Snapshot& snapshot_;
  const Schema& schema_;
  const NodeKey hub_;
  const std::set<AdjacencyKey> lists_;
  WorkBudget budget_;
  EdgePage page_;
  bool has_oversized_edge_ = false;
};

}  // namespace

std::optional<EdgePage> read_edge_page(const Snapshot& snapshot, const EdgePageQuery& query,
                                       WorkBudget budget) {
  const Result<PageCursor> cursor =
      query.cursor.empty() ? PageCursor() : decode_from_string<PageCursor>(query.cursor);
  if (!cursor || snapshot.get_epoch() < query.min_epoch ||
      snapshot.get_catalog()->merging_node != query.hub || !snapshot.can_scan_edges(query.hub)) {
    return std::nullopt;
  }
  EdgePageReader reader(snapshot, query.hub, budget);
  return query.identities.empty() ? reader.scan_lists(*cursor)
                                  : reader.find_edges(query.identities);
}

}  // namespace epochgraph
