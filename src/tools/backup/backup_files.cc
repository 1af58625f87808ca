#include "tools/backup/backup_files.h"

#include <fmt/format.h>
#include <lz4.h>
#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "base/json_writer.h"
#include "format/stored_stream_state.h"
#include "kafka/state/source_backup.h"
#include "kafka/state/source_records.h"
#include "model/record.h"
#include "model/schema_change.h"
#include "model/schema_json.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/request_events.h"
#include "tools/backup/backup_directory.h"
#include "tools/backup/backup_shards.h"
#include "tools/location.h"
#include "tools/recovery/recovery_notes.h"

namespace epochgraph {
namespace {

constexpr std::string_view kManifestMagic = "EGBACKUP";
constexpr std::uint32_t kNewestManifestVersion = 4;
constexpr FileFormat kDataFormat{"EGEXPORT", 1};

std::string get_manifest_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, kManifestName);
}

std::string get_data_path(const std::string& directory, const BackupFileSummary& file) {
  return fmt::format("{}/partition-{:05}.{}", directory, file.partition,
                     file.section == ExportSection::kNodes ? "nodes" : "edges");
}

void add_to_summary(const StoredPage& page, std::string_view chunk, BackupFileSummary& summary) {
  summary.entry_count += page.entry_count;
  summary.byte_count += chunk.size();
  summary.content_hash = XXH3_64bits_withSeed(chunk.data(), chunk.size(), summary.content_hash);
}

bool contains_suppression(std::string_view node_entries) {
  Record record;
  for (ByteReader reader(node_entries); !reader.is_at_end();) {
    NodeKey().decode(reader);
    if (!decode_record(reader.read_string(), record))
      throw_error(ErrorCode::kDataLoss, "an exported page of nodes is malformed");
    if (record.operation != Operation::kUpsertNode) return true;
  }
  return false;
}

}  // namespace

void ManifestExtension::encode(ByteWriter& writer) const {
  if (source_metadata.empty() && !stream_epoch && gaps.empty() &&
      continued_entry_counts == ManifestExtension().continued_entry_counts)
    return;
  encode_value(writer, gaps);
  encode_value(writer, continued_entry_counts);
  if (!source_metadata.empty() || stream_epoch) encode_value(writer, source_metadata);
  if (stream_epoch) encode_value(writer, *stream_epoch);
}

void ManifestExtension::decode(ByteReader& reader) {
  if (reader.is_at_end()) return;
  decode_value(reader, gaps);
  decode_value(reader, continued_entry_counts);
  if (!reader.is_at_end()) decode_value(reader, source_metadata);
  if (!reader.is_at_end()) decode_value(reader, stream_epoch.emplace());
}

void BackupManifest::add_file(const WrittenFile& file) {
  const auto get_order = [](const BackupFileSummary& summary) {
    return std::pair(summary.section, summary.partition);
  };
  files.insert(std::ranges::upper_bound(files, get_order(file.summary), {}, get_order),
               file.summary);
  extension.continued_entry_counts[file.summary.section == ExportSection::kNodes ? 0 : 1] +=
      file.continued_entry_count;
  extension.has_suppressions |= file.has_suppressions;
}

std::uint32_t BackupManifest::get_format_version() const {
  if (uses_fifth_version_features()) return 4;
  format::FormatVersion state_version = 1;
  for (const BackupStream& saved : streams) {
    ByteReader reader(saved.state);
    state_version = std::max(
        state_version, format::read_format_version(reader, format::StoredStreamState::kVersion));
  }
  const bool has_recovery_record = std::ranges::any_of(
      extension.source_metadata,
      [](const MetadataUpdate& entry) { return entry.key.starts_with(kRecoveryPrefix); });
  if (state_version >= 4 || has_recovery_record || extension.has_suppressions ||
      uses_fourth_version_features()) {
    return 3;
  }
  return state_version == 3 || !extension.source_metadata.empty() || extension.stream_epoch ? 2 : 1;
}

std::uint64_t BackupManifest::count_entries(ExportSection section) const {
  std::uint64_t count = 0;
  for (const BackupFileSummary& file : files)
    count += file.section == section ? file.entry_count : 0;
  return count;
}

std::uint64_t BackupManifest::count_entries() const {
  return count_entries(ExportSection::kNodes) + count_entries(ExportSection::kEdges);
}

bool BackupManifest::uses_fourth_version_features() const {
  const auto is_new_entry = [](const MetadataUpdate& entry) {
    if (!entry.key.starts_with(kSourceMetadataPrefix)) return is_restorable_key(entry.key);
    if (!entry.key.starts_with(make_definition_key(""))) return entry.key == kUnprovenPositionsKey;
    return !get_or_throw(decode_definition(entry.value.value_or(""))).is_legacy;
  };
  return has_rules_or_drops(get_or_throw(parse_schema_json(schema_json))) ||
         std::ranges::any_of(extension.source_metadata, is_new_entry);
}

bool BackupManifest::uses_fifth_version_features() const {
  return std::ranges::any_of(extension.source_metadata, [](const MetadataUpdate& entry) {
    // Version 4 has a single request time, and no ranges.
    return entry.key.starts_with(make_value_rules_key("")) ||
           (entry.key == kBackupRequestTimeKey &&
            entry.value.value_or("").find(':') != std::string::npos);
  });
}

