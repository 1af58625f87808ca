// The types of a registered Avro schema. Only the attributes that decoding needs are read, so a
// default, a documentation string or the spelling of a name cannot make a schema unreadable.
#pragma once

#include <simdjson.h>

#include <deque>
#include <map>
#include <span>

#include "kafka/formats/logical_types.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

enum class AvroKind : std::uint8_t {
  kNull,
  kBoolean,
  kInt,
  kLong,
  kFloat,
  kDouble,
  kBytes,
  kString,
  kFixed,
  kEnum,
  kRecord,
  kArray,
  kMap,
  kUnion
};

// The logical types other than times.
enum class AvroLogicalType : std::uint8_t {
  kNone,
  kDecimal,
  kBigDecimal,
  kVariableScaleDecimal,
  kUuid
};

struct AvroType {
  AvroKind kind = AvroKind::kNull;
  // The fields of a record, the branches of a union, or the members of an array or a map.
  std::vector<const AvroType*> children;
  std::vector<std::string_view> names;  // Of a record's fields, or an enum's symbols.
  // Of a record, sorted.
  std::vector<std::pair<std::string_view, std::size_t>> field_indexes;
  std::uint64_t fixed_size = 0;
  const TemporalEncoding* temporal_encoding = nullptr;
  AvroLogicalType logical_type = AvroLogicalType::kNone;
  std::optional<std::int64_t> decimal_scale;  // Absent if the schema's scale is no integer.
  std::optional<std::int64_t> legacy_scale;   // Absent unless release 0.3.0 read it as a decimal.
};

class AvroSchema {
 public:
  // `files` may refer to the types of `references`, which may be null. Throws ErrorException with
  // kUnskippableCode.
  AvroSchema(std::span<const RegisteredSchema::File> files,
             std::shared_ptr<const AvroSchema> references);

  const AvroType& get_root() const { return *root_; }
  RecordTypes list_record_types() const;

 private:
  struct NamedType {
    const AvroType* type = nullptr;
    simdjson::dom::element definition;
    std::size_t file_index = 0;
    bool is_ambiguous = false;  // An earlier definition of the name differs.
  };

  const AvroType* add_type(simdjson::dom::element json, std::string_view enclosing_namespace);
  const AvroType* add_named_type(simdjson::dom::element json, AvroKind kind,
                                 std::string_view enclosing_namespace);
  // Returns nullptr unless the name is defined here or in the references.
  const NamedType* find_definition(const std::string& full_name) const;
  const AvroType* find_named_type(std::string_view name,
                                  std::string_view enclosing_namespace) const;

  std::shared_ptr<const AvroSchema> references_;
  simdjson::dom::document document_;  // Owns the names.
  std::deque<AvroType> types_;
  std::map<std::string, NamedType> named_types_;  // The latest definition of each full name.
  std::size_t file_index_ = 0;                    // Of the file that is being read.
  const AvroType* root_ = nullptr;
};

}  // namespace epochgraph
