// Evaluates expressions against a frame. Errors are thrown as ErrorException.
//
// An expression may need a subquery's result or a remote node's properties. The evaluator asks its
// resolver; after a miss it continues with null, so that one pass finds everything that is missing,
// and the caller discards the result and evaluates the row again later.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>

#include "cypher/value/comparison.h"
#include "query/coordinator/shortest_path.h"
#include "query/execution/execution_context.h"

namespace epochgraph {

class SubqueryResolver {
 public:
  virtual ~SubqueryResolver() = default;
  // The result of `subplan` for the arguments in the frame, or nullopt if it is not available yet.
  virtual std::optional<Value> resolve_subquery(std::uint32_t subplan) = 0;
};

class Evaluator {
 public:
  // The arguments outlive this object.
  Evaluator(ExecutionContext& context, Frame& frame, SubqueryResolver& resolver)
      : context_(context), frame_(frame), resolver_(resolver), shortest_paths_(context, *this) {}

  void reset() {
    if (!member_sets_.empty()) member_sets_.clear();
    row_list_bytes_ = 0;
    shortest_paths_.reset();
    has_yielded_ = false;
  }

  // For a caller without a deadline: a function's string arguments, and a regular expression that
  // is no literal, cost steps by their size.
  void enable_string_argument_steps() { counts_string_arguments_ = true; }

  // Evaluates a whole expression. The result is meaningless if get_miss_count() increases.
  Value evaluate_root(const PlanExpression& expression);
  // Only on a storage server, and not inside another call. As evaluate_root, but it returns false,
  // with `result` unchanged, instead of exceeding settings.max_event_loop_steps.
  bool try_evaluate(const PlanExpression& expression, Value& result);
  std::uint64_t get_miss_count() const { return miss_count_; }

  // True once after a miss that only asked for a later slice, not for data.
  bool take_yield() { return std::exchange(has_yielded_, false); }

  // For the implementations of opcodes.
  void suspend_row() { ++miss_count_; }
  void yield_row() {
    suspend_row();
    has_yielded_ = true;
  }
  Value evaluate(const PlanExpression& expression);
  // Counts work toward the slice's budget and toward settings.max_expression_steps.
  void count_steps(std::size_t step_count);
  Frame& get_frame() { return frame_; }

 private:
  static constexpr std::size_t kBytesPerStep = 64;

  struct MemberSet {
    Value list;  // Keeps the address that identifies the set in use.
    absl::flat_hash_set<Value, ValueHash, ValueEquivalence> elements;
    std::size_t hashed_count = 0;  // `elements` holds this prefix of `list`.
    std::size_t test_count = 0;
    bool is_row_list = false;  // It is no constant or global value.
  };

  // Returns a slot or a literal without a copy; computes anything else into `storage`.
  const Value& borrow_value(const PlanExpression& expression, Value& storage);
  // As borrow_value, for a list of which every element is hashed.
  const Value& read_list_operand(const PlanExpression& expression, Value& storage);
  Value evaluate_binary(const PlanExpression& expression);
  // Call before `text =~ pattern`.
  void charge_regex(const Value& text, const Value& pattern,
                    const PlanExpression& pattern_expression);
  Value evaluate_connective(const PlanExpression& expression, bool deciding_truth);
  Value evaluate_case(const PlanExpression& expression);
  Value evaluate_function(const PlanExpression& expression);
  Value evaluate_collection(const PlanExpression& expression);
  Value evaluate_iteration(const PlanExpression& expression);
  Value evaluate_seeded(const PlanExpression& expression);
  Value evaluate_membership(const PlanExpression& expression);
  MemberSet& find_or_add_member_set(const Value& list, bool is_row_list);
  void hash_members(MemberSet& set);
  Value resolve_subquery(std::uint32_t subplan);
  Value load_node(const Value& value, bool needs_only_id);
  Value materialize_value(const Value& value);

  ExecutionContext& context_;
  Frame& frame_;
  SubqueryResolver& resolver_;
  std::uint64_t miss_count_ = 0;
  bool has_yielded_ = false;
  std::size_t step_count_ = 0;
  bool counts_string_arguments_ = false;
  // Loading the nodes of a result takes no steps of max_expression_steps: its size bounds it.
  bool is_materializing_ = false;
  ShortestPathFinder shortest_paths_;
  absl::flat_hash_map<const Value*, MemberSet> member_sets_;
  std::size_t row_list_bytes_ = 0;  // Of the lists in `member_sets_` that rows carry.
};

}  // namespace epochgraph
