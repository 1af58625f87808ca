#include "kafka/formats/protobuf_schema.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/compiler/parser.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/text_format.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "kafka/formats/protobuf_known_files.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {
namespace {

namespace protobuf = google::protobuf;
using protobuf::DescriptorProto;
using protobuf::FieldDescriptorProto;
using protobuf::FileDescriptorProto;
// The library's parser recurses for each nested definition, without a limit.
constexpr int kMaxNestingDepth = 64;
// Its DynamicMessageFactory recurses along a chain of types that refer to each other.
constexpr std::size_t kMaxMessageTypeCount = 8192;
constexpr const char* kOwnFileName = "<schema>";

class FirstError final : public protobuf::io::ErrorCollector,
                         public protobuf::DescriptorPool::ErrorCollector {
 public:
  void AddError(int line, protobuf::io::ColumnNumber /*column*/,
                const std::string& message) override {
    if (message_.empty()) message_ = fmt::format("line {}: {}", line + 1, message);
  }
  void AddError(const std::string& /*file_name*/, const std::string& element_name,
                const protobuf::Message* /*descriptor*/, ErrorLocation /*location*/,
                const std::string& message) override {
    if (message_.empty()) message_ = fmt::format("{}: {}", element_name, message);
  }
  using protobuf::DescriptorPool::ErrorCollector::AddWarning;
  using protobuf::io::ErrorCollector::AddWarning;

  [[noreturn]] void refuse_schema() const {
    throw_error(kUnskippableCode, "the Protobuf schema is malformed: {}", quote_text(message_));
  }

 private:
  std::string message_;
};

[[noreturn]] void refuse_editions() {
  throw_error(kUnskippableCode,
              "the Protobuf schema uses editions; only proto2 and proto3 are read");
}

void check_tokens(std::string_view text) {
  FirstError error;
  protobuf::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  protobuf::io::Tokenizer tokenizer(&input, &error);
  if (tokenizer.Next() && tokenizer.current().text == "edition") refuse_editions();
  for (int depth = 0; tokenizer.Next();) {
    const std::string& token = tokenizer.current().text;
    if (token == "}" || token == ">") depth = std::max(depth - 1, 0);
    if ((token == "{" || token == "<") && ++depth > kMaxNestingDepth) {
      throw_error(kUnskippableCode, "the Protobuf schema exceeds {} levels of nesting",
                  kMaxNestingDepth);
    }
  }
}

FileDescriptorProto parse_text(std::string_view text) {
  check_tokens(text);
  FirstError error;
  protobuf::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  protobuf::io::Tokenizer tokenizer(&input, &error);
  protobuf::compiler::Parser parser;
  parser.RecordErrorsTo(&error);
  FileDescriptorProto file;
  if (!parser.Parse(&tokenizer, &file)) error.refuse_schema();
  return file;
}

FileDescriptorProto parse_descriptor(const std::string& bytes) {
  FileDescriptorProto file;
  if (!file.ParseFromString(bytes))
    throw_error(kUnskippableCode, "the Protobuf descriptor is malformed");
  if (file.syntax() == "editions") refuse_editions();
  if (!file.syntax().empty() && file.syntax() != "proto2" && file.syntax() != "proto3") {
    throw_error(kUnskippableCode, "the Protobuf descriptor has the unknown syntax {}",
                quote_text(file.syntax()));
  }
  return file;
}

// The fields of confluent.Meta that are read. Threads: any.
const protobuf::Message& get_meta_prototype() {
  static auto* const kPrototype = [] {
    static auto* const kPool = new protobuf::DescriptorPool();
    static auto* const kFactory = new protobuf::DynamicMessageFactory();
    FileDescriptorProto file = parse_text(R"(syntax = "proto2";
        message Meta { repeated Parameter params = 2; repeated bytes doc = 1; repeated bytes tags = 3; }
        message Parameter { optional bytes key = 1; optional bytes value = 2; })");
    file.set_name("meta.proto");
    return kFactory->GetPrototype(kPool->BuildFile(file)->message_type(0));
  }();
  return *kPrototype;
}

// The parameters of the option confluent.field_meta, which is text in a .proto file and an unknown
// field in a descriptor. Empty unless the field's options mention "connect.name".
std::map<std::string, std::string> read_parameters(const FieldDescriptorProto& field) {
  constexpr int kMetaFieldNumber = 1088;
  if (field.options().SerializePartialAsString().find("connect.name") == std::string::npos)
    return {};
  const std::unique_ptr<protobuf::Message> meta(get_meta_prototype().New());
  protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  parser.SetRecursionLimit(kMaxNestingDepth);
  bool is_valid = true;
  for (const protobuf::UninterpretedOption& option : field.options().uninterpreted_option()) {
    if (option.name().empty() || !option.name(0).name_part().ends_with("confluent.field_meta"))
      continue;
    if (option.name_size() == 1) {
      is_valid &= parser.MergeFromString(option.aggregate_value(), meta.get());
    } else if (option.name(1).name_part() == "params") {
      is_valid &= parser.MergeFromString("params {" + option.aggregate_value() + "}", meta.get());
    }
  }
  const protobuf::UnknownFieldSet& options = field.options().unknown_fields();
  for (int index = 0; index < options.field_count(); ++index) {
    const protobuf::UnknownField& option = options.field(index);
    if (option.number() == kMetaFieldNumber &&
        option.type() == protobuf::UnknownField::TYPE_LENGTH_DELIMITED) {
      is_valid &= meta->MergeFromString(option.length_delimited());
    }
  }
  if (!is_valid) {
    throw_error(kUnskippableCode, "the option confluent.field_meta of the field {} is malformed",
                quote_text(field.name()));
  }
  std::map<std::string, std::string> parameters;
  for (const protobuf::Message& parameter :
       meta->GetReflection()->GetRepeatedFieldRef<protobuf::Message>(
           *meta, meta->GetDescriptor()->field(0))) {
    const auto get_text = [&](int index) {
      return parameter.GetReflection()->GetString(parameter,
                                                  parameter.GetDescriptor()->field(index));
    };
    parameters[get_text(0)] = get_text(1);
  }
  return parameters;
}

ProtobufFieldTraits read_traits(const FieldDescriptorProto& source,
                                const protobuf::FieldDescriptor& field, bool is_proto3) {
  // An `optional` field of proto3 is in a oneof of its own.
  ProtobufFieldTraits traits{.is_null_when_unset = field.containing_oneof() != nullptr ||
                                                   field.message_type() != nullptr ||
                                                   (!is_proto3 && !field.has_default_value())};
  std::map<std::string, std::string> parameters = read_parameters(source);
  traits.temporal_encoding = find_temporal_encoding(parameters["connect.name"]);
  traits.is_decimal = parameters["connect.name"] == kConnectDecimalName;
  if (std::int64_t scale = 0; absl::SimpleAtoi(parameters["scale"], &scale))
    traits.decimal_scale = scale;
  return traits;
}

template <typename Scope>
void keep_only_types(Scope& scope) {
  scope.clear_options();
  scope.clear_extension();
  for (protobuf::EnumDescriptorProto& type : *scope.mutable_enum_type()) {
    type.clear_options();
    type.mutable_options()->set_allow_alias(true);
    for (protobuf::EnumValueDescriptorProto& symbol : *type.mutable_value()) symbol.clear_options();
  }
}

bool is_map_entry(const DescriptorProto& type) {
  return type.options().map_entry() ||
         std::ranges::any_of(type.options().uninterpreted_option(), [](const auto& option) {
           return option.name_size() == 1 && option.name(0).name_part() == "map_entry" &&
                  option.identifier_value() == "true";
         });
}

void reduce_message_type(DescriptorProto& type) {
  const bool is_entry = is_map_entry(type);
  keep_only_types(type);
  if (is_entry) type.mutable_options()->set_map_entry(true);
  type.clear_extension_range();
  for (protobuf::OneofDescriptorProto& oneof : *type.mutable_oneof_decl()) oneof.clear_options();
  for (FieldDescriptorProto& field : *type.mutable_field()) {
    field.clear_options();
    field.clear_proto3_optional();
  }
  for (DescriptorProto& nested : *type.mutable_nested_type()) reduce_message_type(nested);
}

FileDescriptorProto reduce_file(const std::string& name, FileDescriptorProto file) {
  file.set_name(name);
  file.clear_syntax();
  file.clear_service();
  file.clear_weak_dependency();
  file.clear_source_code_info();
  keep_only_types(file);
  for (DescriptorProto& type : *file.mutable_message_type()) reduce_message_type(type);
  return file;
}

}  // namespace

