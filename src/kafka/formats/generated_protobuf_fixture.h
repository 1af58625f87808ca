// Generates a .proto file and a message, which libprotobuf compiles unchanged and encodes. For
// tests and fuzz targets.
#pragma once

#include <google/protobuf/compiler/parser.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "kafka/formats/generated_message_fixture.h"

namespace epochgraph {

class ProtobufGenerator : private MessageGenerator {
 public:
  using MessageGenerator::MessageGenerator;

  GeneratedMessage generate_message() {
    namespace protobuf = google::protobuf;
    is_proto3_ = choose_index(2) == 0;
    text_ = fmt::format(R"(syntax = "proto{}"; enum E {{ S0 = 0; S1 = 1; S2 = -2; }})",
                        is_proto3_ ? 3 : 2);
    for (int index = 0, count = 1 + choose_index(2); index < count; ++index)
      generate_type("", {index});
    protobuf::io::ArrayInputStream input(text_.data(), static_cast<int>(text_.size()));
    protobuf::io::Tokenizer tokenizer(&input, nullptr);
    protobuf::FileDescriptorProto source;
    source.set_name("generated.proto");
    protobuf::DescriptorPool pool;
    const protobuf::FileDescriptor* file =
        protobuf::compiler::Parser().Parse(&tokenizer, &source) ? pool.BuildFile(source) : nullptr;
    GRAPH_CHECK(file != nullptr, "libprotobuf refuses {}", text_);

    auto [name, indexes] = types_[choose_index(static_cast<int>(types_.size()))];
    const protobuf::Descriptor* type = pool.FindMessageTypeByName(name);
    GeneratedMessage message{"PROTOBUF", text_};
    // Confluent's Python serializer registers the descriptor, and counts its map entries too.
    if (choose_index(2) == 0) {
      file->CopyTo(&(source = {}));
      message.schema_text = absl::Base64Escape(source.SerializeAsString());
      indexes.clear();
      for (const auto* level = type; level != nullptr; level = level->containing_type())
        indexes.insert(indexes.begin(), level->index());
    }
    message.payload += static_cast<char>(2 * indexes.size());
    for (const int index : indexes) message.payload += static_cast<char>(2 * index);
    protobuf::DynamicMessageFactory factory;
    const std::unique_ptr<Message> content(factory.GetPrototype(type)->New());
    message.expected_value = fill_message(*content, 0);
    message.payload += content->SerializeAsString();
    return message;
  }

 private:
  using Message = google::protobuf::Message;
  using Field = google::protobuf::FieldDescriptor;

  // `indexes` count the declared messages, as in Confluent's Java serializer.
  void generate_type(const std::string& scope, const std::vector<int>& indexes) {
    const std::string name = fmt::format("M{}", types_.size());
    types_.emplace_back(scope + "." + name, indexes);
    const std::string full_name = types_.back().first;
    types_.back().first.erase(0, 1);
    text_ += fmt::format("message {} {{", name);
    std::vector<int> nested_indexes = indexes;
    nested_indexes.push_back(0);
    for (int number = 1, count = choose_index(8); number <= count; ++number) {
      if (indexes.size() < 3 && choose_index(5) == 0) {
        generate_type(full_name, nested_indexes);
        ++nested_indexes.back();
      } else {
        generate_field(number);
      }
    }
    text_ += "}";
  }

  void generate_field(int number) {
    static constexpr auto kTypes = std::to_array<std::string_view>(
        {"int32", "sint64", "fixed32", "bool", "string", "bytes", "double", "E"});
    const int type_index = choose_index(10);
    const std::string type =
        type_index < std::ssize(kTypes)
            ? std::string(kTypes.at(type_index))
            : "." + types_[choose_index(static_cast<int>(types_.size()))].first;
    const int form = choose_index(5);
    std::string options = choose_index(4) == 0 ? "[deprecated = true]" : "";
    if (!is_proto3_ && form < 3 && type_index < 3 && choose_index(2) == 0)
      options = "[default = 5]";
    const std::string declaration = fmt::format("f{0} = {0} {1};", number, options);
    if (form == 2) {
      text_ += fmt::format("oneof o{0} {{ {1} {2} string g{0} = {3}; }}", number, type, declaration,
                           100 + number);
    } else if (form == 4) {
      text_ += fmt::format("map<string, {}> {}", type, declaration);
    } else {
      const char* label = form == 3 ? "repeated" : form == 0 && is_proto3_ ? "" : "optional";
      text_ += fmt::format("{} {} {}", label, type, declaration);
    }
  }

