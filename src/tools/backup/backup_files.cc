#include "tools/backup/backup_files.h"

#include <fmt/format.h>
#include <lz4.h>
#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "base/json_writer.h"
#include "format/stored_stream_state.h"
#include "tools/backup/backup_directory.h"
#include "tools/recovery/recovery_notes.h"

namespace epochgraph {
namespace {

constexpr FileFormat kManifestFormat{"EGBACKUP", 1};
constexpr FileFormat kSourceManifestFormat{"EGBACKUP", 2};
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

std::uint64_t BackupManifest::count_entries(ExportSection section) const {
  std::uint64_t count = 0;
  for (const BackupFileSummary& file : files)
    count += file.section == section ? file.entry_count : 0;
  return count;
}

std::uint64_t BackupManifest::count_entries() const {
  return count_entries(ExportSection::kNodes) + count_entries(ExportSection::kEdges);
}

bool BackupManifest::has_block_checksums() const {
  return std::ranges::any_of(streams, [](const BackupStream& saved) {
    ByteReader reader(saved.state);
    return format::read_format_version(reader, format::StoredStreamState::kVersion) >= 3;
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
    text += fmt::format("  {} {}\n", name, definition_json);
  }
  return text;
}

void write_backup_manifest(const std::string& directory, const BackupManifest& manifest) {
  PosixFileSystem file_system;
  // With version 2, the commands of 0.2.0 refuse the backup before they change a cluster.
  const FileFormat format = manifest.extension.source_metadata.empty() &&
                                    !manifest.extension.stream_epoch &&
                                    !manifest.has_block_checksums()
                                ? kManifestFormat
                                : kSourceManifestFormat;
  get_or_throw(write_checked_file(file_system, get_manifest_path(directory), format,
                                  encode_to_string(manifest)));
}

BackupManifest read_backup_manifest(const std::string& directory) {
  PosixFileSystem file_system;
  const std::string path = get_manifest_path(directory);
  Result<std::string> bytes = read_checked_file(file_system, path, kManifestFormat);
  if (!bytes && bytes.get_error().code == ErrorCode::kIoError)
    bytes = read_checked_file(file_system, path, kSourceManifestFormat);
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) {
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
    : summary_{section, partition},
      file_(get_or_throw(ChunkFileWriter::create_file(
          file_system_, get_data_path(directory, summary_), kDataFormat))) {}

void BackupFileWriter::append_page(const ExportPage& page) {
  if (page.entry_count == 0) return;
  const int size = static_cast<int>(page.entries.size());
  StoredPage stored{page.entry_count, page.entries.size(),
                    std::string(LZ4_compressBound(size), '\0')};
  std::string& compressed = stored.compressed_entries;
  compressed.resize(LZ4_compress_default(page.entries.data(), compressed.data(), size,
                                         static_cast<int>(compressed.size())));
  const std::string chunk = encode_to_string(stored);
  add_to_summary(stored, chunk, summary_);
  get_or_throw(file_->append_chunk(chunk));
}

BackupFileSummary BackupFileWriter::commit_file() {
  get_or_throw(file_->commit_file());
  return summary_;
}

BackupFileReader::BackupFileReader(const std::string& directory,
                                   const BackupFileSummary& expected_summary)
    : path_(get_data_path(directory, expected_summary)),
      expected_summary_(expected_summary),
      summary_{expected_summary.section, expected_summary.partition},
      file_(get_or_throw(ChunkFileReader::open_file(file_system_, path_, kDataFormat))) {}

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
