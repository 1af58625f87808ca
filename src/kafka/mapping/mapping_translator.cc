// The "presence test" of an expression is true if no absent field causes a null in its value. It
// is never null, and evaluates only operands that the expression itself evaluates.
#include "kafka/mapping/mapping_translator.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"
#include "kafka/mapping/mapping_functions.h"

namespace epochgraph {
namespace {

using Syntax = ExpressionSyntax;

// A presence test repeats operands, so its size can be exponential in their nesting.
constexpr std::int64_t kMaxPresenceTestGrowth = 64;

Syntax make_constant(Value value) { return {.literal = std::move(value)}; }
Syntax make_true() { return make_constant(Value::make_bool(true)); }
bool is_true(const Syntax& test) { return test.literal.is_bool() && test.literal.get_bool(); }

Syntax make_variable(std::string name) {
  return {.kind = SyntaxKind::kVariable, .name = std::move(name)};
}

template <typename... Operands>
Syntax make_node(SyntaxKind kind, std::string_view name, Operands... operands) {
  Syntax node{.kind = kind, .name = std::string(name)};
  (node.operands.push_back(std::move(operands)), ...);
  return node;
}

template <typename... Operands>
Syntax make_call(std::string_view name, Operands... operands) {
  return make_node(SyntaxKind::kFunction, name, std::move(operands)...);
}

Syntax make_element(Syntax list, std::int64_t index) {
  return make_call(kSubscriptFunction, std::move(list), make_constant(Value::make_int(index)));
}

Syntax make_null_test(Syntax operand, UnaryOperator test = UnaryOperator::kIsNotNull) {
  Syntax node = make_node(SyntaxKind::kUnary, "", std::move(operand));
  node.unary_operator = test;
  return node;
}

// `kind` is kAnd or kOr.
Syntax join_tests(SyntaxKind kind, Syntax left, Syntax right) {
  if (is_true(left)) return kind == SyntaxKind::kAnd ? std::move(right) : std::move(left);
  if (is_true(right)) return kind == SyntaxKind::kAnd ? std::move(left) : std::move(right);
  if (left.kind != kind) left = make_node(kind, "", std::move(left));
  left.operands.push_back(std::move(right));
  return left;
}

Syntax make_and(Syntax left, Syntax right) {
  return join_tests(SyntaxKind::kAnd, std::move(left), std::move(right));
}

Syntax make_or(Syntax left, Syntax right) {
  return join_tests(SyntaxKind::kOr, std::move(left), std::move(right));
}

Syntax copy_without_operands(const Syntax& node) {
  return {.kind = node.kind,
          .literal = node.literal,
          .name = node.name,
          .names = node.names,
          .operators = node.operators,
          .unary_operator = node.unary_operator,
          .quantifier = node.quantifier,
          .has_star = node.has_star};
}

template <typename Predicate>
bool contains_node(const Syntax& root, const Predicate& predicate) {
  return predicate(root) || std::ranges::any_of(root.operands, [&](const Syntax& operand) {
           return contains_node(operand, predicate);
         });
}

// Approximates the length of the text of `node` without its operands.
std::int64_t measure_node(const Syntax& node) {
  std::size_t byte_count = node.name.size() + node.literal.get_byte_size();
  for (const std::string& name : node.names) byte_count += name.size();
  return static_cast<std::int64_t>(byte_count);
}

bool is_constant(const Syntax& expression) {
  return !contains_node(expression,
                        [](const Syntax& node) { return node.kind == SyntaxKind::kVariable; });
}

bool is_collection(const Syntax& expression) {
  return expression.kind == SyntaxKind::kList || expression.kind == SyntaxKind::kMap ||
         expression.kind == SyntaxKind::kListComprehension;
}

bool builds_collection(const Syntax& expression) {
  return is_collection(expression) && !is_constant(expression);
}

bool is_member_access(const Syntax& expression) {
  return expression.kind == SyntaxKind::kProperty || is_call_of(expression, kSubscriptFunction);
}

bool is_iteration(const Syntax& expression) {
  return expression.kind == SyntaxKind::kListComprehension ||
         expression.kind == SyntaxKind::kQuantifier || expression.kind == SyntaxKind::kReduce;
}

bool is_filter(const Syntax& expression) {
  return expression.kind == SyntaxKind::kListComprehension && !is_constant(expression.operands[1]);
}

// The legacy language could not attribute a null to one member in an expression with these.
bool hides_null_origin(const Syntax& expression) {
  if (expression.kind != SyntaxKind::kListComprehension) return is_iteration(expression);
  return contains_node(expression.operands[1], builds_collection) ||
         contains_node(expression.operands[2], [](const Syntax& node) {
           return is_call_of(node, "coalesce") || is_iteration(node);
         });
}

// False for a list index and for a lookup in a collection that the expression builds.
bool may_read_absent_field(const Syntax& expression) {
  return expression.kind == SyntaxKind::kProperty ||
         (is_member_access(expression) && !expression.operands[1].literal.is_int() &&
          !is_collection(expression.operands[0]));
}

// True if the mapping's text can make `expression` null, for a message without a null.
bool has_null_default(const Syntax& expression) {
  if (expression.kind == SyntaxKind::kLiteral) return expression.literal.is_null();
  if (is_case(expression)) return has_null_default(expression.operands.back());
  if (is_call_of(expression, "nullIf")) return true;
  if (is_call_of(expression, kSubscriptFunction) && is_collection(expression.operands[0]))
    return true;
  return (propagates_null(expression) || expression.kind == SyntaxKind::kBinary) &&
         std::ranges::any_of(expression.operands, has_null_default);
}

class Translator {
 public:
  Translator(const Syntax& root, const FieldUses& condition_uses)
      : root_(root),
        exempt_(find_exempt_expressions(root, condition_uses)),
        depends_on_all_members_(contains_node(root, hides_null_origin)),
        has_iteration_(contains_node(root, is_iteration)) {}

