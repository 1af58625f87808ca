#include "api/kafka/null_causes.h"

#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using Arguments = std::span<const Value>;

// Bounds the cost of a subscript whose key comes from the message.
constexpr std::size_t kMaxPathKeyBytes = 128;
// Bounds the cost of reading a tagged null.
constexpr std::size_t kMaxOriginPathCount = 64;

std::unique_ptr<NullOrigins>& get_null_origins() {
  NullCauses* scope = &get_null_causes();
  while (scope->outer_scope) scope = scope->outer_scope.get();
  return scope->origins;
}

Value make_null_with_origin(std::set<std::string> paths) {
  while (paths.size() > kMaxOriginPathCount) paths.erase(paths.begin());
  std::unique_ptr<NullOrigins>& origins = get_null_origins();
  if (!origins) origins = std::make_unique<NullOrigins>();
  const auto [entry, is_new] = origins->tags_by_paths.try_emplace(
      std::move(paths), static_cast<std::uint32_t>(origins->paths_by_tag.size() + 1));
  if (is_new) origins->paths_by_tag.push_back(&entry->first);
  return Value::make_tagged_null(entry->second);
}

bool is_path_present(const std::string& path) {
  for (const NullCauses* scope = &get_null_causes(); scope != nullptr;
       scope = scope->outer_scope.get()) {
    if (scope->present_paths.contains(path)) return true;
  }
  return false;
}

// Reading a tagged null counts as reading its missing fields. A WHERE ignores those that some
// element has.
void record_null_origin(const Value& value) {
  if (!value.is_null() || value.get_null_tag() == 0) return;
  NullCauses& causes = get_null_causes();
  const auto& paths = *get_null_origins()->paths_by_tag[value.get_null_tag() - 1];
  causes.has_missing_field |= paths.empty();  // An absent key or timestamp has no path.
  for (const std::string& path : paths) {
    if (is_path_present(path)) {
      if (causes.is_in_where) continue;
      causes.has_absent_key = true;  // An enclosing coalesce() then counts as one field.
    }
    causes.has_missing_field = true;
    causes.missing_paths.insert(path);
  }
}

// A key that is an explicit null counts as selecting one, since no member affects the result.
bool has_member(const Value& subject, const Value& key) {
  if (key.is_null()) return key.get_null_tag() == 0 && !subject.is_null();
  if (subject.is_map() && key.is_string()) return subject.find_entry(key.get_string()) != nullptr;
  if (!subject.is_list() || !key.is_int()) return false;
  const std::int64_t element_count = std::ssize(subject.get_elements());
  return key.get_int() >= -element_count && key.get_int() < element_count;
}

void record_missing_field(const Value& subject, const Value& key, const Value& subject_path) {
  NullCauses& causes = get_null_causes();
  if (subject.is_null()) causes.has_null_subject = true;
  record_null_origin(subject);
  causes.has_selected_member = has_member(subject, key);
  if (!subject.is_map() || !key.is_string()) return;
  const std::string_view name = key.get_string();
  const Value* entry = subject.find_entry(name);
  const bool is_missing = entry == nullptr;
  if (!is_missing) record_null_origin(*entry);
  causes.has_missing_field |= is_missing;
  causes.has_absent_key |= is_missing;
  if (!causes.outer_scope) return;
  (is_missing ? causes.missing_paths : causes.present_paths)
      .insert(fmt::format("{}.{}", subject_path.get_string(), name.substr(0, kMaxPathKeyBytes)));
}

// (variable): a tombstone's value, or an absent key or timestamp.
Value track_variable(Arguments arguments, const FunctionContext&) {
  if (arguments[0].is_null()) get_null_causes().has_missing_field = true;
  return arguments[0];
}

// (element of a list): returns the element.
Value track_element(Arguments arguments, const FunctionContext&) {
  record_null_origin(arguments[0]);
  return arguments[0];
}

// (subject, field name, subject's path): returns the subject.
Value track_field(Arguments arguments, const FunctionContext&) {
  record_missing_field(arguments[0], arguments[1], arguments[2]);
  return arguments[0];
}

