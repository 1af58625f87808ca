#include "config/data_directory.h"

#include <fcntl.h>

#include <filesystem>
#include <sstream>
#include <thread>

#include "base/text.h"
#include "io/posix_file_system.h"
#include "sequencer/sequencer.h"

namespace epochgraph {
namespace {

// Releases 0.1.0 and 0.2.0 read only the first version. A directory keeps it for as long as a
// rollback to 0.2.0 is possible. Version 2 was never written.
constexpr int kFirstDirectoryVersion = 1;
constexpr int kDirectoryVersion = 3;
constexpr std::string_view kIdentityMagic = "epochgraph-data-directory";
constexpr std::string_view kLogIdKeyword = "log-id";
// A killed process keeps its lock until the kernel has freed its memory.
constexpr Duration kLockTimeout = 5s;

std::string get_lock_path(const std::string& directory) { return directory + "/lock"; }

// `remedy` ends the error message for a corrupt `text`.
Result<DirectoryIdentity> parse_identity(const std::string& text, const std::string& directory,
                                         std::string_view remedy) {
  std::istringstream fields(text);
  std::string magic;
  int version = 0;
  if (fields >> magic >> version && magic == kIdentityMagic && version != kFirstDirectoryVersion &&
      version != kDirectoryVersion) {
    return make_error(ErrorCode::kDataLoss,
                      "{} has format version {}, and this release reads versions {} and {}",
                      directory, version, kFirstDirectoryVersion, kDirectoryVersion);
  }
  std::string fingerprint;
  std::string name;
  ServerId id;
  if (!(fields >> fingerprint >> name >> id.value) || magic != kIdentityMagic) {
    return make_error(ErrorCode::kDataLoss, "{}/identity is corrupt{}", directory, remedy);
  }
  DirectoryIdentity identity{fingerprint, name, id};
  std::string keyword;
  LogId log_id;
  if (fields >> keyword >> std::hex >> log_id.value >> log_id.is_from_first_entry &&
      keyword == kLogIdKeyword) {
    identity.log_id = log_id;
  }
  return identity;
}

std::string format_identity(int version, const DirectoryIdentity& identity) {
  std::string text = fmt::format("{} {}\n{}\n{} {}\n", kIdentityMagic, version,
                                 identity.fingerprint, identity.node_name, identity.id);
  if (const std::optional<LogId>& log_id = identity.log_id) {
    text +=
        fmt::format("{} {:016x} {:d}\n", kLogIdKeyword, log_id->value, log_id->is_from_first_entry);
  }
  return text;
}

Status check_identity(const std::string& directory, const ClusterConfig& config,
                      const NodeConfig& node) {
  const std::string path = directory + "/identity";
  const std::string expected_fingerprint = config.compute_fingerprint();
  const Result<std::string> text = read_whole_file(path);
  if (!text && text.get_error().code == ErrorCode::kNotFound) {
    return replace_whole_file(
        path, format_identity(kFirstDirectoryVersion,
                              {expected_fingerprint, node.server.name, node.server.id}));
  }
  RETURN_IF_ERROR(text);
  const Result<DirectoryIdentity> identity = parse_identity(
      *text, directory,
      fmt::format("; remove it if the directory is known to belong to node {}", node.server.name));
  RETURN_IF_ERROR(identity);
  const auto& [fingerprint, name, id, log_id] = *identity;
  if (!fingerprint.starts_with(config.cluster_id + "/") || name != node.server.name ||
      id != node.server.id) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "{} belongs to node {} (number {}) of cluster {}, not to node {} (number {}) of cluster {}",
        directory, quote_text(name), id, quote_text(fingerprint.substr(0, fingerprint.find('/'))),
        quote_text(node.server.name), node.server.id, quote_text(config.cluster_id));
  }
  if (fingerprint != expected_fingerprint) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "{} was created with another id_hash_key, placement or set of initial nodes; these "
        "never change, and a node that is added later needs `initial = false`",
        directory);
  }
  return {};
}

}  // namespace

Result<DirectoryIdentity> read_directory_identity(const std::string& directory) {
  const Result<std::string> text = read_whole_file(directory + "/identity");
  RETURN_IF_ERROR(text);
  return parse_identity(*text, directory, "");
}

Status raise_directory_version(const std::string& directory) {
  const std::string path = directory + "/identity";
  const Result<std::string> text = read_whole_file(path);
  RETURN_IF_ERROR(text);
  const std::string old_line = fmt::format("{} {}\n", kIdentityMagic, kFirstDirectoryVersion);
  if (!text->starts_with(old_line)) return {};
  return replace_whole_file(path, fmt::format("{} {}\n{}", kIdentityMagic, kDirectoryVersion,
                                              text->substr(old_line.size())));
}

Status store_identity_log_id(const std::string& directory, const std::optional<LogId>& log_id) {
  Result<DirectoryIdentity> identity = read_directory_identity(directory);
  RETURN_IF_ERROR(identity);
  if (std::exchange(identity->log_id, log_id) == log_id) return {};
  return replace_whole_file(directory + "/identity", format_identity(kDirectoryVersion, *identity));
}

Result<FileDescriptor> lock_data_directory(const std::string& directory) {
  const std::string path = get_lock_path(directory);
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  if (!file.is_open()) return make_system_error("open", path);
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  struct flock lock{.l_type = F_WRLCK};
  while (fcntl(file.get_number(), F_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES) return make_system_error("lock", path);
    if (std::chrono::steady_clock::now() > deadline) {
      const std::optional<pid_t> owner = find_data_directory_owner(directory);
      return make_error(
          ErrorCode::kUnavailable, "the data directory {} is in use by {}", directory,
          owner ? fmt::format("process {}", *owner) : "a process of another container or machine");
    }
    std::this_thread::sleep_for(10ms);
  }
  return file;
}

Result<FileDescriptor> open_data_directory(const std::string& directory,
                                           const ClusterConfig& config, const NodeConfig& node) {
  RETURN_IF_ERROR(PosixFileSystem().create_directories(directory));
  Result<FileDescriptor> lock = lock_data_directory(directory);
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(check_identity(directory, config, node));
  return lock;
}

std::string make_restart_record_key(const std::string& directory, std::string_view fingerprint,
                                    ServerId id) {
  // It starts with the record's format version.
  return fmt::format("1 {} {} {}", fingerprint, id,
                     std::filesystem::absolute(directory).lexically_normal().string());
}

std::optional<pid_t> find_data_directory_owner(const std::string& directory) {
  const FileDescriptor file(open(get_lock_path(directory).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK};
  if (!file.is_open() || fcntl(file.get_number(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

Status format_data_directory(const std::string& directory, const ClusterConfig& config,
                             const NodeConfig& node) {
  if (!node.is_initial) {
    return make_error(ErrorCode::kInvalidRequest,
                      "node {} joins a running cluster, so it starts with an empty directory",
                      node.server.name);
  }
  RETURN_IF_ERROR(validate_new_config(config));
  const Result<FileDescriptor> lock = open_data_directory(directory, config, node);
  RETURN_IF_ERROR(lock);
  PosixFileSystem file_system;
  return node.server.is_sequencer ? format_sequencer_directory(file_system, directory) : Status();
}

}  // namespace epochgraph
