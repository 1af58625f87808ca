// Compiles the expressions of one mapping, and evaluates them against one message at a time.
// The limits are fixed, so that all gateways agree on which messages are invalid.
// Threads: one, as a Value. Errors are thrown as ErrorException.
#pragma once

#include "api/kafka/comparison_checks.h"
#include "api/kafka/mapping_binder.h"
#include "api/kafka/message_projection.h"
#include "api/kafka/null_causes.h"
#include "api/kafka/source_message.h"
#include "query/execution/evaluator.h"

namespace epochgraph {

struct MappingExpression {
  PlanExpression plain;
  PlanExpression tracked;  // Costs more steps, so it runs only after `plain` has given null.
};

class MessageEvaluator : private SubqueryResolver {
 public:
  explicit MessageEvaluator(CatalogPtr catalog);

  // Call it for every condition before compile_text, which reports the errors in `text`.
  void add_field_usages(std::string_view text);
  // Fails if the value can have none of `expected_types`. Call it before the first load_message.
  // An expression that must be a boolean is a condition.
  MappingExpression compile_text(std::string_view text, TypeSet expected_types);
  // For the text of a compiled condition. The result sets NullCauses::has_undecided_filter, and is
  // absent if the condition has no list comprehension.
  std::optional<PlanExpression> compile_filter_check(std::string_view text);
  // The bytes of `message` stay valid until its last evaluation.
  void load_message(const SourceMessage& message);
  // Afterwards, get_null_causes() describes a null.
  Value evaluate_expression(const MappingExpression& expression);
  // Adds to get_null_causes(). Its steps do not count toward the limits of the message.
  Value evaluate_tracked_expression(const PlanExpression& expression);

 private:
  std::optional<Value> resolve_subquery(std::uint32_t) override { return std::nullopt; }
  // Returns nullptr unless `expression` is `key` or `value`, followed by any number of fields.
  MessageProjection* select_path(const Expression& expression);
  PlanExpression compile_bound_expression(BoundMappingExpression bound);
  Value evaluate_plan(const PlanExpression& expression);
  void select_fields(const Expression& expression);
  void inline_constants(PlanExpression& expression, const QueryPlan& plan);
  Value convert_key(std::string_view key);

  FieldUsages field_usages_;
  QuerySettings settings_;
  QueryPlan empty_plan_;
  ExecutionContext context_{settings_};
  WorkBudget tracking_allowance_ = 0;  // For the rest of the message.
  Frame frame_;
  Evaluator evaluator_{context_, frame_, *this};
  std::optional<MessageProjection> key_projection_;  // Absent if no expression reads the key.
  MessageProjection value_projection_;
  simdjson::dom::parser parser_;
};

}  // namespace epochgraph
