// An Avro schema of libavro, with the logical types that the library discards.
#pragma once

#include <avro.h>
#include <simdjson.h>

#include <deque>
#include <map>

#include "kafka/formats/logical_types.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

struct AvroType {
  avro_schema_t schema = nullptr;  // No link.
  avro_type_t kind = AVRO_NULL;
  // The fields of a record, the branches of a union, or the members of an array or a map.
  std::vector<const AvroType*> children;
  std::vector<std::string_view> names;  // Of a record's fields, or an enum's symbols.
  // Of a record, sorted.
  std::vector<std::pair<std::string_view, std::size_t>> field_indexes;
  const TemporalEncoding* temporal_encoding = nullptr;
  std::optional<std::int64_t> decimal_scale;
  bool is_variable_scale_decimal = false;
  bool is_uuid = false;
};

class AvroSchema {
 public:
  // Throws ErrorException.
  explicit AvroSchema(const RegisteredSchema& registered);

  const AvroType& get_root() const { return *root_; }

 private:
  const AvroType* add_type(avro_schema_t schema, simdjson::dom::element json);

  std::unique_ptr<avro_obj_t, int (*)(avro_schema_t)> schema_{nullptr, avro_schema_decref};
  std::deque<AvroType> types_;
  std::map<avro_schema_t, const AvroType*> named_types_;
  const AvroType* root_ = nullptr;
};

}  // namespace epochgraph
