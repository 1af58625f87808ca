#include "query/coordinator/shortest_path.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "query/coordinator/resumable_task.h"
#include "query/execution/evaluator.h"
#include "query/execution/graph_values.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

// The edges of a node above this degree are fetched only if the other side is no cheaper.
constexpr std::int64_t kHubDegree = 1024;
constexpr std::int64_t kAnyDegree = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t kMaxSpeculativeFrontier = 16;

using EdgeList = std::vector<Value>;

// The search from one end.
struct SearchSide {
  struct Visit {
    std::uint32_t depth = 0;
    absl::InlinedVector<Value, 1> parent_edges;
  };

  SearchSide(const Value& start, const PlanExpression& adjacency_subquery)
      : subquery(adjacency_subquery), frontier{start}, adjacencies(1) {
    visits[start.get_node_key()] = {};
  }

  const PlanExpression& subquery;
  std::vector<Value> frontier;
  std::vector<Value> adjacencies;  // By frontier node; null until it is fetched.
  double hub_edge_count = 0;
  std::uint32_t depth = 0;
  absl::flat_hash_map<NodeKey, Visit> visits;
};

bool holds_only_degree(const Value& adjacency) {
  return adjacency.is_list() && !adjacency.get_elements().empty() &&
         adjacency.get_elements()[0].is_int();
}

}  // namespace

class ShortestPathFinder::Search {
 public:
  Search(ShortestPathFinder& finder, const PlanExpression& expression, const Value& source,
         const Value& target)
      : context_(finder.context_),
        evaluator_(finder.evaluator_),
        expression_(expression),
        options_(expression.shortest_path),
        forward_(source, expression.operands[2]),
        backward_(target, expression.operands[3]),
        memory_(finder.context_) {
    if (source.get_node_key() == target.get_node_key()) meeting_nodes_.push_back(source);
    exclude_edges(evaluator_.evaluate(expression.operands[4]));
  }
  ~Search() { memory_.release_all(); }

  // Returns true once the search has ended.
  bool resume_search() { return task_.resume_task(); }
  Value take_paths() { return Value::make_list(std::move(paths_)); }

 private:
  void exclude_edges(const Value& edges) {
    if (edges.is_edge()) excluded_edges_.insert(edges);
    if (!edges.is_list()) return;
    for (const Value& element : edges.get_elements()) exclude_edges(element);
  }

  bool must_yield() {
    if (context_.budget > 0) return false;
    evaluator_.yield_row();
    return true;
  }

  ResumableTask run_search() {
    memory_.add_bytes(sizeof(Search));
    while (meeting_nodes_.empty() && forward_.depth + backward_.depth < options_.max_length) {
      // The smaller frontier advances, unless its hubs cost more than the other frontier.
      const bool is_forward_smaller = std::pair(forward_.frontier.size(), forward_.depth) <=
                                      std::pair(backward_.frontier.size(), backward_.depth);
      SearchSide* side = is_forward_smaller ? &forward_ : &backward_;
      SearchSide* other = is_forward_smaller ? &backward_ : &forward_;
      if (side->frontier.empty()) co_return;
      request_speculatively(*side, *other);
      for (auto task = fetch_frontier(*side, hub_degree_); !task.resume_task();) {
        co_await std::suspend_always();
      }
      if (side->hub_edge_count > static_cast<double>(other->frontier.size())) {
        for (auto task = fetch_frontier(*other, hub_degree_); !task.resume_task();) {
          co_await std::suspend_always();
        }
        if (other->hub_edge_count < side->hub_edge_count) std::swap(side, other);
      }
      for (auto task = advance_frontier(*side, *other); !task.resume_task();) {
        co_await std::suspend_always();
      }
    }
    if (meeting_nodes_.empty()) co_return;
    if (expression_.operands.size() == 5) co_return list_paths();

    // A predicate on the whole path may reject the shortest ones, so longer ones are enumerated.
    for (std::int64_t length = forward_.depth + backward_.depth;
         length <= options_.max_length && paths_.empty(); ++length) {
      Value candidates;
      while ((candidates = evaluate_subquery(expression_.operands[5], {}, length)).is_null()) {
        co_await std::suspend_always();
      }
      if (candidates.get_elements().empty()) co_return;
      for (const Value& edges : candidates.get_elements()) {
        if (edges.is_list() && (options_.finds_all || paths_.empty())) paths_.push_back(edges);
      }
    }
  }

