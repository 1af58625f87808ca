// Finds a field that a mapping reads as optional and that a schema version has renamed. Its reads
// would otherwise give null for every later message.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"

namespace epochgraph {

using FieldNames = std::set<std::string, std::less<>>;
// The fields of each record or message type of a schema, by the type's full name.
using RecordTypes = std::map<std::string, FieldNames>;

struct MappedFieldNames {
  FieldNames all_names;
  FieldNames optional_names;  // Those in the argument of has() or optional().
};

// Fails with kUnskippableCode if a type has lost a field with an optional name, and has gained
// fields of which the mapping reads none.
Status check_renamed_fields(const RecordTypes& earlier_types, const RecordTypes& types,
                            const MappedFieldNames& mapped_names);

}  // namespace epochgraph
