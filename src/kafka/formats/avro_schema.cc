#include "kafka/formats/avro_schema.h"

#include <algorithm>
#include <mutex>

#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;

std::string_view get_text(element json, std::string_view name) {
  std::string_view text;
  return json[name].get(text) == simdjson::SUCCESS ? text : "";
}

element get_part(simdjson::simdjson_result<element> json) {
  element part;
  if (std::move(json).get(part) != simdjson::SUCCESS)
    throw_error(kInvalid, "the Avro schema is malformed");
  return part;
}

void read_logical_type(element json, AvroType& type) {
  const std::string_view logical_type = get_text(json, "logicalType");
  const std::string_view connect_name = get_text(json, "connect.name");
  if (is_avro_int32(type.schema) || is_avro_int64(type.schema)) {
    type.temporal_encoding = find_temporal_encoding(logical_type);
    if (type.temporal_encoding == nullptr)
      type.temporal_encoding = find_temporal_encoding(connect_name);
  }
  if (logical_type == "decimal") {
    std::int64_t scale = 0;
    type.decimal_scale = json["scale"].get(scale) == simdjson::SUCCESS ? scale : 0;
  }
  type.is_uuid = logical_type == "uuid" && is_avro_fixed(type.schema) &&
                 avro_schema_fixed_size(type.schema) == 16;
  type.is_variable_scale_decimal =
      is_avro_record(type.schema) && connect_name == kVariableScaleDecimalName;
}

}  // namespace

AvroSchema::AvroSchema(const RegisteredSchema& registered) {
  // In a union, a schema can name the types of the branches before it.
  simdjson::dom::parser parser;
  std::string text;
  for (const RegisteredSchema::File& file : registered.files)
    text += (text.empty() ? "[" : ",") + simdjson::minify(parse_json(parser, file.text, kInvalid));
  text += "]";
  const element json = parse_json(parser, text, kInvalid);
  avro_schema_t schema = nullptr;
  // The JSON parser of libavro initializes itself at its first use.
  static std::mutex parser_mutex;
  if (const std::lock_guard lock(parser_mutex);
      avro_schema_from_json_length(text.data(), text.size(), &schema) != 0) {
    throw_error(kInvalid, "the Avro schema is malformed");
  }
  schema_.reset(schema);
  root_ = add_type(schema, json)->children.back();
}

const AvroType* AvroSchema::add_type(avro_schema_t schema, element json) {
  if (is_avro_link(schema)) {
    const auto target = named_types_.find(avro_schema_link_target(schema));
    if (target == named_types_.end()) throw_error(kInvalid, "the Avro schema is malformed");
    return target->second;
  }
  AvroType& type = types_.emplace_back(AvroType{schema, avro_typeof(schema)});
  if (is_avro_named_type(schema)) named_types_[schema] = &type;
  read_logical_type(json, type);
  // The library's counts decide, since the two parsers resolve a repeated JSON key differently.
  if (is_avro_record(schema)) {
    for (int index = 0; std::cmp_less(index, avro_schema_record_size(schema)); ++index) {
      const char* name = avro_schema_record_field_name(schema, index);
      if (avro_schema_record_field_get_index(schema, name) != index)
        throw_error(kInvalid, "the Avro schema repeats the field {}", name);
      type.names.emplace_back(name);
      type.field_indexes.emplace_back(name, index);
      type.children.push_back(add_type(avro_schema_record_field_get_by_index(schema, index),
                                       get_part(json["fields"].at(index)["type"])));
    }
    std::ranges::sort(type.field_indexes);
  } else if (is_avro_union(schema)) {
    for (int index = 0; std::cmp_less(index, avro_schema_union_size(schema)); ++index)
      type.children.push_back(
          add_type(avro_schema_union_branch(schema, index), get_part(json.at(index))));
  } else if (is_avro_array(schema)) {
    type.children = {add_type(avro_schema_array_items(schema), get_part(json["items"]))};
  } else if (is_avro_map(schema)) {
    type.children = {add_type(avro_schema_map_values(schema), get_part(json["values"]))};
  } else if (is_avro_enum(schema)) {
    for (int index = 0; index < avro_schema_enum_number_of_symbols(schema); ++index)
      type.names.emplace_back(avro_schema_enum_get(schema, index));
  }
  return &type;
}

}  // namespace epochgraph