  Value evaluate_subquery(const PlanExpression& subquery, const Value& node, std::int64_t limit) {
    evaluator_.get_frame()[expression_.slot] = node;
    evaluator_.get_frame()[expression_.accumulator] = Value::make_int(limit);
    return evaluator_.evaluate(subquery);
  }

  // If `side` needs a round, a small `other` frontier joins it, which saves the next round.
  void request_speculatively(const SearchSide& side, const SearchSide& other) {
    if (other.frontier.size() > kMaxSpeculativeFrontier ||
        forward_.depth + backward_.depth + 1 == options_.max_length ||
        !evaluate_subquery(side.subquery, side.frontier[0], hub_degree_).is_null()) {
      return;
    }
    for (const Value& node : other.frontier) evaluate_subquery(other.subquery, node, hub_degree_);
  }

  ResumableTask fetch_frontier(SearchSide& side, std::int64_t max_degree) {
    while (true) {
      bool is_complete = true;
      side.hub_edge_count = 0;
      context_.charge_bytes(side.frontier.size() * sizeof(Value));
      for (std::size_t index = 0; index < side.frontier.size(); ++index) {
        Value& adjacency = side.adjacencies[index];
        if (adjacency.is_null() || (max_degree == kAnyDegree && holds_only_degree(adjacency))) {
          if (must_yield()) co_await std::suspend_always();
          adjacency = evaluate_subquery(side.subquery, side.frontier[index], max_degree);
        }
        is_complete &= !adjacency.is_null();
        if (holds_only_degree(adjacency)) {
          side.hub_edge_count += adjacency.get_elements()[0].get_number();
        }
      }
      if (is_complete) co_return;
      co_await std::suspend_always();
    }
  }

  ResumableTask advance_frontier(SearchSide& side, const SearchSide& other) {
    for (auto task = fetch_frontier(side, kAnyDegree); !task.resume_task();) {
      co_await std::suspend_always();
    }
    ++side.depth;
    std::vector<Value> next_frontier;
    for (std::size_t index = 0; index < side.frontier.size(); ++index) {
      for (const Value& edge : side.adjacencies[index].get_elements()) {
        if (must_yield()) co_await std::suspend_always();
        if (!excluded_edges_.empty() && excluded_edges_.contains(edge)) continue;
        const Value& neighbor = get_opposite_node(edge, side.frontier[index]);
        if (!visit_node(side, neighbor, edge)) continue;
        next_frontier.push_back(neighbor);
        if (other.visits.contains(neighbor.get_node_key())) meeting_nodes_.push_back(neighbor);
      }
    }
    side.frontier = std::move(next_frontier);
    side.adjacencies.assign(side.frontier.size(), {});
  }

  // Returns true if `node` is new. For a single path it keeps the least of its parent edges, so
  // that the order in which edges arrive does not matter.
  bool visit_node(SearchSide& side, const Value& node, const Value& edge) {
    context_.charge_work(kRowCost);
    const auto [position, is_new] =
        side.visits.try_emplace(node.get_node_key(), SearchSide::Visit{side.depth});
    auto& [depth, parent_edges] = position->second;
    if (depth != side.depth) return false;
    if (is_new || options_.finds_all) {
      parent_edges.push_back(edge);
      memory_.add_bytes(2 * sizeof(SearchSide::Visit));
    } else if (compare_for_ordering(edge, parent_edges[0]) < 0) {
      parent_edges[0] = edge;
    }
    return is_new;
  }

  void list_paths() {
    if (!options_.finds_all) {
      meeting_nodes_ = {*std::ranges::min_element(meeting_nodes_, {}, &Value::get_node_key)};
    }
    for (const Value& node : meeting_nodes_) {
      const std::vector<EdgeList> second_halves = list_half_paths(backward_, node);
      for (const EdgeList& first_half : list_half_paths(forward_, node)) {
        for (const EdgeList& second_half : second_halves) {
          EdgeList edges(first_half.rbegin(), first_half.rend());
          edges.insert(edges.end(), second_half.begin(), second_half.end());
          evaluator_.count_steps(edges.size() + kRowCost);
          paths_.push_back(Value::make_list(std::move(edges)));
        }
      }
    }
  }