ProtobufSchema::ProtobufSchema(std::span<const RegisteredSchema::File> files,
                               std::shared_ptr<const ProtobufSchema> references)
    : references_(std::move(references)),
      pool_(references_ ? &references_->pool_ : nullptr),
      message_type_count_(references_ ? references_->message_type_count_ : 0) {
  // Files that only define options are often not registered. Reading a field of an unknown type
  // fails.
  pool_.AllowUnknownDependencies();
  for (const auto& [name, text] : files) {
    if (name.empty()) {
      file_ = &build_file(kOwnFileName, text);
    } else if (pool_.FindFileByName(name) == nullptr) {
      build_file(name, text);
    }
  }
}

const protobuf::FileDescriptor& ProtobufSchema::build_file(const std::string& name,
                                                           std::string_view text) {
  // No .proto file with a definition is base64, since that has no braces.
  std::string bytes;
  const bool is_text = !absl::Base64Unescape(std::string(text), &bytes);
  const FileDescriptorProto source = is_text ? parse_text(text) : parse_descriptor(bytes);
  for (const std::string& import : source.dependency()) build_known_import(import);
  FirstError error;
  const protobuf::FileDescriptor* file =
      pool_.BuildFileCollectingErrors(reduce_file(name, source), &error);
  if (file == nullptr) error.refuse_schema();
  for (int index = 0; index < file->message_type_count(); ++index) {
    add_traits(source.message_type(index), *file->message_type(index), source.syntax() == "proto3",
               is_text);
  }
  return *file;
}

