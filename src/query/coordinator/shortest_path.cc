#include "query/coordinator/shortest_path.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>

#include "query/coordinator/resumable_task.h"
#include "query/coordinator/search_side.h"
#include "query/execution/evaluator.h"
#include "query/execution/graph_values.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

// The edges of a node above this degree are fetched only if the other side is no cheaper.
constexpr std::int64_t kHubDegree = 1024;
constexpr std::int64_t kAnyDegree = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t kMaxSpeculativeFrontier = 16;
// Where the targets are many, the search tests the nodes that it reaches instead of listing the
// targets, until a step would start from more nodes, or follow more edges of hubs, than these.
constexpr std::int64_t kMaxTestedFrontier = 4096;
constexpr std::int64_t kMaxTestedHubEdges = 65'536;

using EdgeList = SearchSide::EdgeList;

// Sides that advance together, and so share their rounds.
struct SideGroup {
  std::vector<SearchSide> sides;
  std::uint32_t depth = 0;
  double hub_edge_count = 0;

  std::size_t count_frontier_nodes() const {
    std::size_t count = 0;
    for (const SearchSide& side : sides) count += side.frontier.size();
    return count;
  }
};

// The number of targets that Opcode::kNearestPaths must find. An invalid count fails elsewhere.
double compute_target_limit(const Value& counts) {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  if (!counts.is_list()) return kUnlimited;
  double limit = 0;
  for (const Value& count : counts.get_elements())
    limit += count.is_int() ? count.get_number() : kUnlimited;
  return limit;
}

[[noreturn]] void refuse_equal_ends() {
  throw_error(ErrorCode::kEvaluationError,
              "shortestPath with a minimum length of 1 needs different start and end nodes; "
              "exclude equal nodes in WHERE, or use a minimum length of 0");
}

bool holds_only_degree(const Value& adjacency) {
  return adjacency.is_list() && !adjacency.get_elements().empty() &&
         adjacency.get_elements()[0].is_int();
}

}  // namespace

