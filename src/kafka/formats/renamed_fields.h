// Finds a field that a mapping reads as optional and that a schema version has renamed. Its reads
// would otherwise give null for every later message.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"

namespace epochgraph {

using FieldNames = std::set<std::string, std::less<>>;
// What identifies each field, by its name: its number in Protobuf, or its name and aliases in Avro.
using FieldIdentifiers = std::map<std::string, FieldNames>;
// The record or message types of a schema, by their full names.
using RecordTypes = std::map<std::string, FieldIdentifiers>;

struct MappedFieldNames {
  FieldNames all_names;
  FieldNames optional_names;  // Those in the argument of has() or optional().
};

// Fails with kUnskippableCode if a type has lost a field with an optional name, and has gained one
// with the same identifier that the mapping does not read.
Status check_renamed_fields(const RecordTypes& earlier_types, const RecordTypes& types,
                            const MappedFieldNames& mapped_names);

}  // namespace epochgraph