void ProtobufSchema::build_known_import(const std::string& name) {
  if (pool_.FindFileByName(name) != nullptr) return;
  if (const std::optional<std::string> text = find_known_protobuf_file(name)) {
    build_file(name, *text);
  } else if (const auto* known = protobuf::DescriptorPool::generated_pool()->FindFileByName(name)) {
    FileDescriptorProto copy;
    known->CopyTo(&copy);
    build_file(name, absl::Base64Escape(copy.SerializeAsString()));
  }
}

void ProtobufSchema::add_traits(const DescriptorProto& source, const protobuf::Descriptor& type,
                                bool is_proto3, bool is_text) {
  if (++message_type_count_ > kMaxMessageTypeCount) {
    throw_error(kUnskippableCode, "the Protobuf schema has over {} message types",
                kMaxMessageTypeCount);
  }
  if (type.file()->name() == kOwnFileName) own_types_.push_back(&type);
  // The parser leaves the options that a text declares uninterpreted.
  if (is_text && source.options().map_entry()) generated_entry_types_.insert(&type);
  for (int index = 0; index < type.field_count(); ++index)
    traits_[type.field(index)] = read_traits(source.field(index), *type.field(index), is_proto3);
  for (int index = 0; index < type.nested_type_count(); ++index)
    add_traits(source.nested_type(index), *type.nested_type(index), is_proto3, is_text);
}

RecordTypes ProtobufSchema::list_record_types() const {
  RecordTypes types = references_ ? references_->list_record_types() : RecordTypes();
  for (const auto& [field, traits] : traits_)
    types[field->containing_type()->full_name()][field->name()] = {std::to_string(field->number())};
  return types;
}

const protobuf::Descriptor* ProtobufSchema::find_message_type(const protobuf::Descriptor* parent,
                                                              int index,
                                                              bool counts_map_entries) const {
  if (index < 0) return nullptr;
  if (parent == nullptr)
    return index < file_->message_type_count() ? file_->message_type(index) : nullptr;
  for (int nested_index = 0; nested_index < parent->nested_type_count(); ++nested_index) {
    const protobuf::Descriptor* type = parent->nested_type(nested_index);
    if ((counts_map_entries || !generated_entry_types_.contains(type)) && index-- == 0) return type;
  }
  return nullptr;
}

}  // namespace epochgraph
