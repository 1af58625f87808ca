#include "kafka/formats/renamed_fields.h"

#include <algorithm>
#include <vector>

#include "base/text.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {

Status check_renamed_fields(const RecordTypes& earlier_types, const RecordTypes& types,
                            const MappedFieldNames& mapped_names) {
  for (const auto& [type_name, earlier_fields] : earlier_types) {
    const auto type = types.find(type_name);
    if (type == types.end()) continue;
    const auto lost_field = std::ranges::find_if(earlier_fields, [&](const std::string& name) {
      return mapped_names.optional_names.contains(name) && !type->second.contains(name);
    });
    if (lost_field == earlier_fields.end()) continue;
    std::vector<std::string> new_fields;
    std::ranges::set_difference(type->second, earlier_fields, std::back_inserter(new_fields));
    if (new_fields.empty() || std::ranges::any_of(new_fields, [&](const std::string& name) {
          return mapped_names.all_names.contains(name);
        })) {
      continue;
    }
    return make_error(kUnskippableCode,
                      "the type {} has lost the field {}, which the mapping reads as optional, and "
                      "has gained {}; read its new name too, or no longer read the field",
                      quote_text(type_name), quote_text(*lost_field), quote_text(new_fields[0]));
  }
  return {};
}

}  // namespace epochgraph
