#include "kafka/formats/protobuf_schema.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/compiler/parser.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/text.h"

namespace epochgraph {
namespace {

namespace protobuf = google::protobuf;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;
// The library's parser recurses for each nested definition, without a limit.
constexpr int kMaxNestingDepth = 64;

// Serializers import these without registering them. The library has those of google/protobuf.
constexpr auto kImplicitFiles = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"confluent/type/decimal.proto",
     R"(syntax = "proto3"; package confluent.type;
        message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; })"},
    {"google/type/date.proto",
     R"(syntax = "proto3"; package google.type;
        message Date { int32 year = 1; int32 month = 2; int32 day = 3; })"},
    {"google/type/money.proto",
     R"(syntax = "proto3"; package google.type;
        message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; })"},
});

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
    throw_error(kInvalid, "the Protobuf schema is malformed: {}", quote_text(message_));
  }

 private:
  std::string message_;
};

void check_nesting_depth(std::string_view text) {
  FirstError error;
  protobuf::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  protobuf::io::Tokenizer tokenizer(&input, &error);
  for (int depth = 0; tokenizer.Next();) {
    const std::string& token = tokenizer.current().text;
    if (token == "}" || token == ">") depth = std::max(depth - 1, 0);
    if ((token == "{" || token == "<") && ++depth > kMaxNestingDepth)
      throw_error(kInvalid, "the Protobuf schema exceeds {} levels of nesting", kMaxNestingDepth);
  }
}

// No .proto file with a definition is base64, since that has no braces.
protobuf::FileDescriptorProto parse_file(std::string_view text) {
  protobuf::FileDescriptorProto file;
  if (std::string bytes; absl::Base64Unescape(std::string(text), &bytes)) {
    if (!file.ParseFromString(bytes)) throw_error(kInvalid, "the Protobuf descriptor is malformed");
    return file;
  }
  check_nesting_depth(text);
  FirstError error;
  protobuf::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  protobuf::io::Tokenizer tokenizer(&input, &error);
  protobuf::compiler::Parser parser;
  parser.RecordErrorsTo(&error);
  if (!parser.Parse(&tokenizer, &file)) error.refuse_schema();
  return file;
}

const protobuf::FileDescriptor& build_file(const std::string& name,
                                           protobuf::FileDescriptorProto file,
                                           protobuf::DescriptorPool& pool) {
  for (const std::string& import : file.dependency()) {
    if (pool.FindFileByName(import) != nullptr) continue;
    const auto implicit =
        std::ranges::find(kImplicitFiles, import, [](const auto& entry) { return entry.first; });
    if (implicit != kImplicitFiles.end()) {
      build_file(import, parse_file(implicit->second), pool);
    } else if (const auto* known =
                   protobuf::DescriptorPool::generated_pool()->FindFileByName(import)) {
      protobuf::FileDescriptorProto copy;
      known->CopyTo(&copy);
      build_file(import, std::move(copy), pool);
    }
  }
  file.set_name(name);
  FirstError error;
  const protobuf::FileDescriptor* built = pool.BuildFileCollectingErrors(file, &error);
  if (built == nullptr) error.refuse_schema();
  return *built;
}

}  // namespace

const protobuf::FileDescriptor& build_protobuf_files(const RegisteredSchema& schema,
                                                     protobuf::DescriptorPool& pool) {
  // Files that only define options are often not registered. Reading a field of an unknown type
  // fails.
  pool.AllowUnknownDependencies();
  for (const auto& [name, text] : std::span(schema.files).first(schema.files.size() - 1)) {
    if (pool.FindFileByName(name) == nullptr) build_file(name, parse_file(text), pool);
  }
  return build_file("<schema>", parse_file(schema.files.back().text), pool);
}

}  // namespace epochgraph