  TranslatedExpression translate_root(ExpressionRole role) {
    const bool is_strict = role != ExpressionRole::kCondition && requires_all_fields(root_);
    TranslatedExpression result{translate_value(root_, is_strict)};
    if (role == ExpressionRole::kCondition || role == ExpressionRole::kId) return result;
    is_property_ = role == ExpressionRole::kProperty;
    accepts_any_element_ = !is_property_;
    remaining_bytes_ = kMaxPresenceTestGrowth * (INT64_MAX - remaining_bytes_);
    if (role == ExpressionRole::kFilterPresence) {
      if (!contains_node(root_, is_filter)) return result;
      if (Result<Syntax> test = catch_error([&] { return test_filters(); }))
        result.condition = *std::move(test);
      return result;
    }
    Result<Syntax> test = catch_error([&] { return test_value_or_presence(root_); });
    if (!test) {
      remaining_bytes_ = INT64_MAX;
      result.value = translate_value(root_);
      test = make_null_test(result.value);
    }
    if (!is_true(*test)) result.condition = *std::move(test);
    if (is_call_of(result.value, kOptionalFunction))
      result.value = make_call("coalesce", std::move(result.value), make_constant({}));
    return result;
  }

 private:
  void charge_node(const Syntax& node) {
    if ((remaining_bytes_ -= measure_node(node)) < 0)
      throw_error(ErrorCode::kLimitExceeded, "the presence test exceeds its size limit");
  }

  // True if any absent field makes `expression` null.
  bool requires_all_fields(const Syntax& expression) const {
    if (expression.kind == SyntaxKind::kVariable || is_constant(expression)) return true;
    return propagates_null(expression) && !is_exempt_conversion(expression) &&
           std::ranges::all_of(expression.operands,
                               [&](const Syntax& operand) { return requires_all_fields(operand); });
  }

  bool is_exempt_conversion(const Syntax& expression) const {
    return expression.kind == SyntaxKind::kFunction && exempt_.contains(&expression);
  }