// (subject, index or key, subject's path)
Value track_subscript(Arguments arguments, const FunctionContext& context) {
  static const FunctionDefinition& kFunction = *find_function(kSubscriptFunction);
  record_missing_field(arguments[0], arguments[1], arguments[2]);
  Value result = call_function(kFunction, arguments.first(2), context);
  record_null_origin(result);
  return result;
}

// (lookup table, key)
Value track_lookup(Arguments arguments, const FunctionContext& context) {
  static const FunctionDefinition& kFunction = *find_function(kSubscriptFunction);
  get_null_causes().has_selected_member = has_member(arguments[0], arguments[1]);
  return call_function(kFunction, arguments, context);
}

// (operand of head() or last()): returns the operand.
Value track_list_end(Arguments arguments, const FunctionContext&) {
  get_null_causes().has_selected_member = has_member(arguments[0], Value::make_int(0));
  return arguments[0];
}

// (operand of reduce()): returns the operand.
template <bool kIsStep>
Value track_reduce_operand(Arguments arguments, const FunctionContext&) {
  get_null_causes().has_selected_member = kIsStep;
  return arguments[0];
}

// (list, function name): keeps the tags of the list's nulls.
Value track_list_conversion(Arguments arguments, const FunctionContext& context) {
  Value result =
      call_function(*find_function(arguments[1].get_string()), arguments.first(1), context);
  if (!result.is_list() || !get_null_origins()) return result;
  const auto inputs = arguments[0].get_elements();
  std::vector<Value> elements(inputs.begin(), inputs.end());
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (!elements[index].is_null()) elements[index] = result.get_elements()[index];
  }
  return Value::make_list(std::move(elements));
}

// (value, function name)
Value track_conversion(Arguments arguments, const FunctionContext& context) {
  const std::string_view name = arguments[1].get_string();
  Value result = call_function(*find_function(name), arguments.first(1), context);
  if (result.is_null() && !arguments[0].is_null()) {
    get_null_causes().conversion_error =
        fmt::format("the conversion {0}() has failed; {0}OrNull() gives null in that case", name);
  }
  return result;
}

// (any variable, which prevents constant folding): starts a scope without causes.
template <bool kIsWhere>
Value open_scope(Arguments, const FunctionContext&) {
  auto outer_scope = std::make_unique<NullCauses>(std::exchange(get_null_causes(), {}));
  get_null_causes().is_in_where = kIsWhere || outer_scope->is_in_where;
  get_null_causes().outer_scope = std::move(outer_scope);
  return {};
}

// (open_scope(), member of a list or map): returns the member, tagged if a missing field made it
// null. All causes pass to the enclosing scope, has_missing_field as has_missing_member and, with
// `kKeepsMissingField`, also as itself.
template <bool kKeepsMissingField>
Value close_member_scope(Arguments arguments, const FunctionContext&) {
  NullCauses& causes = get_null_causes();
  NullCauses inner = std::exchange(causes, {});
  causes = std::move(*inner.outer_scope);
  causes.has_missing_field |= kKeepsMissingField && inner.has_missing_field;
  inner.has_missing_field |= inner.has_missing_member;
  Value member = arguments[1].is_null() && inner.has_missing_field
                     ? make_null_with_origin(inner.missing_paths)
                     : arguments[1];
  causes.has_missing_member |= inner.has_missing_field;
  causes.has_absent_key |= inner.has_absent_key;
  causes.has_null_subject |= inner.has_null_subject;
  causes.has_undecided_filter |= inner.has_undecided_filter;
  if (!inner.conversion_error.empty()) causes.conversion_error = inner.conversion_error;
  if (!inner.comparison_error.empty()) causes.comparison_error = inner.comparison_error;
  causes.missing_paths.merge(inner.missing_paths);
  causes.present_paths.merge(inner.present_paths);
  return member;
}