  // The shortest paths from `node` back to the side's start.
  std::vector<EdgeList> list_half_paths(const SearchSide& side, const Value& node) {
    std::vector<std::pair<Value, EdgeList>> pending{{node, {}}};
    std::vector<EdgeList> half_paths;
    while (!pending.empty()) {
      auto [current, edges] = std::move(pending.back());
      pending.pop_back();
      const auto& parent_edges = side.visits.at(current.get_node_key()).parent_edges;
      if (parent_edges.empty()) {
        half_paths.push_back(std::move(edges));
        continue;
      }
      for (const Value& edge : std::span(parent_edges).subspan(1)) {
        evaluator_.count_steps(edges.size() + kRowCost);
        pending.emplace_back(get_opposite_node(edge, current), edges).second.push_back(edge);
      }
      edges.push_back(parent_edges[0]);
      pending.emplace_back(get_opposite_node(parent_edges[0], current), std::move(edges));
    }
    return half_paths;
  }

  ExecutionContext& context_;
  Evaluator& evaluator_;
  const PlanExpression& expression_;
  const ShortestPathOptions& options_;
  const std::int64_t hub_degree_ = context_.settings.scale_threshold(kHubDegree);
  SearchSide forward_;
  SearchSide backward_;
  absl::flat_hash_set<Value, ValueHash, ValueEquivalence> excluded_edges_;
  std::vector<Value> meeting_nodes_;
  std::vector<Value> paths_;
  MemoryAccount memory_;
  ResumableTask task_ = run_search();
};

ShortestPathFinder::ShortestPathFinder(ExecutionContext& context, Evaluator& evaluator)
    : context_(context), evaluator_(evaluator) {}
ShortestPathFinder::~ShortestPathFinder() = default;

void ShortestPathFinder::reset() {
  if (!searches_.empty()) searches_.clear();
}

// Everything of the row that the search depends on.
std::string ShortestPathFinder::encode_search_key(const PlanExpression& expression) const {
  std::string key;
  ByteWriter writer(key);
  const Frame& frame = evaluator_.get_frame();
  writer.write_varint(expression.slot);
  for (const PlanExpression& operand : expression.operands) {
    if (operand.opcode == Opcode::kSlot) encode_key_value(writer, frame[operand.slot], context_);
    if (operand.opcode != Opcode::kSubquery) continue;
    for (const Slot slot : context_.plan->subplans[operand.subplan].argument_slots) {
      if (slot != expression.slot && slot != expression.accumulator) {
        encode_key_value(writer, frame[slot], context_);
      }
    }
  }
  return key;
}

Value ShortestPathFinder::find_paths(const PlanExpression& expression) {
  const Value source = evaluator_.evaluate(expression.operands[0]);
  const Value target = evaluator_.evaluate(expression.operands[1]);
  if (!source.is_node() || !target.is_node()) return {};
  if (source.get_node_key() == target.get_node_key() && expression.shortest_path.min_length > 0) {
    throw_error(ErrorCode::kEvaluationError,
                "shortestPath with a minimum length of 1 needs different start and end nodes; "
                "exclude equal nodes in WHERE, or use a minimum length of 0");
  }
  // Only a search that pauses returns to the table. One that an exception ends has lost its state.
  std::string key = encode_search_key(expression);
  auto paused = searches_.extract(key);
  std::unique_ptr<Search> search =
      paused ? std::move(paused.mapped())
             : std::make_unique<Search>(*this, expression, source, target);
  const std::uint64_t miss_count = evaluator_.get_miss_count();
  if (search->resume_search()) return search->take_paths();
  // A search that paused only because of misses in earlier slices waits for those.
  if (evaluator_.get_miss_count() == miss_count) evaluator_.suspend_row();
  // A storage server sends the row to the coordinator, so nothing would resume its search.
  if (context_.partitions == nullptr) searches_.emplace(std::move(key), std::move(search));
  return {};
}

}  // namespace epochgraph