  // Unless `is_strict`, an absent field is null.
  Syntax translate_value(const Syntax& expression, bool is_strict = false) {
    if (nulls_undecided_filters_ && is_iteration(expression)) return translate_filter(expression);
    charge_node(expression);
    Syntax result = copy_without_operands(expression);
    for (const Syntax& operand : expression.operands)
      result.operands.push_back(translate_value(operand, is_strict));
    if (!is_strict && may_read_absent_field(expression)) {
      // One optional() covers a whole path.
      if (Syntax& subject = result.operands[0]; is_call_of(subject, kOptionalFunction))
        subject = Syntax(std::move(subject.operands[0]));
      return make_call(kOptionalFunction, std::move(result));
    }
    if (!exempt_.contains(&expression)) return result;
    if (!is_exempt_conversion(expression)) return make_call(kUncheckedFunction, std::move(result));
    const std::string name = result.name.substr(0, result.name.find("List")) + "OrNull";
    if (!result.name.ends_with("List")) return make_call(name, std::move(result.operands[0]));
    return make_node(SyntaxKind::kListComprehension, "element", std::move(result.operands[0]),
                     make_true(), make_call(name, make_variable("element")));
  }

  // Null if `iteration` filters a path, and is empty because its WHERE reads an absent field.
  Syntax translate_filter(const Syntax& iteration) {
    nulls_undecided_filters_ = false;
    Syntax value = translate_value(iteration);
    if (is_filter(iteration) && requires_all_fields(iteration.operands[0])) {
      Syntax has_element = make_node(SyntaxKind::kQuantifier, iteration.name,
                                     translate_value(iteration), make_true());
      has_element.quantifier = Quantifier::kAny;
      Syntax is_decided =
          make_or(std::move(has_element), test_iteration(iteration, /*tests_projection=*/false));
      value = make_node(SyntaxKind::kCase, "", std::move(is_decided), std::move(value),
                        make_constant({}));
    }
    nulls_undecided_filters_ = true;
    return value;
  }

  Syntax test_filters() {
    Syntax is_null = make_null_test(translate_value(root_), UnaryOperator::kIsNull);
    nulls_undecided_filters_ = true;
    return make_or(test_non_null(root_), std::move(is_null));
  }

  Syntax test_non_null(const Syntax& expression) {
    return make_null_test(translate_value(expression));
  }

  // False only if an absent field makes `expression` itself null.
  Syntax test_value_or_presence(const Syntax& expression) {
    Syntax test = test_presence(expression);
    if (requires_all_fields(expression) || is_plain_coalesce(expression) ||
        is_logical_operation(expression)) {
      return test;
    }
    return make_or(test_non_null(expression), std::move(test));
  }

  // It may be true or false although an operand is null.
  static bool is_logical_operation(const Syntax& expression) {
    return expression.kind == SyntaxKind::kAnd || expression.kind == SyntaxKind::kOr ||
           expression.kind == SyntaxKind::kQuantifier ||
           expression.kind == SyntaxKind::kComparisonChain;
  }

  Syntax test_presence(const Syntax& expression) {
    charge_node(expression);
    const std::vector<Syntax>& operands = expression.operands;
    if (is_null_test(expression) || is_constant(expression)) return make_true();
    if (expression.kind == SyntaxKind::kVariable) return test_variable(expression);
    if (expression.kind == SyntaxKind::kReduce) return test_reduce(expression);
    if (is_case(expression)) return test_case(expression, make_true());
    if (is_call_of(expression, "coalesce")) return test_coalesce(expression);
    if (is_call_of(expression, "nullIf") && !has_iteration_) return test_presence(operands[0]);
    if ((is_member_access(expression) || is_call_of(expression, "head") ||
         is_call_of(expression, "last")) &&
        is_collection(operands[0])) {
      return test_selection(expression);
    }
    if (may_read_absent_field(expression)) return test_path(expression);
    Syntax test = make_true();
    if (expression.kind == SyntaxKind::kListComprehension ||
        expression.kind == SyntaxKind::kQuantifier) {
      test = is_property_ && is_plain_quantifier(expression) ? test_quantifier(expression)
                                                             : test_iteration(expression);
    } else {
      for (const Syntax& operand : operands)
        test = make_and(std::move(test), test_presence(operand));
    }
    if (is_exempt_conversion(expression)) {  // Its failure must not remove the property.
      return make_and(std::move(test),
                      make_or(make_null_test(translate_value(operands[0]), UnaryOperator::kIsNull),
                              test_non_null(expression)));
    }
    if (!is_logical_operation(expression)) return test;
    return make_or(test_non_null(expression), std::move(test));
  }