// (any variable, which prevents constant folding): returns the enclosing has_missing_member.
Value start_collection_read(Arguments, const FunctionContext&) {
  return Value::make_bool(std::exchange(get_null_causes().has_missing_member, false));
}

// (start_collection_read(), result): returns the result. A scalar holds no null of another member.
Value finish_collection_read(Arguments arguments, const FunctionContext&) {
  const Value& result = arguments[1];
  bool& has_missing_member = get_null_causes().has_missing_member;
  has_missing_member &= result.is_null() || result.is_list() || result.is_map();
  has_missing_member |= arguments[0].get_bool();
  return result;
}

enum class OperandKind : std::uint8_t {
  kSelection,      // A field, a subscript, head() or last().
  kReduction,      // A reduce() whose null comes from its last step.
  kNullIfOperand,  // The second.
  kInput,          // A member, key, size or reduce() on which a selection may depend.
  kBodyWithWhere,  // A projection or step with a WHERE, which may drop the tag of a null.
};

constexpr std::int64_t kMissingFieldBit = 1;
constexpr std::int64_t kMissingMemberBit = 2;

// (any variable, which prevents constant folding): clears the enclosing has_missing_field and
// has_missing_member, and returns them as bits.
Value start_operand(Arguments, const FunctionContext&) {
  NullCauses& causes = get_null_causes();
  return Value::make_int((std::exchange(causes.has_missing_field, false) ? kMissingFieldBit : 0) |
                         (std::exchange(causes.has_missing_member, false) ? kMissingMemberBit : 0));
}

// (start_operand(), value): returns the value, and discards the missing fields that did not cause
// it. Invariant: a member or accumulator that a missing field made null has a tag, unless
// has_untagged_dependency is set.
template <OperandKind kKind>
Value finish_operand(Arguments arguments, const FunctionContext&) {
  using enum OperandKind;
  NullCauses& causes = get_null_causes();
  std::unique_ptr<NullOrigins>& origins = get_null_origins();
  const Value& value = arguments[1];
  const bool is_scalar = !value.is_null() && !value.is_list() && !value.is_map();
  const bool is_untagged_null = value.is_null() && value.get_null_tag() == 0;
  if constexpr (kKind != kSelection && kKind != kNullIfOperand) {
    if ((!value.is_null() && causes.has_missing_field) ||
        (is_scalar && causes.has_missing_member) || (kKind == kBodyWithWhere && origins)) {
      if (!origins) origins = std::make_unique<NullOrigins>();
      origins->has_untagged_dependency = true;
    }
  }
  const bool is_independent =
      (kKind == kSelection && causes.has_selected_member && (is_scalar || is_untagged_null)) ||
      (kKind == kReduction && causes.has_selected_member && is_untagged_null) ||
      (kKind == kNullIfOperand && value.is_null());
  // A WHERE ignores some tags, so the invariant does not hold inside it.
  if (is_independent && !causes.is_in_where && !(origins && origins->has_untagged_dependency))
    causes.has_missing_field = causes.has_missing_member = false;
  causes.has_missing_field |= (arguments[0].get_int() & kMissingFieldBit) != 0;
  causes.has_missing_member |= (arguments[0].get_int() & kMissingMemberBit) != 0;
  return value;
}

// (any variable, which prevents constant folding): returns the enclosing is_in_where.
Value start_where(Arguments, const FunctionContext&) {
  return Value::make_bool(std::exchange(get_null_causes().is_in_where, true));
}

// (start_where(), result of a WHERE that has no scope of its own): returns the result.
Value finish_where(Arguments arguments, const FunctionContext&) {
  get_null_causes().is_in_where = arguments[0].get_bool();
  return arguments[1];
}

enum class ScopeKind : std::uint8_t {
  kPlain,            // An AND, an OR, a CASE or one of its tests.
  kCoalesce,         // Counts as one field, whose path is a third argument.
  kBranch,           // The result of a THEN.
  kCoalesceOperand,  // Any but the last.
  kLastCoalesceOperand,
  kElement,  // The WHERE of a list comprehension or quantifier, for one element.
  kQuantifier,
  kFilter,            // A list comprehension.
  kConditionOperand,  // Of the outermost AND, OR and NOT.
};

