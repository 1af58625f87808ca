// Tells why an expression of a mapping is null. The query language has one null for an explicit
// null, a missing field and a failed conversion, so the expression records the last two as it runs.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "api/kafka/mapping_binder.h"

namespace epochgraph {

// The missing_paths of the nulls in the lists and maps that an expression builds.
struct NullOrigins {
  std::map<std::set<std::string>, std::uint32_t> tags_by_paths;
  std::vector<const std::set<std::string>*> paths_by_tag;  // The index is the tag minus 1.
  // A missing field may have changed a value that has no tag, such as the size of a filtered list.
  bool has_untagged_dependency = false;
};

struct NullCauses {
  bool has_missing_field = false;
  // A member of a list or map that the expression built read a missing field. It counts as
  // has_missing_field unless the collection is reduced to a scalar that is not null.
  bool has_missing_member = false;
  // The latest field, subscript, head() or last() found its member, or reduce() took a step.
  bool has_selected_member = false;
  // The evaluation is inside the WHERE of an iteration.
  bool is_in_where = false;
  // A map lacked the key, as opposed to holding a null whose origin is a missing field.
  bool has_absent_key = false;
  std::string conversion_error;
  // Of a comparison in the outermost AND or OR of the expression or of a WHERE, which gives null so
  // that another operand can decide.
  std::string comparison_error;
  // The expression has read a field of a null.
  bool has_null_subject = false;
  // Overrides has_missing_field in the scope of one CASE or coalesce().
  bool has_explicit_null = false;
  // Of the elements of one iteration: the WHERE was null because of a missing field, or it was not.
  bool has_undecided_element = false;
  bool has_decided_element = false;
  // The paths of the fields that were read, by whether they existed. Recorded only in a scope.
  std::set<std::string> missing_paths;
  std::set<std::string> present_paths;
  // The missing_paths of the undecided elements of one iteration.
  std::set<std::string> undecided_paths;
  // A list comprehension is empty, and its WHERE was null because of a failed conversion, or
  // because of a field that it found in no element.
  bool has_undecided_filter = false;
  std::unique_ptr<NullOrigins> origins;  // Only in the outermost scope.
  // The causes of the enclosing expression, while a subexpression records its own.
  std::unique_ptr<NullCauses> outer_scope;
};

// Makes `expression` record its causes, except where it handles a null itself, as in coalesce().
// Unless `is_condition`, a member that it selects from a list or map has only its own missing
// fields. A condition keeps all, since it reports every missing field that it reads.
void add_null_tracking(Expression& expression, bool is_condition);
// Makes each operand of the condition's outermost AND, OR and NOT null if it has an undecided
// filter. Returns false if it has no list comprehension.
bool add_filter_tracking(Expression& expression);
// Records the missing fields that caused the nulls in `value`, at any depth.
void record_nested_null_origins(const Value& value);
// Where the calling thread's evaluations record them.
NullCauses& get_null_causes();

}  // namespace epochgraph