  Syntax test_variable(const Syntax& variable) {
    const auto local =
        std::ranges::find(locals_.rbegin(), locals_.rend(), variable.name, &LocalVariable::name);
    if (local != locals_.rend()) return local->presence_test;
    return make_null_test(variable);
  }

  bool is_message_variable(const Syntax& expression) const {
    return expression.kind == SyntaxKind::kVariable &&
           std::ranges::find(locals_, expression.name, &LocalVariable::name) == locals_.end();
  }

  Syntax test_path(const Syntax& path) {
    Syntax test = make_true();
    const Syntax* root = &path;
    for (; may_read_absent_field(*root) && !is_collection(root->operands[0]);
         root = root->operands.data()) {
      if (root->operands.size() > 1)
        test = make_and(std::move(test), test_presence(root->operands[1]));
    }
    const bool accepts_other_element =
        accepts_any_element_ && root->kind == SyntaxKind::kVariable && !is_message_variable(*root);
    if (accepts_other_element && !is_property_)
      return make_and(std::move(test), test_any_element(path, root->name));
    if (!is_message_variable(*root)) test = make_and(std::move(test), test_presence(*root));
    Syntax has_path = translate_value(path);
    has_path.name = kHasFunction;
    if (accepts_other_element)
      has_path = make_or(std::move(has_path), test_any_element(path, root->name));
    // An element past the end of a list is null, although has() is false for it.
    if (is_member_access(*root)) {
      has_path = make_or(make_null_test(translate_value(*root), UnaryOperator::kIsNull),
                         std::move(has_path));
    }
    return make_and(std::move(test), std::move(has_path));
  }

  // True if `path` exists for some value of its root, the local variable `name`.
  Syntax test_any_element(const Syntax& path, const std::string& name) {
    const auto local =
        std::ranges::find(locals_.rbegin(), locals_.rend(), name, &LocalVariable::name);
    const Syntax* list = local->list;
    // In this scope, `name` would shadow a variable that the list reads.
    if (list == nullptr || contains_node(*list, [&](const Syntax& node) {
          return node.kind == SyntaxKind::kVariable && node.name == name;
        })) {
      return make_constant(Value::make_bool(!is_property_));
    }
    Syntax has_path = translate_value(path);
    has_path.name = kHasFunction;
    // has() is also true for a field of a null.
    if (is_property_) has_path = make_and(test_non_null(path.operands[0]), std::move(has_path));
    Syntax test =
        make_node(SyntaxKind::kQuantifier, name, translate_value(*list), std::move(has_path));
    test.quantifier = Quantifier::kAny;
    // Outside the iteration, an inner variable is undefined, and a guarded computation may fail.
    const auto needs_this_scope = [&](const Syntax& node) {
      if (node.kind != SyntaxKind::kVariable) return !is_member_access(node) && !is_constant(node);
      return std::ranges::find(locals_.rbegin(), local, node.name, &LocalVariable::name) != local;
    };
    if (!local->is_plain_quantifier && contains_node(path, needs_this_scope)) return test;
    local->bound_tests.push_back(std::move(test));
    return make_element(make_variable(choose_bound_tests_name(locals_.rend() - local - 1)),
                        std::ssize(local->bound_tests) - 1);
  }

  // `depth` is the index of the iteration's variable in `locals_`.
  std::string choose_bound_tests_name(std::ptrdiff_t depth) const {
    return choose_unused_name(depth == 0 ? "fields" : fmt::format("fields{}", depth));
  }