// (open_scope(), value): returns the value. Only a null passes causes to the enclosing scope.
template <ScopeKind kKind>
Value close_scope(Arguments arguments, const FunctionContext&) {
  NullCauses& causes = get_null_causes();
  NullCauses inner = std::exchange(causes, {});
  causes = std::move(*inner.outer_scope);
  causes.has_undecided_filter |= inner.has_undecided_filter;
  if (inner.has_undecided_filter && !inner.conversion_error.empty())
    causes.conversion_error = inner.conversion_error;
  const Value& value = arguments[1];
  bool is_missing =
      (inner.has_missing_field || inner.has_missing_member) && !inner.has_explicit_null;
  // An element that another operand of the WHERE decides does not show that a field exists.
  std::erase_if(inner.undecided_paths,
                [&](const std::string& path) { return inner.present_paths.contains(path); });
  const bool has_absent_field = !inner.undecided_paths.empty();
  causes.present_paths.merge(inner.present_paths);
  if constexpr (kKind == ScopeKind::kCoalesce) {
    // The origins of tagged nulls stay, since no element has those fields.
    if (inner.has_absent_key) inner.missing_paths.clear();
    (value.is_null() && is_missing ? inner.missing_paths : causes.present_paths)
        .emplace(arguments[2].get_string());
  } else if constexpr (kKind == ScopeKind::kElement) {
    const bool is_undecided = value.is_null() && is_missing;
    (is_undecided ? causes.has_undecided_element : causes.has_decided_element) = true;
    if (is_undecided) causes.undecided_paths.merge(inner.missing_paths);
    is_missing = false;
  } else if constexpr (kKind == ScopeKind::kQuantifier) {
    // A field that some elements have is optional, not renamed.
    is_missing = has_absent_field ||
                 ((is_missing || inner.has_undecided_element) && !inner.has_decided_element);
    inner.missing_paths.merge(inner.undecided_paths);
  } else if constexpr (kKind == ScopeKind::kFilter) {
    if (value.is_list()) {
      const auto elements = value.get_elements();
      const bool is_undecided =
          elements.empty() && (!inner.conversion_error.empty() || has_absent_field ||
                               (inner.has_undecided_element && !inner.has_decided_element));
      causes.has_undecided_filter |= is_undecided;
      causes.has_missing_field |=
          is_missing && !elements.empty() && std::ranges::all_of(elements, &Value::is_null);
      if (!inner.conversion_error.empty() &&
          (is_undecided || std::ranges::any_of(elements, &Value::is_null)))
        causes.conversion_error = inner.conversion_error;
    }
  }
  if (!value.is_null() && !(kKind == ScopeKind::kConditionOperand && inner.has_undecided_filter))
    return value;
  // If no later operand is an explicit null, the stored value stays.
  if constexpr (kKind == ScopeKind::kCoalesceOperand) is_missing |= !inner.conversion_error.empty();
  causes.has_missing_field |= is_missing;
  if (!inner.comparison_error.empty()) causes.comparison_error = inner.comparison_error;
  causes.has_absent_key |= is_missing && inner.has_absent_key;
  if (is_missing) causes.missing_paths.merge(inner.missing_paths);
  if constexpr (kKind == ScopeKind::kCoalesceOperand || kKind == ScopeKind::kLastCoalesceOperand) {
    // A null subject, as in `coalesce(value.before.f, value.after.f)`, only selects the next one.
    causes.has_explicit_null |=
        !is_missing && !inner.has_null_subject && inner.conversion_error.empty();
  }
  if constexpr (kKind != ScopeKind::kCoalesceOperand) {
    causes.has_explicit_null |= kKind == ScopeKind::kBranch && !is_missing;
    causes.has_null_subject |= inner.has_null_subject && !inner.has_explicit_null;
    if (!inner.conversion_error.empty()) causes.conversion_error = inner.conversion_error;
  }
  return {};
}

