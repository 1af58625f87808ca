// The file manifest.json of an export. It is written last, so an export without it is unfinished.
// Errors are thrown as ErrorException.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "tools/csv/csv_header.h"

namespace epochgraph {

inline constexpr std::string_view kExportManifestName = "manifest.json";

struct ExportedFile {
  ImportSource source;  // Its path is relative to the export.
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  std::string checksum;  // Its FileChecksum in hexadecimal; empty in an export of 0.3.0.
};

struct ExportManifest {
  std::uint64_t count_rows() const;

  std::string format;
  std::uint64_t epoch = 0;
  std::string epoch_time;
  std::string schema_json;
  std::vector<std::pair<std::string, std::uint64_t>> positions;
  std::vector<ExportedFile> files;  // Those of nodes first.
  // The time at which its edges were live, if that is not `epoch_time`. It is only written.
  std::string unconfirmed_time;
  // The names of records that a copy needs besides those in `positions`. See ImportRecords.
  std::set<std::string> import_records;
};

std::string format_export_manifest(const ExportManifest& manifest);
// Also checks that each file exists and has its size.
ExportManifest read_export_manifest(const std::string& directory);
void verify_export_checksums(const std::string& directory, const ExportManifest& manifest,
                             std::size_t thread_count);

std::vector<ImportSource> list_export_sources(const std::string& directory,
                                              const ExportManifest& manifest);
// Those under which every value of an export keeps its meaning.
CsvOptions make_export_options();

}  // namespace epochgraph
