// A node's data directory: its exclusive lock and its record of whose data it holds.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "io/file_descriptor.h"
#include "transport/log_binding.h"

namespace epochgraph {

// Fails if another process keeps the lock for 5 s. The lock lasts until the descriptor is closed.
Result<FileDescriptor> lock_data_directory(const std::string& directory);

// Creates `directory` if needed, locks it, and refuses it if it belongs to another node or cluster
// or has a newer format. The lock lasts until the descriptor is closed.
Result<FileDescriptor> open_data_directory(const std::string& directory,
                                           const ClusterConfig& config, const NodeConfig& node);

struct DirectoryIdentity {
  std::string fingerprint;  // See ClusterConfig::compute_fingerprint.
  std::string node_name;
  ServerId id;
  std::optional<LogId> log_id;  // A copy of the file `log-id`, from cluster version 4 on.
};

// Fails with kNotFound if no node has opened `directory`, and refuses a newer format.
Result<DirectoryIdentity> read_directory_identity(const std::string& directory);

// Makes releases before cluster version 3 refuse `directory`, which this process has open.
Status raise_directory_version(const std::string& directory);

// Sets or removes DirectoryIdentity::log_id of `directory`, which this process has open.
Status store_identity_log_id(const std::string& directory, const std::optional<LogId>& log_id);

// Selects the VolatileFile with the restart record of the sequencer `id` in `directory`.
std::string make_restart_record_key(const std::string& directory, std::string_view fingerprint,
                                    ServerId id);

// The process that has `directory` open, if it is in this PID namespace. Must not be called by that
// process, which would lose the lock.
std::optional<pid_t> find_data_directory_owner(const std::string& directory);

// Part of cluster creation: prepares the directory of an initial node before its first start.
Status format_data_directory(const std::string& directory, const ClusterConfig& config,
                             const NodeConfig& node);

}  // namespace epochgraph
