#include "kafka/formats/renamed_fields.h"

#include <algorithm>

#include "base/text.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {

Status check_renamed_fields(const RecordTypes& earlier_types, const RecordTypes& types,
                            const MappedFieldNames& mapped_names) {
  for (const auto& [type_name, earlier_fields] : earlier_types) {
    const auto type = types.find(type_name);
    if (type == types.end()) continue;
    for (const auto& [old_name, old_identifiers] : earlier_fields) {
      if (!mapped_names.optional_names.contains(old_name) || type->second.contains(old_name))
        continue;
      for (const auto& [name, identifiers] : type->second) {
        if (earlier_fields.contains(name) || mapped_names.all_names.contains(name) ||
            std::ranges::find_first_of(identifiers, old_identifiers) == identifiers.end()) {
          continue;
        }
        return make_error(
            kUnskippableCode,
            "the type {} has renamed the field {}, which the mapping reads as optional, "
            "to {}; read its new name too, or no longer read the field",
            quote_text(type_name), quote_text(old_name), quote_text(name));
      }
    }
  }
  return {};
}

}  // namespace epochgraph
