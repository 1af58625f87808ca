// What a cluster remembers of the files that it has imported, so that a later command neither
// stores their edges under other ids nor adds to their sums again. A record is the name of a stream
// with one noop, which the role `ingest` can read and write, and which a backup keeps:
//
//   import-COLUMN-0-v3-record-key-GENERATION-TYPE-TYPED-CONTRADICTED   a KeyColumn
//   import-GENERATION-0-v3-record-ids-FILE-CHECKSUM...                 each file's id_checksum
//   import-FINGERPRINT-0-v3-record-sum-N-STREAM-FILE...   the Nth load of each file's sums
//   import-FINGERPRINT-0-v3-record-size-SIZE...           the byte counts of those files
//   import-STREAM-0-v3-record-partitions-HASH             their COLUMN=VALUE directories, if any
//   import-OWNER-0-v3-record-format-GENERATION-FORMATS    an IdColumn
//   import-FINGERPRINT-0-v3-record-complete               its -v2 runs have all their records
//   import-0-0-v3-record-legacy                           an export had a run without records
//   import-PROPERTY-0-v3-record-dropped                   its origin dropped this after such a run
//   import-COLUMN-0-v3-record-assumed                     such a run may have had another type
//
// All fields are hexadecimal, and the first has 16 digits. FILE is a hash of a file's decompressed
// bytes and of its target, and STREAM one of the run's name, or 0 if that is in another cluster.
// The highest generation counts.
// Errors are thrown as ErrorException.
#pragma once

#include <map>
#include <set>

#include "tools/import/import_files.h"
#include "tools/import/import_streams.h"

namespace epochgraph {

struct RecordedFile {
  FileSummary summary;
  std::uint64_t hash = 0;                 // Set only if it has derived ids or sums.
  std::vector<std::uint64_t> sum_hashes;  // Of each summed property.
  std::uint64_t byte_count = 0;           // Decompressed. Set with `hash`.
  // The sum_hashes of each prefix that has the size of a recorded file.
  std::vector<std::uint64_t> prefix_sum_hashes;
};

// The file's label or type, the columns of its ids, and its COLUMN=VALUE directories.
std::string format_target(const FileSummary& file);
// Reads the files again that have derived ids or sums, and sets their hashes.
void compute_file_hashes(std::vector<RecordedFile>& files,
                         const std::set<std::uint64_t>& prefix_sizes, std::size_t thread_count);

// The records among `stream_names`, those of an export, that also hold for a copy of its graph.
std::set<std::string> select_exported_records(const std::vector<std::string>& stream_names);
// For an export, whose schema omits them: a record of each dropped edge property of `schema` that
// a run among `stream_names` may have hashed.
std::set<std::string> format_dropped_records(const Schema& schema,
                                             const std::vector<std::string>& stream_names);

class ImportRecords {
 public:
  // With `has_new_ids`, files may contradict the records. `streams` outlives this object.
  ImportRecords(const ImportStreams& streams, bool has_new_ids);

  // Reads the files again that have derived ids or sums.
  std::vector<RecordedFile> identify_files(const ImportFiles& files) const;
  // A stream whose files may have no records, such as a run of release 0.3.0.
  const std::optional<std::string>& get_unrecorded_run() const { return unrecorded_run_; }
  // Whether such a stream may be older than the last destructive change of `schema`.
  bool has_unrecorded_run_before_drop(const Schema& schema) const;
  // Whether the graph is a copy, and format_dropped_records has listed a similar name for it.
  bool has_dropped_record(std::string_view edge_type, std::string_view property_name) const;
  // Whether the graph is the copy of an export that had such a stream.
  bool has_legacy_record() const;
  // For a column whose type is recorded although such a stream may have had another.
  static std::set<std::string> format_assumed_records(const KeyColumn& column);
  bool has_assumed_record(const KeyColumn& column) const;
  // The IdFormat bits that are recorded for the label or edge type.
  std::uint8_t get_id_formats(const IdColumn& column) const;
  bool has_key_record(const KeyColumn& column) const { return find_key_record(column) != nullptr; }
  // Whether a key column of `files` has no recorded type, and --new-ids does not choose it.
  bool lacks_key_record(const std::vector<FileSummary>& files) const;
  // The value of CsvOptions::key_types under which `files` match the earlier imports.
  std::map<std::uint64_t, ScalarType> resolve_key_types(
      const std::vector<FileSummary>& files) const;
  // Fails if `files` would give a stored edge another id. Returns the records to add.
  // With `is_repeated`, the cluster has a run of the same events, so their spellings are accepted.
  std::set<std::string> check_ids(const std::vector<RecordedFile>& files, bool is_repeated) const;
  // To be saved after all other records of `import`, if it has a run that they do not precede.
  static std::string format_completion_record(const ImportIdentity& import);

  struct Load {
    std::string stream;
    std::uint64_t number = 0;       // As --run counts.
    std::uint64_t next_number = 0;  // The value of --run that adds the files again.
  };
  // As ImportStreams::choose_run, but counts the loads of a file's sums through all commands.
  Load choose_load(const ImportIdentity& import, const std::vector<RecordedFile>& files,
                   std::optional<std::size_t> requested_run) const;
  static std::set<std::string> format_sum_records(const ImportIdentity& import,
                                                  const std::vector<RecordedFile>& files,
                                                  const Load& load);

 private:
  struct KeyRecord {
    std::uint64_t generation = 0;
    std::set<ScalarType> types;
    KeySpellings spellings;
  };
  struct IdRecord {
    std::uint64_t generation = 0;
    std::set<std::uint64_t> checksums;
  };
  struct FormatRecord {
    std::uint64_t generation = 0;
    std::uint8_t formats = 0;
  };
  struct SumRecord {
    std::string stream;
    std::uint64_t number = 0;
    const FileSummary* file = nullptr;  // Set by list_loads.
  };
  // The runs of an import's events, by the summed files that they have loaded.
  struct RunsByFiles {
    AcceptedSeqs own_streams;                // All streams, except the runs of other files.
    std::vector<SumRecord> ambiguous_loads;  // The import may have their rows, saved again.
  };

  void add_record(const std::string& name, const std::map<std::uint64_t, std::string>& streams);
  std::set<std::string> check_key_columns(const std::vector<RecordedFile>& files,
                                          bool accepts_conflicts) const;
  std::set<std::string> check_id_formats(const std::vector<RecordedFile>& files,
                                         bool accepts_conflicts) const;
  // Under the column's header, or else its property's name. Null if there is none.
  const KeyRecord* find_key_record(const KeyColumn& column) const;
  std::vector<SumRecord> list_loads(const std::vector<RecordedFile>& files) const;
  RunsByFiles classify_runs(const ImportIdentity& import,
                            const std::vector<RecordedFile>& files) const;

  const ImportStreams& streams_;
  const bool has_new_ids_;
  std::optional<std::string> unrecorded_run_;
  std::map<std::uint64_t, FormatRecord> formats_;  // By IdColumn::owner_hash.
  std::map<std::uint64_t, KeyRecord> keys_;        // By KeyColumn::name_hash.
  std::map<std::uint64_t, IdRecord> ids_;          // By RecordedFile::hash.
  std::uint64_t id_generation_ = 0;
  std::multimap<std::uint64_t, SumRecord> sums_;  // Of the runs that have an event.
  std::set<std::uint64_t> summed_file_sizes_;
  std::map<std::uint64_t, std::set<std::uint64_t>> partition_hashes_;  // By STREAM.
};

}  // namespace epochgraph