  // Returns the bound tests of the innermost variable.
  std::vector<Syntax> pop_local() {
    std::vector<Syntax> bound_tests = std::move(locals_.back().bound_tests);
    locals_.pop_back();
    return bound_tests;
  }

  // Evaluates `bound_tests`, a result of pop_local, once for `test`.
  Syntax bind_tests(std::vector<Syntax> bound_tests, Syntax test) const {
    if (bound_tests.empty()) return test;
    Syntax list{.kind = SyntaxKind::kList};
    list.operands = std::move(bound_tests);
    return make_node(SyntaxKind::kQuantifier, choose_bound_tests_name(std::ssize(locals_)),
                     make_node(SyntaxKind::kList, "", std::move(list)), std::move(test));
  }

  // Applies the selection to the presence tests of the members.
  Syntax test_selection(const Syntax& selection) {
    const Syntax& collection = selection.operands[0];
    Syntax test =
        selection.operands.size() > 1 ? test_presence(selection.operands[1]) : make_true();
    Syntax collection_test = test_presence(collection);
    if (is_true(collection_test) || depends_on_all_members_)
      return make_and(std::move(test), std::move(collection_test));
    Syntax member_tests = copy_without_operands(collection);
    std::vector<Syntax> bound_tests;
    if (collection.kind == SyntaxKind::kListComprehension) {
      test = make_and(std::move(test), test_presence(collection.operands[0]));
      locals_.push_back({collection.name, make_true(), collection.operands.data()});
      member_tests.operands = {translate_value(collection.operands[0]),
                               translate_value(collection.operands[1]),
                               test_presence(collection.operands[2])};
      bound_tests = pop_local();
    } else {
      for (const Syntax& member : collection.operands)
        member_tests.operands.push_back(test_presence(member));
    }
    Syntax selected = translate_value(selection);
    (is_call_of(selected, kOptionalFunction) ? selected.operands[0] : selected).operands[0] =
        std::move(member_tests);
    selected = bind_tests(std::move(bound_tests), std::move(selected));
    // No member affects the result of a null key.
    if (is_property_ && selection.operands.size() > 1 && !is_constant(selection.operands[1])) {
      collection_test =
          make_or(make_null_test(translate_value(selection.operands[1]), UnaryOperator::kIsNull),
                  std::move(collection_test));
    }
    return make_and(std::move(test),
                    make_call("coalesce", std::move(selected), std::move(collection_test)));
  }

  Syntax test_iteration(const Syntax& iteration, bool tests_projection = true) {
    const std::vector<Syntax>& operands = iteration.operands;
    locals_.push_back(
        {iteration.name, make_true(), operands.data(), is_plain_quantifier(iteration)});
    Syntax element_test = test_presence(operands[1]);
    if (Syntax test =
            tests_projection && operands.size() > 2 ? test_presence(operands[2]) : make_true();
        !is_true(test)) {
      element_test = make_and(std::move(element_test),
                              make_node(SyntaxKind::kCase, "", translate_value(operands[1]),
                                        std::move(test), make_true()));
    }
    std::vector<Syntax> bound_tests = pop_local();
    if (is_true(element_test)) return test_presence(operands[0]);
    Syntax all_elements = make_node(SyntaxKind::kQuantifier, iteration.name,
                                    translate_value(operands[0]), std::move(element_test));
    all_elements = bind_tests(std::move(bound_tests), std::move(all_elements));
    return make_and(test_presence(operands[0]),
                    make_call("coalesce", std::move(all_elements), make_true()));
  }

  // True if its list is a path, and any null operand makes its WHERE null.
  bool is_plain_quantifier(const Syntax& expression) const {
    return expression.kind == SyntaxKind::kQuantifier && locals_.empty() &&
           requires_all_fields(expression.operands[0]) &&
           !contains_node(expression.operands[1], [](const Syntax& node) {
             return is_logical_operation(node) || is_iteration(node) || is_case(node) ||
                    is_call_of(node, "coalesce");
           });
  }

