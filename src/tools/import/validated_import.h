// The validated files of an import, read so that their rows get the ids that the cluster's earlier
// imports gave them. Errors are thrown as ErrorException.
#pragma once

#include "tools/import/import_records.h"

namespace epochgraph {

class ValidatedImport {
 public:
  ValidatedImport(std::vector<ImportSource> sources, const Schema& schema, CsvOptions options,
                  std::size_t thread_count);

  const ImportFiles& get_files() const { return reading_->files; }
  ImportIdentity get_identity() const;

  // Validates the files again if earlier imports have read their ids differently, which ends the
  // life of the earlier get_files. `has_new_rows` states that no earlier release stored a row.
  void match_earlier_ids(const ImportStreams& streams, const ImportRecords& records,
                         bool has_new_rows);
  // Changes the events, but not the identity, which a bulk load and release 0.3.0 share.
  void keep_stored_ttl() { reading_->options.keeps_stored_ttl = true; }

 private:
  struct Reading {
    Reading(const ValidatedImport& import, Schema read_schema, CsvOptions csv_options);

    const Schema schema;
    CsvOptions options;
    ImportFiles files;
  };

  // Null unless the files are valid, and `streams` has a run of their events.
  std::unique_ptr<Reading> find_loaded_reading(const ImportStreams& streams, Schema schema,
                                               CsvOptions options) const;
  // Sets the key types under which release 0.3.0, which recorded none, has loaded the files.
  void recover_key_types(const ImportStreams& streams, CsvOptions& options) const;
  void match_legacy_ids(const ImportStreams& streams, bool has_new_rows);

  const std::vector<ImportSource> sources_;
  const std::size_t thread_count_;
  std::unique_ptr<Reading> reading_;
};

}  // namespace epochgraph
