#include "kafka/formats/avro_schema.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "base/json_writer.h"
#include "base/text.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {
namespace {

namespace ondemand = simdjson::ondemand;
using simdjson::dom::element;
using JsonResult = simdjson::simdjson_result<element>;

constexpr int kMaxJsonDepth = 512;
constexpr auto kAttributeNames = std::to_array<std::string_view>(
    {"type", "name", "namespace", "fields", "symbols", "items", "values", "size", "logicalType",
     "scale", "aliases", "connect.name", "connect.parameters"});
// By AvroKind.
constexpr auto kPrimitiveNames = std::to_array<std::string_view>(
    {"null", "boolean", "int", "long", "float", "double", "bytes", "string"});

[[noreturn]] void refuse_schema(std::string_view cause) {
  throw_error(kUnskippableCode, "the Avro schema is malformed: {}", cause);
}

// Omits the other attributes unparsed: the DOM parser refuses a default such as 10^20.
void copy_known_attributes(ondemand::value json, int depth, JsonWriter& writer) {
  if (depth > kMaxJsonDepth)
    refuse_schema(fmt::format("its JSON exceeds {} levels of nesting", kMaxJsonDepth));
  if (json.type().value() == ondemand::json_type::array) {
    writer.begin_array();
    for (const ondemand::value member : json.get_array())
      copy_known_attributes(member, depth + 1, writer);
    writer.end_array();
  } else if (json.type().value() == ondemand::json_type::object) {
    writer.begin_object();
    for (ondemand::field field : json.get_object()) {
      const std::string_view name = field.unescaped_key();
      if (std::ranges::count(kAttributeNames, name) > 0)
        copy_known_attributes(field.value(), depth + 1, writer.write_key(name));
    }
    writer.end_object();
  } else {
    writer.write_raw(json.raw_json_token());
  }
}

// Returns an array of the files.
element parse_files(std::span<const RegisteredSchema::File> files,
                    simdjson::dom::document& document) {
  try {
    std::string text;
    JsonWriter writer(text);
    writer.begin_array();
    ondemand::parser file_parser;
    for (const RegisteredSchema::File& file : files) {
      // A scalar at the root of a document is no ondemand::value.
      const simdjson::padded_string json(fmt::format("[{}]", strip_byte_order_mark(file.text)));
      ondemand::document file_document = file_parser.iterate(json);
      int schema_count = 0;
      for (const ondemand::value schema : file_document.get_array()) {
        copy_known_attributes(schema, 0, writer);
        ++schema_count;
      }
      if (schema_count != 1) refuse_schema("a file must have one JSON value");
    }
    writer.end_array();
    simdjson::dom::parser parser;
    return parser.parse_into_document(document, text).value();
  } catch (const simdjson::simdjson_error& error) {
    if (error.error() == simdjson::MEMALLOC) throw std::bad_alloc();
    refuse_schema(error.what());
  }
}

std::string_view get_text(JsonResult json) {
  std::string_view text;
  return std::move(json).get(text) == simdjson::SUCCESS ? text : "";
}

template <typename Attribute>
Attribute get_attribute(element json, std::string_view name) {
  Attribute attribute{};
  if (json[name].get(attribute) != simdjson::SUCCESS) {
    refuse_schema(fmt::format("{} lacks a valid attribute {}", quote_text(simdjson::minify(json)),
                              quote_text(name)));
  }
  return attribute;
}

// Hive and Kafka Connect write the scale as text.
std::optional<std::int64_t> parse_scale(JsonResult json) {
  std::int64_t scale = 0;
  if (json.error() == simdjson::NO_SUCH_FIELD || json.get_int64().get(scale) == simdjson::SUCCESS ||
      absl::SimpleAtoi(std::string(get_text(json)), &scale)) {
    return scale;
  }
  return std::nullopt;
}

// As the specification demands, an unknown logical type leaves the underlying type.
void read_logical_type(element json, AvroType& type) {
  const std::string_view logical_type = get_text(json["logicalType"]);
  const std::string_view connect_name = get_text(json["connect.name"]);
  if (type.kind == AvroKind::kInt || type.kind == AvroKind::kLong) {
    type.temporal_encoding = find_temporal_encoding(logical_type);
    if (type.temporal_encoding == nullptr)
      type.temporal_encoding = find_temporal_encoding(connect_name);
  } else if (type.kind == AvroKind::kRecord) {
    if (connect_name == kVariableScaleDecimalName)
      type.logical_type = AvroLogicalType::kVariableScaleDecimal;
  } else if (logical_type == "decimal" || connect_name == kConnectDecimalName) {
    type.logical_type = AvroLogicalType::kDecimal;
    const JsonResult connect_scale = json["connect.parameters"]["scale"];
    type.decimal_scale = parse_scale(
        json["scale"].error() == simdjson::NO_SUCH_FIELD ? connect_scale : json["scale"]);
    if (logical_type == "decimal")
      type.legacy_scale = json["scale"].is_int64() ? type.decimal_scale : 0;
  } else if (logical_type == "big-decimal" && type.kind == AvroKind::kBytes) {
    type.logical_type = AvroLogicalType::kBigDecimal;
  } else if (logical_type == "uuid" && type.fixed_size == 16) {
    type.logical_type = AvroLogicalType::kUuid;
  }
}

std::string qualify_name(std::string_view name, std::string_view name_space) {
  if (name.starts_with('.')) return std::string(name.substr(1));
  if (name_space.empty() || name.find('.') != std::string_view::npos) return std::string(name);
  return fmt::format("{}.{}", name_space, name);
}

}  // namespace

