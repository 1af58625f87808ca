// The files of a backup directory: one file of compressed pages for each partition and section of
// model/export_format.h, and a manifest, which is written last.
// Errors are thrown as ErrorException. Threads: one at a time for each object.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/http/routes/restore_messages.h"
#include "io/posix_file_system.h"
#include "model/export_format.h"
#include "rpc/gateway_messages.h"
#include "wal/chunk_file.h"

namespace epochgraph {

struct BackupFileSummary {
  ExportSection section = ExportSection::kNodes;
  PartitionId partition;
  std::uint64_t entry_count = 0;
  std::uint64_t byte_count = 0;
  // Over all pages. Detects a valid file that belongs to another backup.
  std::uint64_t content_hash = 0;
  bool operator==(const BackupFileSummary&) const = default;
};

// What a manifest records of one file.
struct WrittenFile {
  BackupFileSummary summary;
  std::uint64_t continued_entry_count = 0;
  bool has_suppressions = false;
};

// The stored form of a SavedStream.
struct BackupStream {
  std::string stream;
  std::uint64_t position = 0;
  std::string state;
};

// The fields that a manifest of 0.1.0 lacks. Default values have an empty encoding, so this is the
// manifest's last field.
struct ManifestExtension {
  // The epochs that restores into the backed-up cluster and its predecessors have lost.
  std::vector<EpochGap> gaps;
  // For each section, the entries that continue a large node or edge, or are suppressions.
  std::array<std::uint64_t, 2> continued_entry_counts{};
  // The entries for which is_restorable_key holds. Not empty only from format version 2 on.
  std::vector<MetadataUpdate> source_metadata;
  // Set by `backup recover` if the streams and sources are from an earlier epoch than the graph.
  // Epoch 0 if no sequencer had a state. Present only in format version 2.
  std::optional<Epoch> stream_epoch;
  // Set by add_file, for the format version. Not encoded.
  bool has_suppressions = false;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct BackupManifest {
  Epoch epoch;
  std::string epoch_time;
  std::string schema_json;
  std::vector<BackupStream> streams;
  std::vector<BackupFileSummary> files;  // All files of nodes, then all files of edges.
  std::vector<SavedSource> sources;
  ManifestExtension extension;

  void add_file(const WrittenFile& file);
  // The lowest that has all contents, so that older commands read whatever they can restore, and
  // refuse the rest before they change a cluster.
  std::uint32_t get_format_version() const;
  std::uint64_t count_entries(ExportSection section) const;
  std::uint64_t count_entries() const;
  // Whether the schema or an entry of the metadata needs cluster version 4. Suppressions do
  // too, but only BackupContents finds them.
  bool uses_fourth_version_features() const;
  // Whether the metadata has an entry that a cluster below version 5 would ignore.
  bool uses_fifth_version_features() const;
  // Such as "epoch 7 (time), 3 nodes, 2 edges, 0.1 MiB".
  std::string format_summary() const;
  // One line for each stream, and a note if the graph is newer than the positions.
  std::string format_positions() const;
  // A heading and one line for each source; empty if there is none.
  std::string format_sources() const;
};

void write_backup_manifest(const std::string& directory, const BackupManifest& manifest);
// Also assembles the manifest of a backup that shards have written.
BackupManifest read_backup_manifest(const std::string& directory);

struct StoredPage {
  std::uint64_t entry_count = 0;
  std::uint64_t entry_bytes = 0;
  std::string compressed_entries;  // One LZ4 block.

  std::string decompress_entries() const;
};

class BackupFileWriter {
 public:
  BackupFileWriter(const std::string& directory, ExportSection section, PartitionId partition);

  void append_page(const ExportPage& page);
  WrittenFile commit_file();

 private:
  WrittenFile written_;
  std::unique_ptr<ChunkFileWriter> file_;
};

class BackupFileReader {
 public:
  BackupFileReader(const std::string& directory, const BackupFileSummary& expected_summary);

  // Returns nullopt after the last page, once the whole file has matched the manifest.
  std::optional<StoredPage> read_page();

 private:
  std::string path_;
  BackupFileSummary expected_summary_;
  BackupFileSummary summary_;
  std::unique_ptr<ChunkFileReader> file_;
};

}  // namespace epochgraph
