// Describes the values that reach a comparison, as an expression that the gateway can evaluate
// before the query runs. Internal to this module.
//
// An expression is evaluable if it depends only on literals, parameters, the epoch's time, and
// variables that alias or unwind those. A guard is an evaluable condition without which a
// comparison does not affect the result. A query part is a UNION branch, a subquery or an OPTIONAL
// MATCH, up to an aggregation without keys; its guards also apply to the parts nested in it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// An evaluable expression with its aliases inlined. An alias of a computed constant stays a
// variable and has its definition as an operand, so that no loop has to repeat it.
struct EvaluableExpression {
  std::shared_ptr<const Expression> expression;  // Null if not evaluable, or above a size limit.
  std::uint64_t hash = 0;                        // Structural; independent of variable ids.
};

// True if `expression` is evaluable, reads no outer variable, and is within the size limit.
bool is_small_constant(const Expression& expression);

// Omits duplicates, and the guards above a limit.
void merge_guards(std::span<const EvaluableExpression> added_guards,
                  std::vector<EvaluableExpression>& guards);

class GuardTracker {
 public:
  std::size_t get_part_index() const { return part_index_; }
  void begin_part();
  void end_part();
  // Also true for equal indexes.
  bool is_nested_part(std::size_t inner_index, std::size_t outer_index) const;

  void define_variable(VariableId variable, const Expression& expression, bool is_unwound);
  std::size_t get_variable_count() const { return inlined_sizes_.size(); }  // Of evaluable ones.
  std::size_t get_unwound_count() const { return unwound_lists_.size(); }
  // With `is_list`, the hash is that of a variable which unwinds `expression`.
  EvaluableExpression make_evaluable(const Expression& expression, bool is_list = false);
  // The condition of `WHEN test`, if it is evaluable. `subject` is null unless the CASE is simple.
  std::optional<Expression> make_case_condition(const Expression* subject,
                                                const Expression& test) const;
  // The guard that `condition` is true, or with `is_negated` that it is false or null.
  void append_guard(const Expression& condition, bool is_negated,
                    std::vector<EvaluableExpression>& guards);
  void add_part_guards(std::span<const Expression> conjuncts);
  // The guards of the part and of its enclosing parts, outermost first, then `local_guards`.
  std::vector<EvaluableExpression> list_guards(
      std::size_t part_index, std::span<const EvaluableExpression> local_guards) const;

  // Makes `guard`, of another query part, read the variables of the evaluable `operand` that unwind
  // the same lists. False if it still reads the values of other lists.
  bool transfer_guard(EvaluableExpression& guard, const Expression& operand) const;
  // The values of the evaluable `operand`, or with `is_list` their elements, in all rows and
  // in those that pass `guards`. Absent above the size limit.
  std::optional<ComparedConstant> make_guarded_constant(
      const Expression& operand, bool is_list, std::span<const EvaluableExpression> guards);

 private:
  struct QueryPart {
    std::size_t parent_index = 0;
    std::vector<EvaluableExpression> guards;
  };

  // Nested comprehensions that give `values` for all values of the unwound `variables`.
  Expression make_loops(Expression values, std::set<VariableId> variables) const;
  void inline_aliases(Expression& expression) const;
  // Replaces each unwound variable by one of `variables` that unwinds the same list, if any does.
  void replace_variables(Expression& expression, const std::set<VariableId>& variables) const;
  std::uint64_t hash_expression(const Expression& expression) const;
  // Includes the variables that their lists read.
  void collect_unwound_variables(const Expression& expression,
                                 std::set<VariableId>& variables) const;
  // False if the statement's limit on copied subexpressions does not allow `size` more.
  bool reserve_size(std::size_t size);

  std::vector<QueryPart> parts_ = std::vector<QueryPart>(1);  // Index 0 is the statement.
  std::size_t part_index_ = 0;
  std::map<VariableId, EvaluableExpression> aliases_;
  std::map<VariableId, EvaluableExpression> unwound_lists_;
  std::map<VariableId, std::size_t> inlined_sizes_;  // Of the variables of both maps.
  std::size_t reserved_size_ = 0;
};

}  // namespace epochgraph
