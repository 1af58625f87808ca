#include "cypher/binder/type_set.h"

namespace epochgraph {

std::string TypeSet::format_names() const {
  std::string names;
  for (unsigned index = 0; index < static_cast<unsigned>(ValueType::kNull); ++index) {
    const auto type = static_cast<ValueType>(index);
    if (!intersects(type)) continue;
    if (!names.empty()) names += " or ";
    names += get_type_name(type);
  }
  return names.empty() ? std::string(get_type_name(ValueType::kNull)) : names;
}

}  // namespace epochgraph