class ShortestPathFinder::Search {
 public:
  // `end` is the value of operands[1].
  Search(ShortestPathFinder& finder, const PlanExpression& expression, const Value& source,
         const Value& end)
      : context_(finder.context_),
        evaluator_(finder.evaluator_),
        expression_(expression),
        options_(expression.shortest_path),
        memory_(finder.context_) {
    forward_.sides.emplace_back(source, expression.operands[2]);
    if (has_target_set()) {
      target_limit_ = compute_target_limit(end);
    } else {
      backward_.sides.emplace_back(end, expression.operands[3]);
    }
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

  bool has_target_set() const { return expression_.opcode == Opcode::kNearestPaths; }
  bool has_path_predicate() const { return !has_target_set() && expression_.operands.size() > 5; }
  SearchSide& get_source_side() { return forward_.sides[0]; }
  // All targets at the distance searched so far have been found.
  bool is_complete() {
    return found_count_ >= target_limit_ || get_source_side().frontier.empty() ||
           forward_.depth + backward_.depth >= options_.max_length;
  }

  ResumableTask run_search() {
    memory_.add_bytes(sizeof(Search));
    if (has_target_set()) AWAIT_TASK(find_targets());
    while (true) {
      AWAIT_TASK(collect_paths());
      if (backward_.sides.empty() || is_complete()) break;
      AWAIT_TASK(advance_cheaper_group());
    }
    if (found_count_ == 0 || !has_path_predicate()) co_return;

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

  // Leaves the targets that are still to be found in backward_.
  ResumableTask find_targets() {
    Value targets;
    evaluate_subquery(expression_.operands[2], get_source_side().start, hub_degree_);
    while ((targets = evaluate_subquery(expression_.operands[5], {}, 0)).is_null()) {
      co_await std::suspend_always();
    }
    const bool has_many_targets = std::ssize(targets.get_elements()) >=
                                  context_.settings.scale_threshold(kMinTestedTargetCount);
    if (has_many_targets) {
      AWAIT_TASK(test_near_nodes());
      if (is_complete()) co_return;
      while ((targets = evaluate_subquery(expression_.operands[6], {}, 0)).is_null()) {
        co_await std::suspend_always();
      }
    }
    backward_.sides.reserve(targets.get_elements().size());
    memory_.add_bytes(targets.get_elements().size() * sizeof(SearchSide));
    for (const Value& target : targets.get_elements()) {
      if (must_yield()) co_await std::suspend_always();
      context_.charge_work(kRowCost);
      if (has_many_targets && get_source_side().visits.contains(target.get_node_key())) continue;
      memory_.add_bytes(4 * sizeof(SearchSide::Visit));
      backward_.sides.emplace_back(target, expression_.operands[3]);
    }
  }

  // Searches from the source alone while that is cheap.
  ResumableTask test_near_nodes() {
    const auto scale = [&](std::int64_t limit) { return context_.settings.scale_threshold(limit); };
    while (true) {
      AWAIT_TASK(test_frontier());
      if (is_complete() || std::ssize(get_source_side().frontier) > scale(kMaxTestedFrontier))
        co_return;
      AWAIT_TASK(fetch_frontiers(forward_, hub_degree_));
      if (forward_.hub_edge_count > static_cast<double>(scale(kMaxTestedHubEdges))) co_return;
      AWAIT_TASK(advance_frontiers(forward_));
    }
  }

  ResumableTask test_frontier() {
    std::vector<Value> untested = get_source_side().frontier;
    std::erase_if(untested, [&](const Value& node) {
      return !std::ranges::binary_search(expression_.labels, node.get_node_key().label);
    });
    while (!untested.empty()) {
      const std::vector<Value> nodes = std::exchange(untested, {});
      for (const Value& node : nodes) {
        if (must_yield()) co_await std::suspend_always();
        const Value is_target = evaluate_subquery(expression_.operands[7], node, 0);
        if (is_target.is_null()) {
          untested.push_back(node);
        } else if (is_target.get_bool()) {
          add_paths(SearchSide(node, expression_.operands[3]), {node});
        }
      }
      if (!untested.empty()) co_await std::suspend_always();
    }
  }

  // Removes the backward sides that have met the forward side, or never will.
  ResumableTask collect_paths() {
    for (SearchSide& side : backward_.sides) {
      if (must_yield()) co_await std::suspend_always();
      context_.charge_work(static_cast<WorkBudget>(
          1 + std::min(side.frontier.size(), get_source_side().frontier.size())));
      std::vector<Value> meeting_nodes = side.list_meeting_nodes(get_source_side());
      if (meeting_nodes.empty()) continue;
      add_paths(side, std::move(meeting_nodes));
      side.frontier.clear();
    }
    std::erase_if(backward_.sides, [](const SearchSide& side) { return side.frontier.empty(); });
  }

  // The smaller frontier advances, unless its hubs cost more than the other frontier.
  ResumableTask advance_cheaper_group() {
    const bool is_forward_smaller = std::pair(forward_.count_frontier_nodes(), forward_.depth) <=
                                    std::pair(backward_.count_frontier_nodes(), backward_.depth);
    SideGroup* group = is_forward_smaller ? &forward_ : &backward_;
    SideGroup* other = is_forward_smaller ? &backward_ : &forward_;
    request_speculatively(group->sides[0], *other);
    AWAIT_TASK(fetch_frontiers(*group, hub_degree_));
    if (group->hub_edge_count > static_cast<double>(other->count_frontier_nodes())) {
      AWAIT_TASK(fetch_frontiers(*other, hub_degree_));
      if (other->hub_edge_count < group->hub_edge_count) std::swap(group, other);
    }
    AWAIT_TASK(advance_frontiers(*group));
  }

  Value evaluate_subquery(const PlanExpression& subquery, const Value& node, std::int64_t limit) {
    evaluator_.get_frame()[expression_.slot] = node;
    evaluator_.get_frame()[expression_.accumulator] = Value::make_int(limit);
    return evaluator_.evaluate(subquery);
  }

  // If `side` needs a round, a small `other` frontier joins it, which saves the next round.
  void request_speculatively(const SearchSide& side, const SideGroup& other) {
    if (other.count_frontier_nodes() > kMaxSpeculativeFrontier ||
        forward_.depth + backward_.depth + 1 == options_.max_length ||
        !evaluate_subquery(*side.subquery, side.frontier[0], hub_degree_).is_null()) {
      return;
    }
    for (const SearchSide& other_side : other.sides) {
      for (const Value& node : other_side.frontier)
        evaluate_subquery(*other_side.subquery, node, hub_degree_);
    }
  }

  ResumableTask fetch_frontiers(SideGroup& group, std::int64_t max_degree) {
    while (true) {
      bool has_all_adjacencies = true;
      group.hub_edge_count = 0;
      for (SearchSide& side : group.sides) {
        context_.charge_bytes(side.frontier.size() * sizeof(Value));
        for (std::size_t index = 0; index < side.frontier.size(); ++index) {
          Value& adjacency = side.adjacencies[index];
          if (adjacency.is_null() || (max_degree == kAnyDegree && holds_only_degree(adjacency))) {
            if (must_yield()) co_await std::suspend_always();
            adjacency = evaluate_subquery(*side.subquery, side.frontier[index], max_degree);
          }
          has_all_adjacencies &= !adjacency.is_null();
          if (holds_only_degree(adjacency))
            group.hub_edge_count += adjacency.get_elements()[0].get_number();
        }
      }
      if (has_all_adjacencies) co_return;
      co_await std::suspend_always();
    }
  }

  ResumableTask advance_frontiers(SideGroup& group) {
    AWAIT_TASK(fetch_frontiers(group, kAnyDegree));
    ++group.depth;
    for (SearchSide& side : group.sides) {
      ++side.depth;
      std::vector<Value> next_frontier;
      for (std::size_t index = 0; index < side.frontier.size(); ++index) {
        for (const Value& edge : side.adjacencies[index].get_elements()) {
          if (must_yield()) co_await std::suspend_always();
          if (!excluded_edges_.empty() && excluded_edges_.contains(edge)) continue;
          const Value& neighbor = get_opposite_node(edge, side.frontier[index]);
          if (visit_node(side, neighbor, edge)) next_frontier.push_back(neighbor);
        }
      }
      side.frontier = std::move(next_frontier);
      side.adjacencies.assign(side.frontier.size(), {});
    }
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

  void add_paths(const SearchSide& target_side, std::vector<Value> meeting_nodes) {
    if (forward_.depth + backward_.depth < options_.min_length) refuse_equal_ends();
    ++found_count_;
    if (has_path_predicate()) return;
    if (!options_.finds_all) {
      meeting_nodes = {*std::ranges::min_element(meeting_nodes, {}, &Value::get_node_key)};
    }
    for (const Value& node : meeting_nodes) {
      const std::vector<EdgeList> second_halves = target_side.list_half_paths(node, evaluator_);
      for (const EdgeList& first_half : get_source_side().list_half_paths(node, evaluator_)) {
        for (const EdgeList& second_half : second_halves) {
          EdgeList edges(first_half.rbegin(), first_half.rend());
          edges.insert(edges.end(), second_half.begin(), second_half.end());
          add_path(target_side.start, std::move(edges));
        }
      }
    }
  }

  void add_path(const Value& target, EdgeList edges) {
    evaluator_.count_steps(edges.size() + kRowCost);
    if (!has_target_set()) return paths_.push_back(Value::make_list(std::move(edges)));
    context_.charge_work(kRowCost);
    memory_.add_bytes((edges.size() + 8) * sizeof(Value));
    if (expression_.is_reversed) std::ranges::reverse(edges);
    paths_.push_back(Value::make_list({target, Value::make_list(std::move(edges))}));
  }

  ExecutionContext& context_;
  Evaluator& evaluator_;
  const PlanExpression& expression_;
  const ShortestPathOptions& options_;
  const std::int64_t hub_degree_ = context_.settings.scale_threshold(kHubDegree);
  SideGroup forward_;   // One side.
  SideGroup backward_;  // One side for each target that is not found yet.
  double target_limit_ = 1;
  double found_count_ = 0;
  absl::flat_hash_set<Value, ValueHash, ValueEquivalence> excluded_edges_;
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
  const Value end = evaluator_.evaluate(expression.operands[1]);
  if (!source.is_node() || (expression.opcode == Opcode::kShortestPaths && !end.is_node()))
    return {};
  // Only a search that pauses returns to the table. One that an exception ends has lost its state.
  std::string key = encode_search_key(expression);
  auto paused = searches_.extract(key);
  std::unique_ptr<Search> search = paused
                                       ? std::move(paused.mapped())
                                       : std::make_unique<Search>(*this, expression, source, end);
  const std::uint64_t miss_count = evaluator_.get_miss_count();
  if (search->resume_search()) return search->take_paths();
  // A search that paused only because of misses in earlier slices waits for those.
  if (evaluator_.get_miss_count() == miss_count) evaluator_.suspend_row();
  // A storage server sends the row to the coordinator, so nothing would resume its search.
  if (context_.partitions == nullptr) searches_.emplace(std::move(key), std::move(search));
  return {};
}

}  // namespace epochgraph