std::string BackupManifest::format_summary() const {
  std::uint64_t byte_count = 0;
  for (const BackupFileSummary& file : files) byte_count += file.byte_count;
  return fmt::format("epoch {} ({}), {} nodes, {} edges, {:.1f} MiB", epoch, epoch_time,
                     count_entries(ExportSection::kNodes) - extension.continued_entry_counts[0],
                     count_entries(ExportSection::kEdges) - extension.continued_entry_counts[1],
                     static_cast<double>(byte_count) / (1 << 20));
}

std::string BackupManifest::format_positions() const {
  std::string text;
  for (const auto& [stream, position, state] : streams) {
    text += "  ";
    JsonWriter(text).write_string(stream);
    text += fmt::format(": {}\n", position);
  }
  return text + format_recovery_notes(*this);
}

std::string BackupManifest::format_sources() const {
  if (sources.empty()) return {};
  std::string text =
      "Kafka sources, to resume with `epochgraph source put NAME FILE` after a restore. Replace "
      "each \"<redacted>\":\n";
  for (const auto& [name, definition_json] : sources) {
    text += fmt::format("  {} {}\n", name,
                        migrate_saved_definition(name, definition_json, extension.source_metadata));
  }
  return text;
}

void write_backup_manifest(const std::string& directory, const BackupManifest& manifest) {
  FileSystem& file_system = get_file_system(directory);
  get_or_throw(write_checked_file(file_system, get_manifest_path(directory),
                                  {kManifestMagic, manifest.get_format_version()},
                                  encode_to_string(manifest)));
}

BackupManifest read_backup_manifest(const std::string& directory) {
  FileSystem& file_system = get_file_system(directory);
  const std::string path = get_manifest_path(directory);
  std::uint32_t version = 1;
  Result<std::string> bytes = read_checked_file(file_system, path, {kManifestMagic, version});
  while (!bytes && bytes.get_error().code == ErrorCode::kIoError &&
         version < kNewestManifestVersion)
    bytes = read_checked_file(file_system, path, {kManifestMagic, ++version});
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) {
    if (std::optional<BackupManifest> manifest = merge_shard_manifests(directory))
      return *std::move(manifest);
    throw_error(ErrorCode::kNotFound, "{} has no manifest: it is no backup, or an unfinished one",
                directory);
  }
  return get_or_throw(decode_from_string<BackupManifest>(get_or_throw(bytes)));
}

std::string StoredPage::decompress_entries() const {
  if (entry_bytes <= kMaxMessageBytes && compressed_entries.size() <= LZ4_MAX_INPUT_SIZE) {
    std::string entries(entry_bytes, '\0');
    const int size = static_cast<int>(entry_bytes);
    if (LZ4_decompress_safe(compressed_entries.data(), entries.data(),
                            static_cast<int>(compressed_entries.size()), size) == size) {
      return entries;
    }
  }
  throw_error(ErrorCode::kDataLoss, "a page does not decompress to {} bytes", entry_bytes);
}

BackupFileWriter::BackupFileWriter(const std::string& directory, ExportSection section,
                                   PartitionId partition)
    : written_{{section, partition}},
      file_(get_or_throw(ChunkFileWriter::create_file(
          get_file_system(directory), get_data_path(directory, written_.summary), kDataFormat))) {}

void BackupFileWriter::append_page(const ExportPage& page) {
  if (page.entry_count == 0) return;
  const int size = static_cast<int>(page.entries.size());
  StoredPage stored{page.entry_count, page.entries.size(),
                    std::string(LZ4_compressBound(size), '\0')};
  std::string& compressed = stored.compressed_entries;
  compressed.resize(LZ4_compress_default(page.entries.data(), compressed.data(), size,
                                         static_cast<int>(compressed.size())));
  const std::string chunk = encode_to_string(stored);
  add_to_summary(stored, chunk, written_.summary);
  written_.continued_entry_count += page.continued_entry_count;
  if (written_.summary.section == ExportSection::kNodes && page.continued_entry_count > 0)
    written_.has_suppressions = written_.has_suppressions || contains_suppression(page.entries);
  get_or_throw(file_->append_chunk(chunk));
}

WrittenFile BackupFileWriter::commit_file() {
  get_or_throw(file_->commit_file());
  return written_;
}

BackupFileReader::BackupFileReader(const std::string& directory,
                                   const BackupFileSummary& expected_summary)
    : path_(get_data_path(directory, expected_summary)),
      expected_summary_(expected_summary),
      summary_{expected_summary.section, expected_summary.partition},
      file_(get_or_throw(
          ChunkFileReader::open_file(get_file_system(directory), path_, kDataFormat))) {}

std::optional<StoredPage> BackupFileReader::read_page() {
  const std::optional<std::string> chunk = get_or_throw(file_->read_chunk());
  if (!chunk) {
    if (summary_ == expected_summary_) return std::nullopt;
    throw_error(ErrorCode::kDataLoss, "{}: the contents differ from those in the manifest", path_);
  }
  StoredPage page = get_or_throw(decode_from_string<StoredPage>(*chunk));
  add_to_summary(page, *chunk, summary_);
  return page;
}

}  // namespace epochgraph