template <FunctionDefinition::Implementation kImplementation, bool kSharesResult = true>
const FunctionDefinition* get_tracker() {
  static const FunctionDefinition kDefinition{.name = "<track null>",
                                              .parameter_types = {kAnyType},
                                              .result_type = kAnyType,
                                              .implementation = kImplementation,
                                              .is_variadic = true,
                                              .accepts_null = true,
                                              .shares_result = kSharesResult};
  return &kDefinition;
}

void wrap_in_call(Expression& expression, const FunctionDefinition* function) {
  Expression call{.kind = ExpressionKind::kFunction, .type = expression.type, .function = function};
  call.operands.push_back(std::move(expression));
  expression = std::move(call);
}

void wrap_in_scope(Expression& expression, const FunctionDefinition* opening_function,
                   const FunctionDefinition* closing_function) {
  Expression opening{.kind = ExpressionKind::kVariable, .variable = VariableId(kTimestampVariable)};
  wrap_in_call(opening, opening_function);
  wrap_in_call(expression, closing_function);
  expression.operands.insert(expression.operands.begin(), std::move(opening));
}

template <ScopeKind kKind>
void wrap_in_scope(Expression& expression) {
  wrap_in_scope(expression, get_tracker<open_scope<kKind == ScopeKind::kElement>>(),
                get_tracker<close_scope<kKind>>());
}

bool has_variable(const Expression& expression) {
  return expression.kind == ExpressionKind::kVariable ||
         std::ranges::any_of(expression.operands, has_variable);
}

bool reads_variable(const Expression& expression, VariableId variable) {
  return (expression.kind == ExpressionKind::kVariable && expression.variable == variable) ||
         std::ranges::any_of(expression.operands, [&](const Expression& operand) {
           return reads_variable(operand, variable);
         });
}

// Call after track_nulls(expression).
bool has_tracked_where(const Expression& expression) {
  return expression.kind == ExpressionKind::kQuantifier ||
         expression.function == get_tracker<finish_where>() ||
         std::ranges::any_of(expression.operands, has_tracked_where);
}

template <OperandKind kKind>
void track_operand(Expression& operand) {
  if (has_variable(operand))
    wrap_in_scope(operand, get_tracker<start_operand>(), get_tracker<finish_operand<kKind>>());
}

// Call after track_nulls(member). A constant stays foldable, and an element already has its tag.
// The null of head() or last() of an empty or missing list has none, which a selection needs.
void track_member(Expression& member, bool keeps_all_causes, bool keeps_missing_field = false) {
  if (!has_variable(member)) return;
  const bool is_element = member.function == get_tracker<track_element>();
  if (is_element && (keeps_all_causes || member.operands[0].kind == ExpressionKind::kVariable))
    return;
  if (!keeps_all_causes) track_operand<OperandKind::kInput>(member);
  wrap_in_scope(member, get_tracker<open_scope<false>>(),
                is_element || keeps_missing_field ? get_tracker<close_member_scope<true>>()
                                                  : get_tracker<close_member_scope<false>>());
}

bool is_call_of(const Expression& expression, std::string_view name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == name;
}

bool is_local_variable(const Expression& expression) {
  return expression.kind == ExpressionKind::kVariable &&
         expression.variable.value >= kMessageVariableCount;
}

bool is_case(const Expression& expression) {
  return expression.kind == ExpressionKind::kCase || expression.kind == ExpressionKind::kSimpleCase;
}

bool is_case_test(const Expression& expression, std::size_t index) {
  if (!is_case(expression) || index + 1 == expression.operands.size()) return false;
  return expression.kind == ExpressionKind::kCase ? index % 2 == 0 : index == 0 || index % 2 == 1;
}

// True for a subscript of a map in the mapping's text.
bool is_table_lookup(const Expression& expression) {
  return is_call_of(expression, kSubscriptFunction) &&
         (expression.operands[0].kind == ExpressionKind::kLiteral ||
          expression.operands[0].kind == ExpressionKind::kMap);
}

