#include "kafka/formats/schema_registry.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/text.h"
#include "kafka/formats/schema_decoder.h"
#include "kafka/formats/source_message.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kUnavailable = ErrorCode::kUnavailable;
constexpr std::size_t kMaxFileCount = 128;
constexpr std::size_t kMaxDownloadBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxLoadedBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesPerSchema = 4096;
// A schema shares the types of its references, but has its own Protobuf prototypes of them.
constexpr std::size_t kReferenceChargeDivisor = 16;
constexpr std::size_t kMaxEarlierVersionCount = 8;

std::string encode_path_segment(std::string_view text) {
  std::string segment;
  for (const unsigned char byte : text) {
    const bool is_plain = absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
    segment += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return segment;
}

std::string make_version_path(std::string_view subject, std::int64_t version) {
  return fmt::format("/subjects/{}/versions/{}?deleted=true", encode_path_segment(subject),
                     version);
}

// False if the registry lacks the resource, or does not offer it to this client.
bool is_outage(int status) {
  return status == 408 || status == 429 || (status >= 500 && status != 501);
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
    constexpr std::int64_t kSubjectNotFound = 40401;  // 40402 is for a version.
    constexpr std::int64_t kSchemaNotFound = 40403;
    std::int64_t code = 0;
    const bool is_missing =
        parser.parse(response->body)["error_code"].get(code) == simdjson::SUCCESS &&
        code >= kSubjectNotFound && code <= kSchemaNotFound;
    const ErrorCode other_code = is_outage(response->status) ? kUnavailable : ErrorCode::kForbidden;
    throw_error(is_missing ? ErrorCode::kNotFound : other_code, "GET {} has status {}", path,
                response->status);
  }
  const simdjson::dom::element json = parse_json(parser, response->body, kUnavailable);
  const auto text = get_field<std::string_view>(json, "schema");
  if ((download.byte_count += text.size()) > kMaxDownloadBytes ||
      download.requested_names.size() > kMaxFileCount) {
    throw_error(ErrorCode::kNotFound, "it exceeds {} bytes or {} references", kMaxDownloadBytes,
                kMaxFileCount);
  }
  if (simdjson::dom::array references; json["references"].get(references) == simdjson::SUCCESS) {
    for (const simdjson::dom::element reference : references) {
      std::string reference_name(get_field<std::string_view>(reference, "name"));
      if (reference_name.empty()) throw_error(ErrorCode::kNotFound, "a reference has no name");
      if (!download.requested_names.insert(reference_name).second) continue;
      fetch_file(make_version_path(get_field<std::string_view>(reference, "subject"),
                                   get_field<std::int64_t>(reference, "version")),
                 std::move(reference_name), download);
    }
  }
  download.schema.files.push_back({std::move(name), std::string(text)});
  std::string_view type;
  return std::string(json["schemaType"].get(type) == simdjson::SUCCESS ? type : "AVRO");
}

std::shared_ptr<const SchemaDecoder> SchemaRegistry::share_references(RegisteredSchema schema) {
  schema.files.pop_back();
  std::string key = encode_to_string(schema);
  if (const auto entry = references_.find(key); entry != references_.end()) return entry->second;
  std::shared_ptr<const SchemaDecoder> references = create_schema_decoder(schema);
  byte_count_ += key.size() + kBytesPerSchema;
  return references_[std::move(key)] = std::move(references);
}

CompiledSchema SchemaRegistry::fetch_schema(const std::string& path) {
  Download download;
  RegisteredSchema& schema = download.schema;
  schema.type = fetch_file(path, "", download);
  std::shared_ptr<const SchemaDecoder> references;
  Result<std::shared_ptr<const SchemaDecoder>> decoder =
      catch_error([&]() -> std::shared_ptr<const SchemaDecoder> {
        if (schema.type != "AVRO" && schema.type != "PROTOBUF")
          throw_error(kUnskippableCode, "its type is {}", quote_text(schema.type));
        if (schema.files.size() == 1) return create_schema_decoder(schema);
        references = share_references(schema);
        return references->add_file(schema.files.back());
      });
  if (!decoder && decoder.get_error().code != kUnskippableCode)
    throw ErrorException(decoder.get_error());
  const std::size_t own_bytes = schema.files.back().text.size();
  const std::size_t reference_charge = (download.byte_count - own_bytes) / kReferenceChargeDivisor;
  return {schema.type, std::move(decoder), own_bytes + reference_charge + kBytesPerSchema,
          std::move(references)};
}

