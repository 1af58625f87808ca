// Records what clients send and receive, and checks each reply against the promises.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/ingest/ingest_types.h"
#include "gateway/query/query_types.h"
#include "tests/simulation/kafka/source_history.h"
#include "tests/simulation/probe_queries.h"

namespace epochgraph::simulation {

// How often a run has reached each fault or path.
using CoverageCounts = std::map<std::string, std::uint64_t>;

// A query request as its client sent it.
struct SentQuery {
  Duration send_time{};
  QueryOptions options;
  Epoch session_epoch;  // The newest epoch that the session had received when it sent this.
  // The newest epoch that was acknowledged before the gateway's process started.
  Epoch acknowledged_epoch;
  std::vector<const ProbeQuery*> queries;
  std::vector<std::int64_t> numbers;
};

// Times are true simulation times.
class History {
 public:
  // The partitions of the topic are the streams from index `stream_count` on.
  History(std::size_t stream_count, Duration retention, DataFeatures features = {},
          std::size_t topic_partition_count = 0)
      : streams_(stream_count + topic_partition_count), retention_(retention), features_(features) {
    source_.partitions.resize(topic_partition_count);
  }
  // For a cluster with the backup of `epoch`, which a reply has reported. The producers' later
  // events are discarded, and the topic keeps its messages.
  History make_restored_history(Epoch epoch) const;

  static std::string get_stream_name(std::size_t index) { return "s" + std::to_string(index); }
  // Without the partitions of the topic.
  std::size_t get_stream_count() const { return streams_.size() - source_.partitions.size(); }
  std::size_t count_node_numbers() const { return streams_.size() * kNodesPerStream; }
  SourceHistory& get_source() { return source_; }
  std::uint64_t get_generated_seq(std::size_t stream) const {
    return streams_[stream].events.size();
  }
  std::uint64_t get_accepted_seq(std::size_t stream) const;
  std::uint64_t get_acknowledged_seq(std::size_t stream) const;
  // The newest epoch in any reply that is known to be closed.
  Epoch get_closed_epoch() const { return closed_epoch_; }
  // The newest epoch in any acknowledgement.
  Epoch get_acknowledged_epoch() const { return acknowledged_epoch_; }
  // An epoch that a reply reported, or none yet.
  std::optional<Epoch> draw_reported_epoch(Random& random) const;

  const DataFeatures& get_features() const { return features_; }
  // Not empty. The last one may not have been applied yet.
  const std::vector<SchemaVersion>& get_schema_versions() const { return schema_versions_; }
  // Empty unless versioned events may be generated.
  std::span<const SchemaVersion> get_stable_versions() const {
    return std::span(schema_versions_).first(is_schema_stable_ ? schema_versions_.size() : 0);
  }
  void set_schema_stable(bool is_stable) { is_schema_stable_ = is_stable; }
  bool are_versioned_events_accepted() const;
  void append_schema_version(const SchemaVersion& version) { schema_versions_.push_back(version); }
  std::string make_newest_schema_json() const {
    return make_schema_json(features_, schema_versions_);
  }

  // The events up to this seq belong to a bulk load, so no producer sends them.
  std::uint64_t get_loaded_seq(std::size_t stream) const { return streams_[stream].loaded_seq; }
  // Assigns all generated events of `stream` to a bulk load.
  void record_load(std::size_t stream);
  // Of the acknowledged events.
  std::uint64_t count_effects(EventEffect effect) const;

  void append_event(std::size_t stream, const Event& event);
  void truncate_events(std::size_t stream, std::uint64_t last_seq);
  // Returns the body of a request with these events.
  std::string record_request(std::size_t stream, std::uint64_t first_seq, std::uint64_t last_seq);
  void check_stream_reply(std::size_t stream, const StreamProgress& progress, Duration now);
  void check_query_reply(const SentQuery& sent, const Result<QueryResponse>& reply, Duration now);

  // Keeps the first violation only.
  void report_violation(ViolationKind kind, std::string description);
  const std::optional<Violation>& get_violation() const { return violation_; }
  std::uint64_t get_checked_answer_count() const { return checked_answer_count_; }
  std::uint64_t get_unclosed_reply_count() const { return unclosed_reply_count_; }

 private:
  struct Stream {
    std::vector<Event> events;
    std::vector<ReferenceGraph> graphs = {{}};  // Indexed by position.
    std::set<std::uint64_t> request_ends = {0};
    std::map<Duration, std::uint64_t> accepted_seqs;  // When a client first learned of each.
    std::map<Epoch, std::uint64_t> acknowledged_seqs;
    std::uint64_t acknowledged_seq = 0;
    std::vector<EventEffect> effects;  // Indexed like `events`.
    std::uint64_t loaded_seq = 0;
    std::uint64_t last_versioned_seq = 0;
  };
  struct EpochContents {
    TimestampMs time = 0;
    std::vector<std::uint64_t> positions;
    std::size_t schema_version_count = 0;
    bool operator==(const EpochContents&) const = default;
  };

  void check_error(const SentQuery& sent, const Error& error, Duration now);
  void check_epoch_order(Epoch epoch, const EpochContents& contents);
  void check_positions(const SentQuery& sent, const SnapshotLabel& label,
                       const EpochContents& contents);
  void check_options(const SentQuery& sent, const SnapshotLabel& label);
  void check_rows(const SentQuery& sent, const ProbeQuery& query, const EpochContents& contents,
                  const QueryResult& result);

  std::vector<Stream> streams_;
  SourceHistory source_;
  Duration retention_;
  DataFeatures features_;
  std::vector<SchemaVersion> schema_versions_ = {
      {features_.has_schema_changes, features_.has_schema_changes, 4}};
  bool is_schema_stable_ = true;
  std::map<Epoch, EpochContents> epochs_;
  std::vector<Epoch> reported_epochs_;
  Epoch closed_epoch_;
  Epoch acknowledged_epoch_;
  std::optional<Violation> violation_;
  std::uint64_t checked_answer_count_ = 0;
  std::uint64_t unclosed_reply_count_ = 0;
};

}  // namespace epochgraph::simulation