  // A field that only some elements have is present, provided that one element decides the WHERE
  // or has an explicit null.
  Syntax test_quantifier(const Syntax& quantifier) {
    accepts_any_element_ = true;
    Syntax has_all_fields = test_iteration(quantifier);
    accepts_any_element_ = false;
    locals_.push_back({quantifier.name, make_true(), quantifier.operands.data()});
    Syntax element_test = test_value_or_presence(quantifier.operands[1]);
    locals_.pop_back();
    Syntax has_element =
        make_node(SyntaxKind::kQuantifier, quantifier.name, translate_value(quantifier.operands[0]),
                  std::move(element_test));
    has_element.quantifier = Quantifier::kAny;
    return make_and(std::move(has_all_fields),
                    make_call("coalesce", std::move(has_element), make_true()));
  }

  std::string choose_unused_name(std::string name) const {
    while (contains_node(root_, [&](const Syntax& node) {
      return node.name == name || std::ranges::count(node.names, name) > 0;
    })) {
      name += '_';
    }
    return name;
  }

  // Reduces pairs of the accumulator and its presence test.
  Syntax test_reduce(const Syntax& reduction) {
    const std::vector<Syntax>& operands = reduction.operands;
    const auto make_pair = [&](const Syntax& operand) {
      return make_node(SyntaxKind::kList, "", translate_value(operand), test_presence(operand));
    };
    const std::string state = choose_unused_name(fmt::format("state{}", locals_.size()));
    locals_.push_back({reduction.name, make_true(), operands.data()});
    locals_.push_back({reduction.names[0], make_element(make_variable(state), 1)});
    Syntax step = make_node(SyntaxKind::kListComprehension, reduction.names[0],
                            make_node(SyntaxKind::kList, "", make_element(make_variable(state), 0)),
                            make_true(), make_pair(operands[2]));
    locals_.pop_back();
    std::vector<Syntax> bound_tests = pop_local();
    Syntax pairs = make_node(SyntaxKind::kReduce, reduction.name, translate_value(operands[0]),
                             make_pair(operands[1]), make_element(std::move(step), 0));
    pairs.names = {state};
    return make_and(
        test_presence(operands[0]),
        make_call("coalesce", bind_tests(std::move(bound_tests), make_element(std::move(pairs), 1)),
                  make_true()));
  }

  // A THEN is judged alone. A null default also depends on the tests, including
  // `earlier_tests`, those of a CASE whose default this one is.
  Syntax test_case(const Syntax& expression, Syntax earlier_tests) {
    Syntax test = copy_without_operands(expression);
    const Syntax& fallback = expression.operands.back();
    bool is_always_true = true;
    for (const Syntax& operand : expression.operands) {
      if (!is_case_result(expression, test.operands.size())) {
        if (has_null_default(fallback))
          earlier_tests = make_and(std::move(earlier_tests), test_value_or_presence(operand));
        test.operands.push_back(translate_value(operand));
      } else if (&operand != &fallback) {
        is_always_true &= is_true(test.operands.emplace_back(test_presence(operand)));
      }
    }
    test.operands.push_back(is_case(fallback)
                                ? test_case(fallback, std::move(earlier_tests))
                                : make_and(std::move(earlier_tests), test_presence(fallback)));
    if (is_always_true && is_true(test.operands.back())) return make_true();
    return exempt_.contains(&expression) ? make_call(kUncheckedFunction, std::move(test)) : test;
  }

  // True if the presence tests of its operands cannot fail, even if it does not evaluate them.
  bool is_plain_coalesce(const Syntax& expression) const {
    return is_call_of(expression, "coalesce") &&
           std::ranges::all_of(expression.operands, [&](const Syntax& operand) {
             if (operand.operands.empty()) return true;
             const Syntax& first = expression.operands[0];
             return is_field_access(operand) && is_message_variable(operand.operands[0]) &&
                    is_field_access(first) && first.operands[0].name == operand.operands[0].name;
           });
  }