// True if the mapping's text can make `expression` null, for a message without a null.
bool has_null_default(const Expression& expression) {
  if (expression.kind == ExpressionKind::kLiteral) return expression.literal.is_null();
  if (is_case(expression)) return has_null_default(expression.operands.back());
  if (is_table_lookup(expression) || is_call_of(expression, "nullIf") ||
      is_call_of(expression, kCheckedNullIfFunction)) {
    return true;
  }
  const bool propagates_null =
      expression.kind == ExpressionKind::kBinary ||
      (expression.kind == ExpressionKind::kFunction && !expression.function->accepts_null);
  return propagates_null && std::ranges::any_of(expression.operands, has_null_default);
}

bool builds_collection(const Expression& expression) {
  return expression.kind == ExpressionKind::kList || expression.kind == ExpressionKind::kMap ||
         expression.kind == ExpressionKind::kListComprehension ||
         std::ranges::any_of(expression.operands, builds_collection);
}

// True if `expression` may reduce a list or map that it builds to a scalar.
bool is_collection_read(const Expression& expression) {
  return (expression.kind == ExpressionKind::kProperty ||
          expression.kind == ExpressionKind::kReduce || is_call_of(expression, "size") ||
          is_call_of(expression, "head") || is_call_of(expression, "last") ||
          is_call_of(expression, kSubscriptFunction)) &&
         builds_collection(expression);
}

// True if `expression` gives a value of its own when its operand `index` is null.
bool handles_null_operand(const Expression& expression, std::size_t index) {
  if (expression.kind == ExpressionKind::kUnary)
    return expression.unary_operator >= UnaryOperator::kIsNull;
  if (!is_case_test(expression, index)) return false;
  // A test that is null selects the default, which removes the property if it is null.
  return !has_null_default(expression.operands.back());
}

// Equal for two reads of the same field in one expression.
std::string format_read_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable)
    return std::to_string(expression.variable.value);
  if (expression.kind == ExpressionKind::kProperty)
    return fmt::format("{}.{}", format_read_path(expression.operands[0]), expression.name);
  if (expression.kind == ExpressionKind::kLiteral && expression.literal.is_string())
    return std::string(expression.literal.get_string());
  std::string path = "(";
  for (const Expression& operand : expression.operands) path += format_read_path(operand) + ",";
  return path + ")";
}

// Call after track_nulls() of the operands of `reduction`.
void track_reduction(Expression& reduction) {
  for (std::size_t index = 0; index < reduction.operands.size(); ++index) {
    Expression& operand = reduction.operands[index];
    if (index > 0) track_member(operand, /*keeps_all_causes=*/false, /*keeps_missing_field=*/true);
    if (index == 2 && has_tracked_where(operand))
      track_operand<OperandKind::kBodyWithWhere>(operand);
    wrap_in_call(operand, index == 2 ? get_tracker<track_reduce_operand<true>>()
                                     : get_tracker<track_reduce_operand<false>>());
  }
}

