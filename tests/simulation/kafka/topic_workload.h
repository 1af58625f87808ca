// Produces messages to the simulated topic, records them in the History, and injects the brokers'
// faults. Most faults only delay a source. At most one in a run loses messages, so that it must
// halt.
#pragma once

#include "tests/simulation/kafka/simulated_topic.h"
#include "tests/simulation/simulated_cluster.h"
#include "tools/backup/backup_files.h"

namespace epochgraph::simulation {

// The arguments outlive the workload, and the scheduler runs no task after its destruction.
class TopicWorkload {
 public:
  TopicWorkload(Simulator& simulator, SimulatedCluster& cluster, History& history,
                SimulatedTopic& topic, CoverageCounts& counts)
      : simulator_(simulator),
        random_(simulator.random),
        cluster_(cluster),
        history_(history),
        topic_(topic),
        counts_(counts) {}

  // With `is_mappable`, the messages mean the same with and without the SourceOperator's mapping.
  void start_producer(bool is_mappable);
  void stop_producer() { is_producing_ = false; }
  // Whether a source that is restored from `manifest` finds every message that it needs.
  bool can_resume_from(const BackupManifest& manifest) const;
  void start_faults();
  void stop_faults();

 private:
  struct FaultKind {
    const char* name;
    bool (TopicWorkload::*inject)(std::size_t partition);  // Returns false if it is not possible.
    bool loses_messages = false;
  };

  PartitionHistory& get_history(std::size_t partition) {
    return history_.get_source().partitions[partition];
  }
  std::size_t get_stream(std::size_t partition) const {
    return history_.get_stream_count() + partition;
  }
  TimestampMs get_wall_time() const;
  void run_producer();
  void append_record(std::size_t partition, TopicRecord::Kind kind,
                     std::optional<std::string> value,
                     MessageValidity validity = MessageValidity::kValid);
  // Returns its offset.
  std::int64_t append_valid_message(std::size_t partition);
  void append_invalid_message(std::size_t partition);
  void append_versioned_message(std::size_t partition);
  // Replaces the records from `offset` on by messages that the source must never apply.
  void diverge_log(std::size_t partition, std::int64_t offset);
  // An event that is in no reference graph, so that every later answer shows its application.
  static std::string format_forbidden_event();

  // topic_faults.cc
  void inject_next_fault();
  void schedule_repair(std::function<void()> repair, Duration min_delay = 0s);
  bool pause_consumer(std::size_t partition);
  bool disconnect_gateways(std::size_t partition);
  bool slow_brokers(std::size_t partition);
  bool change_leader(std::size_t partition);
  bool open_transaction(std::size_t partition);
  bool add_partition(std::size_t partition);
  bool delete_saved_messages(std::size_t partition);
  bool truncate_unread_messages(std::size_t partition);
  bool delete_unread_messages(std::size_t partition);
  bool compact_unread_message(std::size_t partition);
  bool truncate_saved_messages(std::size_t partition);
  bool recreate_topic(std::size_t partition);

  Simulator& simulator_;
  Random& random_;
  SimulatedCluster& cluster_;
  History& history_;
  SimulatedTopic& topic_;
  CoverageCounts& counts_;
  bool is_mappable_ = false;
  bool is_producing_ = false;
  bool has_faults_ = false;
  bool may_lose_messages_ = false;
  double invalid_probability_ = 0;
  std::map<std::uint64_t, std::function<void()>> pending_repairs_;
  std::uint64_t repair_count_ = 0;
};

}  // namespace epochgraph::simulation
