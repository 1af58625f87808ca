// One member of the sequencer group, which orders all input into epochs and closes them.
#pragma once

#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/result.h"
#include "io/volatile_file.h"
#include "rpc/server_context.h"
#include "sequencer/settings.h"
#include "transport/log_binding.h"

namespace epochgraph {

// Part of cluster creation: call it once for each initial member, before the member's first start.
// Only a formatted member may begin a new log. A member that starts with an empty or missing
// `data_directory` copies the log from the others, so a group that has lost its disks never
// silently restarts at epoch 0. Fails with kInvalidRequest if the directory has sequencer data.
Status format_sequencer_directory(FileSystem& file_system, const std::string& data_directory);

// The operator's override, for a stopped member: its next start, and only that one, counts as an
// ordinary voter at once. It ends the stall of a group that has only a bare majority running, of
// which this member has restarted. If the directory is in fact old, committed epochs may be lost.
Status trust_sequencer_directory(FileSystem& file_system, const std::string& data_directory);

class SequencerMember;

// Threads: the event loop's. Files: the subdirectory "sequencer" of the data directory.
class Sequencer {
 public:
  // `binding` is that of the network, if it has one, and outlives the sequencer.
  Sequencer(const ServerContext& context, const SequencerSettings& settings,
            LogBinding* binding = nullptr);
  ~Sequencer();
  Sequencer(const Sequencer&) = delete;
  Sequencer& operator=(const Sequencer&) = delete;

  // Call before start. Lets the next start on this host skip its recovery if its disk is current
  // (raft/restart_record.h). `file` may be null.
  void set_restart_file(std::unique_ptr<VolatileFile> file) { restart_file_ = std::move(file); }
  // Reads the log, blocking, and then joins the group in the background. If the disk is full, it
  // repeats both until there is space.
  Status start();
  void collect_metrics(MetricSamples& samples) const;
  // The part of the metrics that the status needs; see rpc/waiting_work.h.
  void collect_waiting_work(MetricSamples& samples) const;

  // Before a planned stop: hands over the leadership, and never takes it again.
  void withdraw_candidacy();

  bool has_leader() const;
  bool is_leader() const;
  // True until this start of the member counts as an ordinary voter.
  bool is_recovering() const;

 private:
  Status start_member();

  ServerContext context_;
  SequencerSettings settings_;
  LogBinding* binding_;
  std::unique_ptr<VolatileFile> restart_file_;
  std::unique_ptr<SequencerMember> member_;
};

}  // namespace epochgraph
