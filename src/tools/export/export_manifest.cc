#include "tools/export/export_manifest.h"

#include "base/json_writer.h"
#include "base/text.h"
#include "tools/file_checksum.h"
#include "tools/json_document.h"
#include "tools/location.h"
#include "tools/parallel_tasks.h"

namespace epochgraph {
namespace {

// Version 1, that of 0.3.0, has no checksums.
constexpr std::uint64_t kFormatVersion = 2;

// It covers the values, so a program may indent the manifest.
std::string compute_manifest_checksum(const JsonDocument& document) {
  FileChecksum checksum;
  const simdjson::dom::object fields = document.get_root();
  for (const auto [key, value] : fields) {
    if (key != "checksum") checksum.add_bytes(fmt::format("{}:{}", key, simdjson::minify(value)));
  }
  return format_checksum(checksum.get_value());
}

ExportManifest parse_manifest(const std::string& path, const std::string& text) {
  const JsonDocument document(text);
  const std::uint64_t version = document["format_version"];
  if (version == 0 || version > kFormatVersion) {
    throw_error(ErrorCode::kInvalidRequest,
                "{}: format version is {}; this build reads versions 1 to {}", path, version,
                kFormatVersion);
  }
  if (const std::string checksum = get_text(document["checksum"]);
      (version > 1 || !checksum.empty()) && checksum != compute_manifest_checksum(document)) {
    throw_error(ErrorCode::kDataLoss, "{} does not match its checksum: it is damaged or edited",
                path);
  }
  ExportManifest manifest{get_text(document["format"]), document["epoch"],
                          get_text(document["epoch_time"]), simdjson::minify(document["schema"])};
  const simdjson::dom::object positions = document["positions"];
  for (const auto [stream, position] : positions) manifest.positions.emplace_back(stream, position);
  if (document["import_records"].error() != simdjson::NO_SUCH_FIELD) {
    for (const std::string_view name : get_array(document["import_records"]))
      manifest.import_records.emplace(name);
  }
  for (const JsonElement file : get_array(document["files"])) {
    const std::string file_path = get_text(file["path"]);
    if (("/" + file_path + "/").find("/../") != std::string::npos) {
      throw_error(ErrorCode::kInvalidRequest, "{}: the path {} is outside the export", path,
                  quote_text(file_path));
    }
    const std::string from_label = get_text(file["from"]);
    manifest.files.push_back({{file_path, get_text(file[from_label.empty() ? "label" : "type"]),
                               from_label, get_text(file["to"])},
                              file["row_count"],
                              file["byte_count"],
                              get_text(file["checksum"])});
  }
  return manifest;
}

}  // namespace

std::uint64_t ExportManifest::count_rows() const {
  std::uint64_t row_count = 0;
  for (const ExportedFile& file : files) row_count += file.row_count;
  return row_count;
}

std::string format_export_manifest(const ExportManifest& manifest) {
  std::string json;
  JsonWriter writer(json);
  writer.begin_object().write_key("format_version").write_unsigned(kFormatVersion);
  writer.write_key("format").write_string(manifest.format);
  writer.write_key("epoch").write_unsigned(manifest.epoch);
  writer.write_key("epoch_time").write_string(manifest.epoch_time);
  if (!manifest.unconfirmed_time.empty())
    writer.write_key("unconfirmed_time").write_string(manifest.unconfirmed_time);
  writer.write_key("schema").write_raw(manifest.schema_json).write_key("positions").begin_object();
  for (const auto& [stream, position] : manifest.positions)
    writer.write_key(stream).write_unsigned(position);
  writer.end_object();
  if (!manifest.import_records.empty()) {
    writer.write_key("import_records").begin_array();
    for (const std::string& name : manifest.import_records) writer.write_string(name);
    writer.end_array();
  }
  writer.write_key("files").begin_array();
  for (const auto& [source, row_count, byte_count, checksum] : manifest.files) {
    writer.begin_object().write_key("path").write_string(source.path);
    writer.write_key(source.is_edge_file() ? "type" : "label").write_string(source.name);
    if (source.is_edge_file()) {
      writer.write_key("from").write_string(source.from_label);
      writer.write_key("to").write_string(source.to_label);
    }
    writer.write_key("row_count").write_unsigned(row_count);
    writer.write_key("byte_count").write_unsigned(byte_count);
    writer.write_key("checksum").write_string(checksum).end_object();
  }
  writer.end_array();
  const std::string checksum = compute_manifest_checksum(JsonDocument(json + '}'));
  writer.write_key("checksum").write_string(checksum).end_object();
  return json + '\n';
}

ExportManifest read_export_manifest(const std::string& directory) {
  const std::string path = join_path(directory, kExportManifestName);
  auto opened = get_file_system(path).open_file(path, OpenMode::kRead);
  if (!opened && opened.get_error().code == ErrorCode::kNotFound) {
    throw_error(ErrorCode::kNotFound, "{} has no {}: it is no export, or an unfinished one",
                directory, kExportManifestName);
  }
  const std::unique_ptr<File> file = get_or_throw(std::move(opened));
  ExportManifest manifest;
  try {
    manifest = parse_manifest(path, get_or_throw(file->read_at(0, get_or_throw(file->get_size()))));
  } catch (const simdjson::simdjson_error& error) {
    throw_error(ErrorCode::kDataLoss, "{} is not the manifest of an export: {}", path,
                error.what());
  }
  for (const ExportedFile& listed : manifest.files) {
    const std::string file_path = join_path(directory, listed.source.path);
    const std::uint64_t byte_count = get_or_throw(open_for_reading(file_path)->get_size());
    if (byte_count == listed.byte_count) continue;
    throw_error(ErrorCode::kDataLoss, "{} has {} bytes, but the manifest lists {}", file_path,
                byte_count, listed.byte_count);
  }
  return manifest;
}

void verify_export_checksums(const std::string& directory, const ExportManifest& manifest,
                             std::size_t thread_count) {
  std::atomic<std::size_t> next_index = 0;
  run_parallel_steps(thread_count, [&](std::size_t /*thread_index*/) {
    const std::size_t index = next_index++;
    if (index >= manifest.files.size()) return false;
    const ExportedFile& file = manifest.files[index];
    if (file.checksum.empty()) return true;
    const std::string path = join_path(directory, file.source.path);
    const std::string checksum = format_checksum(compute_file_checksum(path));
    if (checksum == file.checksum) return true;
    throw_error(ErrorCode::kDataLoss,
                "{} is damaged: its checksum is {}, but the manifest lists {}", path, checksum,
                file.checksum);
  });
}

std::vector<ImportSource> list_export_sources(const std::string& directory,
                                              const ExportManifest& manifest) {
  std::vector<ImportSource> sources;
  for (const ExportedFile& file : manifest.files)
    sources.emplace_back(file.source).path = join_path(directory, file.source.path);
  return sources;
}

// An upsert cannot have a null in a column that orders another, as a new endpoint has.
CsvOptions make_export_options() {
  return {.is_quoting_confirmed = true,
          .delimiter = ',',
          .detects_backslash_escapes = false,
          .header_declarations = {{"", true}},
          .trims_spaces = false,
          .are_rows_literal = true,
          .is_text_literal = true,
          .summary_rows = SummaryRowPolicy::kLoad,
          .omits_null_properties = true};
}

}  // namespace epochgraph