std::vector<std::string> SchemaRegistry::list_earlier_versions(std::uint32_t id) {
  const std::string path = fmt::format("/schemas/ids/{}/versions", id);
  const RegistryResponse response = get_or_throw(client_(path));
  if (is_outage(response.status))
    throw_error(kUnavailable, "GET {} has status {}", path, response.status);
  simdjson::dom::parser parser;
  simdjson::dom::array subjects;
  if (response.status != 200 || parser.parse(response.body).get(subjects) != simdjson::SUCCESS)
    return {};
  std::vector<std::string> paths;
  for (std::int64_t distance = 1; std::cmp_less_equal(distance, kMaxEarlierVersionCount);
       ++distance) {
    for (const simdjson::dom::element subject : subjects) {
      const auto version = get_field<std::int64_t>(subject, "version");
      if (version > distance && paths.size() < kMaxEarlierVersionCount) {
        paths.push_back(
            make_version_path(get_field<std::string_view>(subject, "subject"), version - distance));
      }
    }
  }
  return paths;
}

void SchemaRegistry::check_earlier_versions(std::uint32_t id, const CompiledSchema& schema,
                                            const MappedFieldNames& mapped_names) {
  if (mapped_names.optional_names.empty() || !schema.decoder) return;
  const RecordTypes types = (*schema.decoder)->list_record_types();
  if (types.empty()) return;
  for (const std::string& path : list_earlier_versions(id)) {
    const Result<CompiledSchema> earlier = catch_error([&] { return fetch_schema(path); });
    if (!earlier && earlier.get_error().code == kUnavailable)
      throw ErrorException(earlier.get_error());
    if (!earlier || !earlier->decoder) continue;
    get_or_throw(
        check_renamed_fields((*earlier->decoder)->list_record_types(), types, mapped_names));
  }
}

Status SchemaRegistry::load_schema(std::uint32_t id, const MappedFieldNames& mapped_names) {
  if (schemas_.contains(id)) return {};
  Result<CompiledSchema> schema = catch_error([&] {
    // A registry answers such a request as it does a wrong URL.
    if (!std::in_range<std::int32_t>(id))
      throw_error(ErrorCode::kNotFound, "no id exceeds 31 bits");
    CompiledSchema fetched = fetch_schema(fmt::format("/schemas/ids/{}", id));
    check_earlier_versions(id, fetched, mapped_names);
    return fetched;
  });
  if (!schema) {
    const Error& error = schema.get_error();
    if (error.code == kUnskippableCode)
      return make_error(kUnskippableCode, "in schema {}, {}", id, error.message);
    return make_error(error.code == ErrorCode::kNotFound ? ErrorCode::kNotFound : kUnavailable,
                      "cannot get schema {} from the schema registry: {}", id, error.message);
  }
  byte_count_ += schema->byte_count;
  schemas_.emplace(id, *std::move(schema));
  return {};
}

const CompiledSchema* SchemaRegistry::find_schema(std::uint32_t id) const {
  const auto entry = schemas_.find(id);
  return entry == schemas_.end() ? nullptr : &entry->second;
}

void SchemaRegistry::evict_schemas() {
  while (byte_count_ >= kMaxLoadedBytes) {
    const auto unused = std::ranges::find_if(
        references_, [](const auto& entry) { return entry.second.use_count() == 1; });
    if (unused != references_.end()) {
      byte_count_ -= unused->first.size() + kBytesPerSchema;
      references_.erase(unused);
      continue;
    }
    byte_count_ -= schemas_.begin()->second.byte_count;
    schemas_.erase(schemas_.begin());
  }
}

}  // namespace epochgraph
