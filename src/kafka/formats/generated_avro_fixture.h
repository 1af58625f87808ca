// Generates an Avro schema and a message, which libavro encodes. For tests and fuzz targets.
#pragma once

#include <avro.h>
#include <fmt/ranges.h>

#include <deque>

#include "cypher/value/datetime.h"
#include "kafka/formats/generated_message_fixture.h"

namespace epochgraph {

class AvroGenerator : private MessageGenerator {
 public:
  using MessageGenerator::MessageGenerator;

  GeneratedMessage generate_message() {
    GeneratedMessage message{.type = "AVRO"};
    const Type& type = generate_record("", 0, message.schema_text);
    avro_schema_t schema = nullptr;
    check_status(avro_schema_from_json_length(message.schema_text.data(),
                                              message.schema_text.size(), &schema));
    avro_value_iface_t* generic_class = avro_generic_class_from_schema(schema);
    avro_value_t value;
    check_status(avro_generic_value_new(generic_class, &value));
    message.expected_value = fill_value(type, value, 0);
    std::size_t byte_count = 0;
    check_status(avro_value_sizeof(&value, &byte_count));
    message.payload.resize(byte_count);
    avro_writer_t writer = avro_writer_memory(message.payload.data(), std::ssize(message.payload));
    check_status(avro_value_write(writer, &value));
    avro_writer_free(writer);
    avro_value_decref(&value);
    avro_value_iface_decref(generic_class);
    avro_schema_decref(schema);
    return message;
  }

 private:
  struct Type {
    std::string name;  // Of a primitive or logical type, or of the kind of any other.
    std::vector<const Type*> children;
    std::string full_name;
    int size = 0;  // The scale of a decimal, the size of a fixed, or the count of symbols.
  };

  static void check_status(int status) { GRAPH_CHECK(status == 0, "libavro: {}", avro_strerror()); }

  // Writes the start of the definition. Returns the namespace of its children.
  std::string define_name(Type& type, std::string name_space, std::string& json) {
    const std::string name = fmt::format("T{}", types_.size());
    json += fmt::format(R"({{"type": "{}", )", type.name);
    const int spelling = choose_index(3);
    if (spelling > 0) name_space = choose_index(2) == 0 ? "a" : "b.c";
    if (spelling == 1) json += fmt::format(R"("namespace": "{}", )", name_space);
    const std::string full_name = name_space.empty() ? name : name_space + "." + name;
    json += fmt::format(R"("name": "{}", )", spelling == 2 ? full_name : name);
    type.full_name = full_name;
    if (!name_space.empty()) named_types_.push_back(&type);
    return name_space;
  }

  const Type& generate_record(const std::string& enclosing_namespace, int depth,
                              std::string& json) {
    Type& type = types_.emplace_back(Type{"record"});
    const std::string name_space = define_name(type, enclosing_namespace, json);
    json += R"("fields": [)";
    // libavro cannot hold an array of empty records.
    for (int index = 0, count = 1 + choose_index(5); index < count; ++index) {
      json += fmt::format(R"({}{{"name": "f{}", "type": )", index > 0 ? "," : "", 9 - index);
      type.children.push_back(&generate_type(name_space, depth + 1, json));
      json += "}";
    }
    json += "]}";
    return type;
  }

  // The first branch is null, which ends a recursion.
  const Type& generate_union(const std::string& name_space, int depth, std::string& json) {
    Type& type = types_.emplace_back(Type{"union", {&null_type_}});
    json += R"(["null", )";
    if (named_types_.empty() || choose_index(2) == 0) {
      type.children.push_back(&generate_type(name_space, depth + 1, json, false));
    } else {
      const Type* target = named_types_[choose_index(static_cast<int>(named_types_.size()))];
      const bool is_relative = target->full_name.starts_with(name_space + ".");
      json +=
          fmt::format(R"("{}")", target->full_name.substr(is_relative ? name_space.size() + 1 : 0));
      type.children.push_back(target);
    }
    json += "]";
    return type;
  }