// A CASE that is the default of another one shares its scope, as if the two were one CASE.
void track_nulls(Expression& expression, bool keeps_all_causes, bool is_case_default = false) {
  if (expression.function == get_tracker<close_scope<ScopeKind::kFilter>>()) return;
  const bool is_coalesce = is_call_of(expression, "coalesce");
  const bool is_subscript = is_call_of(expression, kSubscriptFunction);
  const bool is_lookup = is_table_lookup(expression);
  const bool reads_collection = is_collection_read(expression);
  const bool is_size = is_call_of(expression, "size");
  const bool is_reduce = expression.kind == ExpressionKind::kReduce;
  // Its steps may pass on the initial null because of a missing field.
  const bool may_keep_initial_null = is_reduce && has_null_default(expression.operands[1]) &&
                                     reads_variable(expression.operands[2], expression.accumulator);
  std::string path;  // Of a coalesce(), or of the subject of a field.
  if (is_coalesce || is_subscript || expression.kind == ExpressionKind::kProperty)
    path = format_read_path(is_coalesce ? expression : expression.operands[0]);
  const auto append_path = [&](Expression& call) {
    call.operands.push_back(make_literal_expression(Value::make_string(path)));
  };
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    if (handles_null_operand(expression, index)) continue;
    Expression& operand = expression.operands[index];
    // track_field() records the origin of its subject, which saves a call of track_element().
    if (expression.kind == ExpressionKind::kProperty && is_local_variable(operand)) continue;
    track_nulls(operand, keeps_all_causes,
                is_case(expression) && index + 1 == expression.operands.size());
    if (index + 1 == expression.operands.size()) {
      if (is_coalesce) wrap_in_scope<ScopeKind::kLastCoalesceOperand>(operand);
    } else if (is_coalesce) {
      wrap_in_scope<ScopeKind::kCoalesceOperand>(operand);
    } else if (is_case_test(expression, index)) {
      wrap_in_scope<ScopeKind::kPlain>(operand);
    } else if (is_case(expression)) {
      wrap_in_scope<ScopeKind::kBranch>(operand);
    }
  }
  if (!keeps_all_causes) {
    if (is_reduce) {
      track_reduction(expression);
    } else if (is_call_of(expression, "head") || is_call_of(expression, "last")) {
      wrap_in_call(expression.operands[0], get_tracker<track_list_end>());
    } else if (is_call_of(expression, "nullIf") || is_call_of(expression, kCheckedNullIfFunction)) {
      track_operand<OperandKind::kNullIfOperand>(expression.operands[1]);
    }
  }
  if (is_coalesce) {
    wrap_in_scope<ScopeKind::kCoalesce>(expression);
    append_path(expression);
  } else if ((is_case(expression) && !is_case_default) || expression.kind == ExpressionKind::kAnd ||
             expression.kind == ExpressionKind::kOr) {
    wrap_in_scope<ScopeKind::kPlain>(expression);
  } else if (expression.kind == ExpressionKind::kQuantifier) {
    wrap_in_scope<ScopeKind::kElement>(expression.operands[1]);
    wrap_in_scope<ScopeKind::kQuantifier>(expression);
  } else if (expression.kind == ExpressionKind::kList || expression.kind == ExpressionKind::kMap) {
    for (Expression& operand : expression.operands) track_member(operand, keeps_all_causes);
  } else if (expression.kind == ExpressionKind::kListComprehension) {
    if (has_variable(expression.operands[1]))
      wrap_in_scope(expression.operands[1], get_tracker<start_where>(),
                    get_tracker<finish_where>());
    track_member(expression.operands[2], keeps_all_causes);
    if (!keeps_all_causes && has_tracked_where(expression.operands[2]))
      track_operand<OperandKind::kBodyWithWhere>(expression.operands[2]);
  } else if (is_local_variable(expression) || is_call_of(expression, "head") ||
             is_call_of(expression, "last")) {
    wrap_in_call(expression, get_tracker<track_element>());
  } else if (expression.kind == ExpressionKind::kVariable) {
    wrap_in_call(expression, get_tracker<track_variable>());
  } else if (expression.kind == ExpressionKind::kProperty) {
    Expression& subject = expression.operands[0];
    wrap_in_call(subject, get_tracker<track_field>());
    subject.operands.push_back(make_literal_expression(Value::make_string(expression.name)));
    append_path(subject);
  } else if (is_subscript) {
    // A key that a lookup table in the mapping lacks is not a missing field of the message.
    if (!is_lookup) {
      expression.function = get_tracker<track_subscript>();
      append_path(expression);
    } else if (!keeps_all_causes) {
      expression.function = get_tracker<track_lookup>();
    }
    if (!keeps_all_causes)
      track_member(expression.operands[1], keeps_all_causes, /*keeps_missing_field=*/true);
  } else if (is_call_of(expression, "toInteger") || is_call_of(expression, "toFloat") ||
             is_call_of(expression, "toBoolean")) {
    expression.operands.push_back(
        make_literal_expression(Value::make_string(expression.function->name)));
    expression.function = get_tracker<track_conversion>();
  } else if (is_call_of(expression, "toIntegerList") || is_call_of(expression, "toFloatList") ||
             is_call_of(expression, "toBooleanList") || is_call_of(expression, "toStringList")) {
    expression.operands.push_back(
        make_literal_expression(Value::make_string(expression.function->name)));
    expression.function = get_tracker<track_list_conversion, false>();
  }
  if (!reads_collection && !is_reduce) return;
  // track_member() recognizes an element by its outermost call.
  const bool is_element = expression.function == get_tracker<track_element>();
  Expression& read = is_element ? expression.operands[0] : expression;
  if (reads_collection)
    wrap_in_scope(read, get_tracker<start_collection_read>(),
                  get_tracker<finish_collection_read>());
  if (keeps_all_causes) return;
  if (is_size || may_keep_initial_null) {
    track_operand<OperandKind::kInput>(read);
  } else if (is_reduce) {
    track_operand<OperandKind::kReduction>(read);
  } else {
    track_operand<OperandKind::kSelection>(read);
  }
}

