// The validated files of an import, read so that their rows get the ids that the cluster's earlier
// imports gave them. Errors are thrown as ErrorException.
#pragma once

#include "tools/import/edge_probe.h"
#include "tools/import/import_records.h"

namespace epochgraph {

class ValidatedImport {
 public:
  ValidatedImport(std::vector<ImportSource> sources, const Schema& schema, CsvOptions options,
                  std::size_t thread_count);

  const ImportFiles& get_files() const { return reading_->files; }
  ImportIdentity get_identity() const;

  // Whether release 0.3.0 read a Parquet value of the files differently.
  bool has_changed_value() const;

  // The next two may validate the files again, which ends the life of the earlier get_files.
  // Reads all values as release 0.3.0 did, if only that continues a run of `streams`.
  void match_legacy_run(const ImportStreams& streams);
  // Reads the ids as earlier imports did. With `has_new_ids`, a key column whose values lack its
  // recorded type keeps its own.
  void match_earlier_ids(const ImportStreams& streams, const ImportRecords& records,
                         EdgeProbe& edges, bool has_new_ids);
  // Set by match_earlier_ids if the files have a run only with the values of release 0.3.0.
  const std::optional<std::string>& get_legacy_fingerprint() const { return legacy_fingerprint_; }
  // Set by match_earlier_ids, to be saved before the records of the key columns.
  const std::set<std::string>& get_assumed_records() const { return assumed_records_; }
  // Fails if a decimal id loses zeros without --exact-ids, because shards are not compared.
  void require_id_choice_for_shards() const;
  // Changes the events, but not the identity, which a bulk load and release 0.3.0 share.
  void keep_stored_ttl() {
    reading_->options.keeps_stored_ttl = reading_->options.omits_null_properties;
  }

 private:
  struct Reading {
    Reading(const ValidatedImport& import, Schema read_schema, CsvOptions csv_options);

    const Schema schema;
    CsvOptions options;
    ImportFiles files;
  };

  // Null if the files are invalid.
  std::unique_ptr<Reading> read_valid_files(Schema schema, CsvOptions options) const;
  // Null unless the files are valid, and `streams` has a run of their events.
  std::unique_ptr<Reading> find_loaded_reading(const ImportStreams& streams, Schema schema,
                                               CsvOptions options) const;
  // Sets the key types under which release 0.3.0, which recorded none, has loaded the files.
  // Returns false if they match none of its runs.
  bool recover_key_types(const ImportStreams& streams, CsvOptions& options) const;
  // Sets those under which it has loaded other files, and fails if one is ambiguous.
  // Returns the records of the types that it has to assume.
  std::set<std::string> infer_key_types(const ImportStreams& streams, const ImportRecords& records,
                                        EdgeProbe& edges, CsvOptions& options) const;
  void match_id_formats(const ImportStreams& streams, const ImportRecords& records);
  // Fails at the first id column that has `format`.
  void refuse_id_format(IdFormat format, std::string_view message) const;

  const std::vector<ImportSource> sources_;
  const std::size_t thread_count_;
  std::unique_ptr<Reading> reading_;
  std::optional<std::string> legacy_fingerprint_;
  std::set<std::string> assumed_records_;
};

}  // namespace epochgraph
