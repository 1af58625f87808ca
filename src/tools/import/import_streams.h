// What the cluster's streams record of earlier imports. Errors are thrown as ErrorException.
//
// Each run of an import loads its events as the stream import-FINGERPRINT-runN-v3[-cC]. N increases
// from run to run, and is at most 1 plus the number of events that all other streams had at its
// start. C is the schema's destructive_change_count, unless that is 0. A run ends in -v2 instead if
// its records do not precede it: a bulk load, or any run of release 0.3.0. Earlier releases wrote
// other suffixes. A -v3 run that adds to a sum also ends in -sum. No name depends on the files'
// bytes or paths, so concurrent commands with equal events share a stream, and add once.
// Shards load as one stream, import-COUNT-shards-run1[-cC]. Its commit records the files of
// shard I as a complete run: import-FINGERPRINT-run1-v2[-cC]-shardI gets the position 1.
// The streams import-HASH-0-v3-record-TEXT hold what import_records.h describes.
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
  std::string format_bulk_load_stream() const;
  std::string format_sharded_load_stream(std::uint32_t shard_count) const;
  std::string format_shard_record(std::uint32_t shard_index) const;
};

// True for the streams of an import's events and of its records.
bool is_import_stream(const std::string& name);

// Whether the stream is a run that ends in -v2, or `backup recover` may have lost one.
bool may_be_legacy_import(const std::string& name);
// Whether `name` is a -v3 run that began while its files added to a sum.
bool is_summed_run(const std::string& name);
// Whether `name` is a run that began after that many destructive schema changes.
bool has_change_count(const std::string& name, std::uint64_t destructive_change_count);

inline constexpr std::string_view kRecordInfix = "-0-v3-record-";

using AcceptedSeqs = std::map<std::string, std::uint64_t>;  // By stream; none is 0.

class ImportStreams {
 public:
  explicit ImportStreams(AcceptedSeqs accepted_seqs, bool has_suppressions = false)
      : accepted_seqs_(std::move(accepted_seqs)), has_suppressions_(has_suppressions) {}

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
  // run. So are those of a complete run once the cluster has had a suppression, which ends without
  // an event. Files that add to a sum get a further run only as `requested_run`.
  Choice choose_run(const ImportIdentity& import, std::optional<std::size_t> requested_run) const;
  // The stream of a further run that --run requests.
  std::string format_next_run_stream(const ImportIdentity& import) const;
  std::uint64_t get_accepted_seq(const std::string& stream) const;
  const AcceptedSeqs& get_accepted_seqs() const { return accepted_seqs_; }
  // The streams of the runs with `fingerprint`, in their order.
  std::vector<std::string> list_run_streams(const std::string& fingerprint) const;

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
  const bool has_suppressions_;
};

// Includes every event that was accepted before the call.
ImportStreams fetch_import_streams(ApiClient& client, Duration retry_duration);

// Whether `name` is from ImportIdentity::format_shard_record.
bool is_shard_record(const std::string& name);

}  // namespace epochgraph
