// What the cluster's streams record of earlier imports. Errors are thrown as ErrorException.
//
// Each run of an import loads its events as the stream import-FINGERPRINT-runN-v2[-cC]. N increases
// from run to run, and is at most 1 plus the number of events that all other streams had at its
// start. C is the schema's destructive_change_count, unless that is 0. Releases up to 0.2.1 wrote
// other suffixes.
// Shards load as one stream, import-COUNT-shards-run1[-cC]. Its commit records the files of
// shard I as a complete run: import-FINGERPRINT-run1-v2[-cC]-shardI gets the position 1.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/api_client.h"

namespace epochgraph {

struct ImportIdentity {
  std::string fingerprint;
  std::uint64_t row_count = 0;
  // The schema changes that may have deleted rows of an earlier run, or may now admit more of them.
  std::uint64_t destructive_change_count = 0;
  // The name of a property with the rule `sum` that a column adds to, if there is one.
  std::optional<std::string> summed_property;

  std::string format_run_stream(std::uint64_t number) const;
  std::string format_sharded_load_stream(std::uint32_t shard_count) const;
  std::string format_shard_record(std::uint32_t shard_index) const;
};

// True for the streams of an import's events and of its records.
bool is_import_stream(const std::string& name);

using AcceptedSeqs = std::map<std::string, std::uint64_t>;  // By stream; none is 0.

// Includes every event that was accepted before the call.
AcceptedSeqs fetch_accepted_seqs(ApiClient& client, Duration retry_duration);

class ImportStreams {
 public:
  explicit ImportStreams(AcceptedSeqs accepted_seqs) : accepted_seqs_(std::move(accepted_seqs)) {}

  // Fails if a stream that is no import has events.
  void refuse_live_streams() const;
  // Fails if a release that could number rows may have imported into the cluster.
  void refuse_earlier_releases() const;
  // Fails if any stream but those of a sharded import has events.
  void refuse_writes_after_shards() const;

  struct Choice {
    std::string stream;
    std::size_t run = 0;  // Counts the runs of the same contents, from 1.
  };
  // Continues the last run if no other stream has written since it began, and the schema has had no
  // destructive change. Otherwise its rows may have been changed, so they are loaded again as a new
  // run. Files that add to a sum get a further run only as `requested_run`.
  Choice choose_run(const ImportIdentity& import, std::optional<std::size_t> requested_run) const;
  std::uint64_t get_accepted_seq(const std::string& stream) const;

 private:
  struct Run {
    std::uint64_t number = 0;
    std::string stream;
    bool is_complete = false;
    bool has_current_schema = false;
  };

  // Ascending by number.
  std::vector<Run> list_runs(const ImportIdentity& import) const;
  // A stream that may hold a run of any files under another fingerprint.
  std::optional<std::string> find_unidentified_import() const;
  std::size_t choose_summed_run(const ImportIdentity& import, const std::vector<Run>& runs) const;

  const AcceptedSeqs accepted_seqs_;
};

// Whether `name` is from ImportIdentity::format_shard_record.
bool is_shard_record(const std::string& name);

}  // namespace epochgraph