  // Sets the field, or appends an element to it.
  Value fill_element(Message& message, const Field* field, int depth) {
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    const std::int64_t number = choose_integer();
#define SET_ELEMENT(Type, value)                                       \
  (field->is_repeated() ? reflection.Add##Type(&message, field, value) \
                        : reflection.Set##Type(&message, field, value))
    switch (field->cpp_type()) {
      case Field::CPPTYPE_INT32:
        SET_ELEMENT(Int32, static_cast<std::int32_t>(number));
        return Value::make_int(static_cast<std::int32_t>(number));
      case Field::CPPTYPE_UINT32:
        SET_ELEMENT(UInt32, static_cast<std::uint32_t>(number));
        return Value::make_int(static_cast<std::uint32_t>(number));
      case Field::CPPTYPE_INT64:
        SET_ELEMENT(Int64, number);
        return Value::make_int(number);
      case Field::CPPTYPE_BOOL:
        SET_ELEMENT(Bool, number % 2 != 0);
        return Value::make_bool(number % 2 != 0);
      case Field::CPPTYPE_DOUBLE:
        SET_ELEMENT(Double, std::bit_cast<double>(number));
        return Value::make_float(std::bit_cast<double>(number));
      case Field::CPPTYPE_ENUM: {
        const auto* symbol = field->enum_type()->value(choose_index(3));
        SET_ELEMENT(Enum, symbol);
        return Value::make_string(symbol->name());
      }
      case Field::CPPTYPE_STRING: {
        const std::string text = choose_text();
        SET_ELEMENT(String, text);
        return Value::make_string(field->type() == Field::TYPE_BYTES ? absl::Base64Escape(text)
                                                                     : text);
      }
      default:
        return fill_message(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                 : *reflection.MutableMessage(&message, field),
                            depth + 1);
    }
#undef SET_ELEMENT
  }

  // The manual's rule for a field that is not set.
  static Value get_unset_value(const Field* field) {
    if (field->containing_oneof() != nullptr) return {};
    if (field->has_default_value()) return Value::make_int(5);
    if (field->has_presence()) return {};
    switch (field->cpp_type()) {
      case Field::CPPTYPE_BOOL:
        return Value::make_bool(false);
      case Field::CPPTYPE_DOUBLE:
        return Value::make_float(0);
      case Field::CPPTYPE_ENUM:
        return Value::make_string("S0");
      case Field::CPPTYPE_STRING:
        return Value::make_string("");
      default:
        return Value::make_int(0);
    }
  }

  Value fill_field(Message& message, const Field* field, int depth) {
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    const int count = depth > 3 ? 0 : choose_index(3);
    if (field->is_map()) {
      std::vector<MapEntry> entries(count);
      for (int index = 0; index < count; ++index) {
        Message& entry = *reflection.AddMessage(&message, field);
        const std::string key = fmt::format("{}{}", choose_text(), index);
        entry.GetReflection()->SetString(&entry, field->message_type()->map_key(), key);
        entries[index] = {key, fill_element(entry, field->message_type()->map_value(), depth)};
      }
      return Value::make_map(std::move(entries));
    }
    if (field->is_repeated()) {
      std::vector<Value> elements(count);
      for (Value& element : elements) element = fill_element(message, field, depth);
      return Value::make_list(std::move(elements));
    }
    const auto* oneof = field->real_containing_oneof();
    const bool is_set = count > 0 && (oneof == nullptr || !reflection.HasOneof(message, oneof));
    return is_set ? fill_element(message, field, depth) : get_unset_value(field);
  }

  Value fill_message(Message& message, int depth) {
    std::vector<MapEntry> entries;
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const Field* field = message.GetDescriptor()->field(index);
      entries.push_back({field->name(), fill_field(message, field, depth)});
    }
    return Value::make_map(std::move(entries));
  }

  bool is_proto3_ = false;
  std::string text_;
  std::vector<std::pair<std::string, std::vector<int>>> types_;  // Full names and indexes.
};

}  // namespace epochgraph
