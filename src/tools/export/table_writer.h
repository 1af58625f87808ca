// One file of an export: the rows that a partition has of a label, or of an edge type between two
// labels. Errors are thrown as ErrorException. Threads: one at a time.
#pragma once

#include <optional>

#include "io/file_system.h"
#include "model/record.h"
#include "tools/export/export_manifest.h"
#include "tools/file_checksum.h"
#include "tools/parquet/parquet_file.h"

namespace epochgraph {

inline constexpr std::string_view kParquetFormat = "parquet";
inline constexpr std::string_view kCsvFormat = "csv";

class TableWriter {
 public:
  // `record` is an upsert of the table. The file appears under its name in commit_file.
  TableWriter(const std::string& directory, std::string_view format, std::uint32_t partition_index,
              const Schema& schema, const Record& record);
  ~TableWriter();

  // Returns the number of bytes by which the buffer has grown. The properties need no order.
  std::size_t append_row(const Record& record);
  std::size_t get_buffered_bytes() const { return rows_.size(); }
  // In Parquet, the buffer becomes a row group.
  void flush_rows();
  ExportedFile commit_file();

 private:
  void append_csv_row();
  void write_bytes(std::string_view bytes);

  ExportedFile summary_;
  FileChecksum checksum_;
  std::string path_;
  std::size_t key_count_ = 0;
  std::vector<std::optional<std::size_t>> column_indexes_;  // Of each property that is not hidden.
  std::vector<Scalar> values_;                              // Of each column.
  std::string rows_;
  std::unique_ptr<File> file_;  // Null once it is committed.
  std::optional<ParquetWriter> parquet_writer_;
};

}  // namespace epochgraph