AvroSchema::AvroSchema(std::span<const RegisteredSchema::File> files,
                       std::shared_ptr<const AvroSchema> references)
    : references_(std::move(references)), file_index_(references_ ? references_->file_index_ : 0) {
  const simdjson::dom::array schemas = parse_files(files, document_).get_array();
  for (const element file : schemas) {
    root_ = add_type(file, "");
    ++file_index_;
  }
}

RecordTypes AvroSchema::list_record_types() const {
  RecordTypes types = references_ ? references_->list_record_types() : RecordTypes();
  for (const auto& [name, named] : named_types_) {
    if (named.type->kind != AvroKind::kRecord) continue;
    for (const element field : get_attribute<simdjson::dom::array>(named.definition, "fields")) {
      const std::string field_name(get_text(field["name"]));
      FieldNames& identifiers = types[name][field_name] = {field_name};
      if (simdjson::dom::array aliases; field["aliases"].get(aliases) == simdjson::SUCCESS) {
        for (const element alias : aliases) {
          if (alias.is_string()) identifiers.emplace(alias.get_string().value_unsafe());
        }
      }
    }
  }
  return types;
}

const AvroType* AvroSchema::add_type(element json, std::string_view enclosing_namespace) {
  if (simdjson::dom::array branches; json.get(branches) == simdjson::SUCCESS) {
    AvroType& type = types_.emplace_back(AvroType{AvroKind::kUnion});
    for (const element branch : branches)
      type.children.push_back(add_type(branch, enclosing_namespace));
    return &type;
  }
  const std::string_view name = json.is_string() ? json.get_string().value_unsafe()
                                                 : get_attribute<std::string_view>(json, "type");
  if (const auto primitive = std::ranges::find(kPrimitiveNames, name);
      primitive != kPrimitiveNames.end()) {
    AvroType& type =
        types_.emplace_back(AvroType{static_cast<AvroKind>(primitive - kPrimitiveNames.begin())});
    read_logical_type(json, type);
    return &type;
  }
  if (json.is_string()) return find_named_type(name, enclosing_namespace);
  if (name == "array" || name == "map") {
    const auto member = get_attribute<element>(json, name == "array" ? "items" : "values");
    const AvroType* member_type = add_type(member, enclosing_namespace);
    return &types_.emplace_back(
        AvroType{name == "array" ? AvroKind::kArray : AvroKind::kMap, {member_type}});
  }
  if (name == "record" || name == "error")
    return add_named_type(json, AvroKind::kRecord, enclosing_namespace);
  if (name == "enum") return add_named_type(json, AvroKind::kEnum, enclosing_namespace);
  if (name == "fixed") return add_named_type(json, AvroKind::kFixed, enclosing_namespace);
  return find_named_type(name, enclosing_namespace);
}

const AvroType* AvroSchema::add_named_type(element json, AvroKind kind,
                                           std::string_view enclosing_namespace) {
  const std::string full_name = qualify_name(
      get_attribute<std::string_view>(json, "name"),
      json["namespace"].is_string() ? get_text(json["namespace"]) : enclosing_namespace);
  AvroType& type = types_.emplace_back(AvroType{kind});
  // Two references of a registry may each define a type that both use.
  const NamedType* earlier = find_definition(full_name);
  const bool is_ambiguous =
      earlier != nullptr &&
      (earlier->is_ambiguous || simdjson::minify(earlier->definition) != simdjson::minify(json));
  named_types_[full_name] = {&type, json, file_index_, is_ambiguous};
  if (kind == AvroKind::kFixed) {
    type.fixed_size = get_attribute<std::uint64_t>(json, "size");
  } else if (kind == AvroKind::kEnum) {
    for (const element symbol : get_attribute<simdjson::dom::array>(json, "symbols")) {
      if (!symbol.is_string())
        refuse_schema(fmt::format("a symbol of {} is no string", quote_text(full_name)));
      type.names.push_back(symbol.get_string().value_unsafe());
    }
  } else {
    const std::size_t dot_offset = full_name.rfind('.');
    const std::string name_space =
        dot_offset == std::string::npos ? "" : full_name.substr(0, dot_offset);
    for (const element field : get_attribute<simdjson::dom::array>(json, "fields")) {
      type.names.push_back(get_attribute<std::string_view>(field, "name"));
      type.field_indexes.emplace_back(type.names.back(), type.children.size());
      type.children.push_back(add_type(get_attribute<element>(field, "type"), name_space));
    }
    std::ranges::sort(type.field_indexes);
    const auto repeated = std::ranges::adjacent_find(type.field_indexes, {},
                                                     [](const auto& field) { return field.first; });
    if (repeated != type.field_indexes.end())
      refuse_schema(fmt::format("it repeats the field {}", quote_text(repeated->first)));
  }
  read_logical_type(json, type);
  return &type;
}

const AvroSchema::NamedType* AvroSchema::find_definition(const std::string& full_name) const {
  if (const auto entry = named_types_.find(full_name); entry != named_types_.end())
    return &entry->second;
  return references_ ? references_->find_definition(full_name) : nullptr;
}

const AvroType* AvroSchema::find_named_type(std::string_view name,
                                            std::string_view enclosing_namespace) const {
  const NamedType* named = find_definition(qualify_name(name, enclosing_namespace));
  // Avro's Java library refers so to a type without a namespace.
  if (named == nullptr) named = find_definition(std::string(name));
  if (named == nullptr) refuse_schema(fmt::format("the type {} is not defined", quote_text(name)));
  if (named->is_ambiguous && named->file_index != file_index_)
    refuse_schema(fmt::format("the type {} has two different definitions", quote_text(name)));
  return named->type;
}

}  // namespace epochgraph
