// What a cluster remembers of the files that it has imported, so that a later command neither
// stores their edges under other ids nor adds to their sums again. A record is the name of a stream
// with one noop, which the role `ingest` can read and write, and which a backup keeps:
//
//   import-COLUMN-0-v3-record-key-GENERATION-TYPE-TYPED-CONTRADICTED   a KeyColumn
//   import-GENERATION-0-v3-record-ids-FILE-CHECKSUM...                 each file's id_checksum
//   import-FINGERPRINT-0-v3-record-sum-N-STREAM-FILE...   the Nth load of each file's sums
//   import-0-0-v3-record-legacy                           ids of 0.3.0 came with an export
//
// All fields are hexadecimal, and the first has 16 digits. FILE is a hash of a file's stored bytes
// and of its target, and STREAM one of the run's name. The highest generation counts.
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
};

// Reads the files again that have derived ids or sums.
std::vector<RecordedFile> identify_files(const ImportFiles& files);

// The records among `stream_names`, those of an export, that also hold for a copy of its graph.
std::set<std::string> select_exported_records(const std::vector<std::string>& stream_names);

class ImportRecords {
 public:
  // With `has_new_ids`, records of keys and ids are replaced. `streams` outlives this object.
  ImportRecords(const ImportStreams& streams, bool has_new_ids);

  bool may_have_legacy_ids() const { return may_have_legacy_ids_; }
  // Whether a key column of `files` has no recorded type, and --new-ids does not choose it.
  bool lacks_key_record(const std::vector<FileSummary>& files) const;
  // The value of CsvOptions::key_types under which `files` match the earlier imports.
  std::map<std::uint64_t, ScalarType> resolve_key_types(
      const std::vector<FileSummary>& files) const;
  // Fails if `files` would give a stored edge another id. Returns the records to add.
  std::set<std::string> check_ids(const std::vector<RecordedFile>& files) const;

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
  struct SumRecord {
    std::string stream;
    std::uint64_t number = 0;
    const FileSummary* file = nullptr;  // Set by list_loads.
  };

  void add_record(const std::string& name, const std::map<std::uint64_t, std::string>& streams);
  std::set<std::string> check_key_columns(const std::vector<RecordedFile>& files) const;
  std::vector<SumRecord> list_loads(const std::vector<RecordedFile>& files) const;

  const ImportStreams& streams_;
  const bool has_new_ids_;
  bool may_have_legacy_ids_ = false;
  std::map<std::uint64_t, KeyRecord> keys_;  // By KeyColumn::name_hash.
  std::map<std::uint64_t, IdRecord> ids_;    // By RecordedFile::hash.
  std::uint64_t id_generation_ = 0;
  std::multimap<std::uint64_t, SumRecord> sums_;  // Of the runs that have an event.
};

}  // namespace epochgraph
