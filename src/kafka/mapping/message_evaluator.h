// Compiles the expressions of one mapping, and evaluates them against one message at a time.
// The limits are fixed, so that all gateways agree on which messages are invalid.
// Threads: one, as a Value. Errors are thrown as ErrorException.
#pragma once

#include "kafka/formats/message_decoder.h"
#include "kafka/formats/source_message.h"
#include "kafka/mapping/mapping_binder.h"
#include "query/execution/evaluator.h"

namespace epochgraph {

struct MappingExpression {
  PlanExpression plan;
  std::vector<std::string> path;  // Not empty if the whole expression is `value.FIELD...`.
  bool is_optional_read = false;  // The whole expression is a call of optional().
  // Set if the expression is `PATH = 'expected_text'`.
  std::optional<std::size_t> discriminator_index;
  std::string expected_text;
};

class MessageEvaluator : private SubqueryResolver {
 public:
  MessageEvaluator(CatalogPtr catalog, const MappingOptions& options);

  // Fails if the value can have none of `expected_types`. Call it before the first load_message.
  MappingExpression compile_text(std::string_view text, TypeSet expected_types,
                                 bool checks_time_units, bool is_presence_test = false);
  // The bytes of `message` stay valid until its last evaluation.
  void load_message(const SourceMessage& message);
  Value evaluate_expression(const MappingExpression& expression);
  // Of the compiled expressions.
  const MappedFieldNames& get_field_names() const { return field_names_; }

 private:
  // A field that selects among the entries, and is read once for each message.
  struct Discriminator {
    MappingExpression field;
    std::optional<Value> value;  // In the loaded message.
  };

  PlanExpression compile_bound_expression(BoundMappingExpression bound, bool checks_time_units,
                                          bool is_presence_test = false);
  Value evaluate_plan(const PlanExpression& expression);
  std::optional<Value> resolve_subquery(std::uint32_t) override { return std::nullopt; }
  // Returns nullptr unless `expression` is `key`, `value` or `headers`, followed by any number of
  // fields.
  MessageProjection* select_path(const Expression& expression);
  void select_fields(const Expression& expression);
  void collect_field_names(const Expression& expression, bool is_optional);
  void inline_constants(PlanExpression& expression, const QueryPlan& plan);

  MappingOptions options_;
  MappedFieldNames field_names_;
  std::optional<bool> is_debezium_ = options_.value_rules.is_debezium;
  std::vector<Discriminator> discriminators_;
  QuerySettings settings_;
  QueryPlan empty_plan_;
  ExecutionContext context_{settings_};
  Frame frame_;
  Evaluator evaluator_{context_, frame_, *this};
  std::optional<MessageProjection> key_projection_;  // Absent if no expression reads the key.
  MessageProjection value_projection_;
  std::optional<MessageProjection> header_projection_;
  MessageDecoder decoder_{options_.registry, options_.value_rules};
};

}  // namespace epochgraph