  // A null result is explicit if any operand is an explicit null, or if no operand is absent. A
  // field of a null is neither.
  Syntax test_coalesce(const Syntax& call) {
    std::optional<Syntax> test;
    const auto add_alternative = [&](Syntax alternative) {
      test = test ? make_or(*std::move(test), std::move(alternative)) : std::move(alternative);
    };
    Syntax has_all = make_true();
    bool has_nullable_subject = false;
    // A collection that is not null may still hold nulls.
    Syntax selection = make_node(SyntaxKind::kCase, "");
    const bool has_collection = contains_node(call, builds_collection);
    for (const Syntax& operand : call.operands) {
      Syntax subject_test = test_subjects(operand);
      has_nullable_subject |= !is_true(subject_test);
      add_alternative(make_and(test_presence(operand), std::move(subject_test)));
      if (!has_collection) continue;
      selection.operands.push_back(test_non_null(operand));
      selection.operands.push_back(test_presence(operand));
    }
    if (has_nullable_subject) {
      for (const Syntax& operand : call.operands)
        has_all = make_and(std::move(has_all), test_presence(operand));
      add_alternative(std::move(has_all));
    }
    Syntax result = std::move(test).value_or(make_true());
    if (is_plain_coalesce(call)) return result;
    if (!has_collection) return make_or(test_non_null(call), std::move(result));
    selection.operands.push_back(std::move(result));
    return selection;
  }

  // True only if `expression` reads no field of a null.
  Syntax test_subjects(const Syntax& expression) {
    if (is_member_access(expression)) {
      const Syntax& subject = expression.operands[0];
      if (is_message_variable(subject)) return make_true();
      if (!is_collection(subject)) return test_non_null(subject);
    }
    Syntax test = make_true();
    if (is_case(expression)) {
      test = translate_value(expression);
      Syntax& branches = exempt_.contains(&expression) ? test.operands[0] : test;
      for (std::size_t index = 0; index < expression.operands.size(); ++index) {
        if (is_case_result(expression, index))
          branches.operands[index] = test_subjects(expression.operands[index]);
      }
      for (std::size_t index = 0; index < expression.operands.size(); ++index) {
        if (is_case_result(expression, index)) continue;
        branches.operands.back() = make_and(std::move(branches.operands.back()),
                                            test_subjects(expression.operands[index]));
      }
    } else if (is_call_of(expression, "coalesce")) {
      test = test_non_null(expression);
      for (const Syntax& operand : expression.operands)
        test = make_or(std::move(test), make_and(test_presence(operand), test_subjects(operand)));
    } else if (propagates_null(expression) || is_call_of(expression, "nullIf") ||
               expression.kind == SyntaxKind::kList || expression.kind == SyntaxKind::kMap) {
      for (const Syntax& operand : expression.operands)
        test = make_and(std::move(test), test_subjects(operand));
    } else if (!expression.operands.empty() && !is_null_test(expression)) {
      return make_constant(Value::make_bool(false));
    }
    return test;
  }

  struct LocalVariable {
    std::string name;
    Syntax presence_test;
    const Syntax* list = nullptr;  // Null for the accumulator of a reduce.
    bool is_plain_quantifier = false;
    // The results of test_any_element, which are evaluated outside the iteration, because a search
    // for each element would take quadratic time.
    std::vector<Syntax> bound_tests;
  };

  const Syntax& root_;
  const ExemptExpressions exempt_;
  const bool depends_on_all_members_;
  const bool has_iteration_;
  bool is_property_ = false;
  bool accepts_any_element_ = false;
  bool nulls_undecided_filters_ = false;
  std::vector<LocalVariable> locals_;  // The innermost is last.
  std::int64_t remaining_bytes_ = INT64_MAX;
};

}  // namespace

TranslatedExpression translate_legacy_expression(const Syntax& expression, ExpressionRole role,
                                                 const FieldUses& condition_uses) {
  return Translator(expression, condition_uses).translate_root(role);
}

}  // namespace epochgraph