  const Type& generate_type(const std::string& name_space, int depth, std::string& json,
                            bool allows_union = true) {
    static constexpr auto kNames = std::to_array<std::string_view>(
        {"boolean", "int", "long", "double", "string", "bytes", "decimal", "timestamp-micros",
         "enum", "fixed", "array", "map", "record", "union", "union"});
    const std::string_view name = kNames.at(choose_index(depth > 4 ? 10 : allows_union ? 15 : 13));
    if (name == "record") return generate_record(name_space, depth, json);
    if (name == "union") return generate_union(name_space, depth, json);
    Type& type = types_.emplace_back(Type{.name = std::string(name), .size = 1 + choose_index(3)});
    if (name == "decimal") {
      json +=
          fmt::format(R"({{"type": "bytes", "logicalType": "decimal", "scale": {}}})", type.size);
    } else if (name == "timestamp-micros") {
      json += R"({"type": "long", "logicalType": "timestamp-micros"})";
    } else if (name == "enum") {
      define_name(type, name_space, json);
      json += R"("symbols": ["S0", "S1", "S2"]})";
    } else if (name == "fixed") {
      define_name(type, name_space, json);
      json += fmt::format(R"("size": {}}})", type.size);
    } else if (name == "array" || name == "map") {
      json += fmt::format(R"({{"type": "{}", "{}": )", name, name == "map" ? "values" : "items");
      type.children = {&generate_type(name_space, depth + 1, json)};
      json += "}";
    } else {
      json += fmt::format(R"("{}")", name);
    }
    return type;
  }

  Value fill_scalar(const Type& type, avro_value_t& value) {
    const std::int64_t number = choose_integer();
    if (type.name == "boolean") {
      check_status(avro_value_set_boolean(&value, number & 1));
      return Value::make_bool((number & 1) != 0);
    }
    if (type.name == "int") {
      check_status(avro_value_set_int(&value, static_cast<std::int32_t>(number)));
      return Value::make_int(static_cast<std::int32_t>(number));
    }
    if (type.name == "long") {
      check_status(avro_value_set_long(&value, number));
      return Value::make_int(number);
    }
    if (type.name == "timestamp-micros") {
      check_status(avro_value_set_long(&value, number >> 12));
      return Value::make_datetime(divide_rounding_down(number >> 12, 1000));
    }
    if (type.name == "double") {
      check_status(avro_value_set_double(&value, std::bit_cast<double>(number)));
      return Value::make_float(std::bit_cast<double>(number));
    }
    if (type.name == "enum") {
      check_status(avro_value_set_enum(&value, static_cast<int>(number & 2)));
      return Value::make_string(fmt::format("S{}", number & 2));
    }
    std::string text = choose_text();
    if (type.name == "string") {
      check_status(avro_value_set_string_len(&value, text.c_str(), text.size() + 1));
      return Value::make_string(text);
    }
    if (type.name == "decimal") {
      const auto unscaled = static_cast<std::int16_t>(number);
      text = {static_cast<char>(unscaled >> 8), static_cast<char>(unscaled)};
      check_status(avro_value_set_bytes(&value, text.data(), text.size()));
      return Value::make_float(unscaled / std::pow(10.0, type.size));
    }
    if (type.name == "fixed") text.resize(type.size, '\xff');
    check_status(type.name == "fixed" ? avro_value_set_fixed(&value, text.data(), text.size())
                                      : avro_value_set_bytes(&value, text.data(), text.size()));
    return Value::make_string(absl::Base64Escape(text));
  }

  Value fill_value(const Type& type, avro_value_t& value, int depth) {
    if (type.name == "null") return {};
    avro_value_t child;
    if (type.name == "union") {
      const int index = depth > 8 ? 0 : choose_index(2);
      check_status(avro_value_set_branch(&value, index, &child));
      return fill_value(*type.children[index], child, depth + 1);
    }
    if (type.name == "array") {
      std::vector<Value> elements(choose_index(3));
      for (Value& element : elements) {
        check_status(avro_value_append(&value, &child, nullptr));
        element = fill_value(*type.children[0], child, depth + 1);
      }
      return Value::make_list(std::move(elements));
    }
    if (type.name != "map" && type.name != "record") return fill_scalar(type, value);
    const bool is_map = type.name == "map";
    std::vector<MapEntry> entries(is_map ? choose_index(3) : type.children.size());
    for (std::size_t index = 0; index < entries.size(); ++index) {
      entries[index].key = fmt::format("f{}", 9 - index);
      check_status(
          is_map ? avro_value_add(&value, entries[index].key.c_str(), &child, nullptr, nullptr)
                 : avro_value_get_by_index(&value, index, &child, nullptr));
      entries[index].value = fill_value(*type.children[is_map ? 0 : index], child, depth + 1);
    }
    return Value::make_map(std::move(entries));
  }

  const Type null_type_{"null"};
  std::deque<Type> types_;
  std::vector<const Type*> named_types_;  // Those with a namespace.
};

}  // namespace epochgraph
