// Translates one expression of a legacy mapping; see mapping_migration.h.
#pragma once

#include <optional>

#include "kafka/mapping/mapping_exemptions.h"

namespace epochgraph {

// kConditionPresence is as kProperty, but a field that some element of its list has is present.
// kFilterPresence gives a test that is false if a condition depends on a list comprehension which
// is empty because its WHERE reads an absent field. It may evaluate more than the condition, and
// fail.
enum class ExpressionRole : std::uint8_t {
  kCondition,
  kId,
  kProperty,
  kConditionPresence,
  kFilterPresence
};

struct TranslatedExpression {
  ExpressionSyntax value;
  // Of a property: false if the message leaves it unchanged.
  std::optional<ExpressionSyntax> condition;
};

TranslatedExpression translate_legacy_expression(const ExpressionSyntax& expression,
                                                 ExpressionRole role,
                                                 const FieldUses& condition_uses);

}  // namespace epochgraph
