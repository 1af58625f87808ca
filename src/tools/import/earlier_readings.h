// Finds the command of release 0.3.0 that some files repeat after schema changes of their edge
// types. A file's events depend only on its own type, so the files are read once for each earlier
// state of one type, and the states of several types are combined from their hashes.
#pragma once

#include <map>

#include "tools/import/import_files.h"
#include "tools/import/import_streams.h"

namespace epochgraph {

class EarlierReadings {
 public:
  using KeyTypes = std::map<std::uint64_t, ScalarType>;  // As CsvOptions::key_types.

  // `files` were read under a schema that differs from the current one only in `edge_type`.
  void add_reading(const std::string& edge_type, const ImportFiles& files);
  // Those of a combination with the last reading, if `streams` has a run of its events.
  std::optional<KeyTypes> find_loaded_key_types(const ImportStreams& streams) const;

 private:
  struct Reading {
    ImportFiles::EventHashes event_hashes;
    std::map<std::string, KeyTypes> key_types;  // By edge type.
  };

  std::vector<std::string> edge_types_;                   // Of each file; empty for nodes.
  std::map<std::string, std::vector<Reading>> readings_;  // By the edge type that differs.
  std::string last_edge_type_;
};

}  // namespace epochgraph
