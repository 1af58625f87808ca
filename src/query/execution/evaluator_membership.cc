// Opcode::kMemberOf: `IN` with a hash set for each list that is tested repeatedly.
#include <cmath>

#include "query/execution/evaluator.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinHashedListSize = 16;
constexpr std::size_t kMaxUncountedBytes = 1024;
// A storage server hashes this many elements of a list for each row, until it has hashed all.
constexpr std::size_t kHashedElementsPerRow = 16 << 10;
// A list that rows carry may serve only one, so it is hashed only after this many tests.
constexpr std::size_t kUnhashedTestCount = 4;
// The sets of such lists are dropped once the lists exceed this size.
constexpr std::size_t kMaxRowListBytes = 8 << 20;

// True if `=` with this value is the same as equivalence, unless the other side is null.
bool is_hashable_for_equality(const Value& value) {
  if (value.is_float()) return !std::isnan(value.get_float());
  return !value.is_null() && !value.is_list() && !value.is_map();
}

}  // namespace

Value Evaluator::evaluate_membership(const PlanExpression& expression) {
  Value element_storage;
  Value list_storage;
  const Value& element = borrow_value(expression.operands[0], element_storage);
  const Value& list = borrow_value(expression.operands[1], list_storage);
  if (!list.is_list() ||
      list.get_elements().size() < context_.settings.scale_threshold(kMinHashedListSize) ||
      !is_hashable_for_equality(element)) {
    if (element.is_null() && list.is_list() && !list.get_elements().empty()) return {};
    if (list.get_byte_size() > kMaxUncountedBytes)
      count_steps(list.get_byte_size() / kBytesPerStep);
    return apply_operator(BinaryOperator::kIn, element, list);
  }
  const std::span<const Value> elements = list.get_elements();
  const PlanExpression& source = expression.operands[1];
  MemberSet& set = find_or_add_member_set(
      list, source.opcode == Opcode::kSlot && !context_.plan->slots[source.slot].is_global);
  if (set.is_row_list && (++set.test_count <= kUnhashedTestCount ||
                          std::ssize(elements) > context_.settings.max_expression_steps / 2)) {
    count_steps(list.get_byte_size() / kBytesPerStep);
  } else if (set.hashed_count < elements.size()) {
    hash_members(set);
  }
  if (set.elements.contains(element)) return Value::make_bool(true);
  bool has_null = set.elements.contains(Value());
  context_.charge_work(static_cast<WorkBudget>(elements.size() - set.hashed_count));
  for (const Value& other : elements.subspan(set.hashed_count)) {
    if (are_equivalent(element, other)) return Value::make_bool(true);
    has_null |= other.is_null();
  }
  return has_null ? Value() : Value::make_bool(false);
}

Evaluator::MemberSet& Evaluator::find_or_add_member_set(const Value& list, bool is_row_list) {
  const Value* const address = list.get_elements().data();
  if (const auto found = member_sets_.find(address); found != member_sets_.end()) {
    return found->second;
  }
  if (row_list_bytes_ > context_.settings.scale_threshold(kMaxRowListBytes)) {
    context_.charge_bytes(std::exchange(row_list_bytes_, 0));
    absl::erase_if(member_sets_, [](const auto& entry) { return entry.second.is_row_list; });
  }
  if (is_row_list) row_list_bytes_ += list.get_byte_size();
  return member_sets_[address] = {.list = list, .is_row_list = is_row_list};
}

void Evaluator::hash_members(MemberSet& set) {
  const std::span<const Value> elements = set.list.get_elements();
  std::size_t count = elements.size() - set.hashed_count;
  // count_steps refuses a list above max_expression_steps.
  if (context_.partitions != nullptr &&
      std::ssize(elements) <= context_.settings.max_expression_steps) {
    count = std::min(count, context_.settings.scale_threshold(kHashedElementsPerRow));
  }
  count_steps(count);
  if (set.hashed_count == 0) {
    // The table is up to half empty, and has a control byte for each slot.
    context_.require_value_memory(2 * elements.size() * (sizeof(Value) + 1));
    try {
      set.elements.reserve(elements.size());
    } catch (const std::bad_alloc&) {
      // Abseil has set the capacity without a table, so the destructor would crash.
      std::construct_at(&set.elements);
      throw;
    }
  }
  const std::span<const Value> added = elements.subspan(set.hashed_count, count);
  set.elements.insert(added.begin(), added.end());
  set.hashed_count += count;
}

}  // namespace epochgraph