// True if `expression` has a quantifier, or a coalesce() in the body of an iteration. Their rules
// need more than a tag: the fields of other elements, or whether a null is a field of a null.
bool needs_all_causes(const Expression& expression, bool is_in_body = false) {
  if (expression.kind == ExpressionKind::kQuantifier) return true;
  if (is_in_body && is_call_of(expression, "coalesce")) return true;
  const bool has_body = expression.kind == ExpressionKind::kListComprehension ||
                        expression.kind == ExpressionKind::kReduce;
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    if (needs_all_causes(expression.operands[index], is_in_body || (has_body && index == 2)))
      return true;
  }
  return false;
}

// A map projection is bound as `CASE WHEN subject IS NULL THEN null ELSE {...} END`. Substitutes
// `THEN subject`, which has the same value and keeps the origin of the null.
void propagate_projection_subjects(Expression& expression) {
  for (Expression& operand : expression.operands) propagate_projection_subjects(operand);
  if (expression.kind == ExpressionKind::kCase && expression.name == kMapProjectionName)
    expression.operands[1] = expression.operands[0].operands.at(0);
}

// Returns whether `expression` has a list comprehension.
bool track_filters(Expression& expression) {
  bool has_filter = false;
  for (Expression& operand : expression.operands) has_filter |= track_filters(operand);
  if (expression.kind != ExpressionKind::kListComprehension) return has_filter;
  for (Expression& operand : expression.operands) track_nulls(operand, /*keeps_all_causes=*/true);
  track_member(expression.operands[2], /*keeps_all_causes=*/true);
  wrap_in_scope<ScopeKind::kElement>(expression.operands[1]);
  wrap_in_scope<ScopeKind::kFilter>(expression);
  return true;
}

}  // namespace

bool add_filter_tracking(Expression& expression) {
  if (expression.kind == ExpressionKind::kAnd || expression.kind == ExpressionKind::kOr ||
      (expression.kind == ExpressionKind::kUnary &&
       expression.unary_operator == UnaryOperator::kNot)) {
    bool has_filter = false;
    for (Expression& operand : expression.operands) has_filter |= add_filter_tracking(operand);
    return has_filter;
  }
  if (!track_filters(expression)) return false;
  wrap_in_scope<ScopeKind::kConditionOperand>(expression);
  return true;
}

void add_null_tracking(Expression& expression, bool is_condition) {
  if (!is_condition) propagate_projection_subjects(expression);
  track_nulls(expression, is_condition || needs_all_causes(expression));
}

void record_nested_null_origins(const Value& value) {
  if (!get_null_origins()) return;
  record_null_origin(value);
  if (value.is_list()) {
    for (const Value& element : value.get_elements()) record_nested_null_origins(element);
  } else if (value.is_map()) {
    for (const MapEntry& entry : value.get_entries()) record_nested_null_origins(entry.value);
  }
}

NullCauses& get_null_causes() {
  thread_local NullCauses causes;
  return causes;
}

}  // namespace epochgraph
