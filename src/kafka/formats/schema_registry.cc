#include "kafka/formats/schema_registry.h"

#include <absl/strings/ascii.h>

#include <set>

#include "base/text.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kUnavailable = ErrorCode::kUnavailable;
constexpr std::size_t kMaxFileCount = 128;
constexpr std::size_t kMaxSchemaBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxLoadedBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesPerSchema = 256;

std::string encode_path_segment(std::string_view text) {
  std::string segment;
  for (const unsigned char byte : text) {
    const bool is_plain = absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
    segment += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return segment;
}

template <typename Field>
Field get_field(simdjson::dom::element json, std::string_view name) {
  Field field{};
  if (json[name].get(field) != simdjson::SUCCESS)
    throw_error(kUnavailable, "the response lacks the field {}", quote_text(name));
  return field;
}

}  // namespace

struct SchemaRegistry::Download {
  RegisteredSchema schema;
  std::set<std::string> requested_names;
  std::size_t byte_count = 0;
};

std::string SchemaRegistry::fetch_file(const std::string& path, std::string name,
                                       Download& download) {
  const Result<RegistryResponse> response = client_(path);
  if (!response) throw_error(kUnavailable, "{}", response.get_error().message);
  simdjson::dom::parser parser;
  if (response->status != 200) {
    // A proxy or a wrong URL also gives 404, but without the registry's code for a missing schema.
    constexpr std::int64_t kSchemaNotFound = 40403;
    std::int64_t code = 0;
    const bool is_missing =
        parser.parse(response->body)["error_code"].get(code) == simdjson::SUCCESS &&
        code == kSchemaNotFound;
    throw_error(is_missing ? ErrorCode::kNotFound : kUnavailable, "GET {} has status {}", path,
                response->status);
  }
  const simdjson::dom::element json = parse_json(parser, response->body, kUnavailable);
  const auto text = get_field<std::string_view>(json, "schema");
  if ((download.byte_count += text.size()) > kMaxSchemaBytes ||
      download.requested_names.size() > kMaxFileCount) {
    throw_error(kUnavailable, "it exceeds {} bytes or {} references", kMaxSchemaBytes,
                kMaxFileCount);
  }
  if (simdjson::dom::array references; json["references"].get(references) == simdjson::SUCCESS) {
    for (const simdjson::dom::element reference : references) {
      std::string reference_name(get_field<std::string_view>(reference, "name"));
      if (!download.requested_names.insert(reference_name).second) continue;
      fetch_file(fmt::format("/subjects/{}/versions/{}?deleted=true",
                             encode_path_segment(get_field<std::string_view>(reference, "subject")),
                             get_field<std::int64_t>(reference, "version")),
                 std::move(reference_name), download);
    }
  }
  download.schema.files.push_back({std::move(name), std::string(text)});
  std::string_view type;
  return std::string(json["schemaType"].get(type) == simdjson::SUCCESS ? type : "AVRO");
}

Status SchemaRegistry::load_schema(std::uint32_t id) {
  if (schemas_.contains(id)) return {};
  Download download;
  Result<std::string> type =
      catch_error([&] { return fetch_file(fmt::format("/schemas/ids/{}", id), "", download); });
  if (!type) {
    return make_error(
        type.get_error().code == ErrorCode::kNotFound ? ErrorCode::kNotFound : kUnavailable,
        "cannot get schema {} from the schema registry: {}", id, type.get_error().message);
  }
  download.schema.type = *std::move(type);
  byte_count_ += download.byte_count + kBytesPerSchema;
  schemas_[id] = std::make_shared<const RegisteredSchema>(std::move(download.schema));
  return {};
}

const RegisteredSchemaPtr* SchemaRegistry::find_schema(std::uint32_t id) const {
  const auto entry = schemas_.find(id);
  return entry == schemas_.end() ? nullptr : &entry->second;
}

bool SchemaRegistry::is_full() const { return byte_count_ >= kMaxLoadedBytes; }

void SchemaRegistry::clear_schemas() {
  schemas_.clear();
  byte_count_ = 0;
}

}  // namespace epochgraph
