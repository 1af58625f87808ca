#include "server/log_id_file.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "config/data_directory.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// Holds a std::optional<LogId>. A directory with data, but with neither the file nor its copy in
// `identity`, is from a release before cluster version 3.
constexpr FileFormat kLogIdFormat{"EGLOGIDF", 1};

Status write_log_id(FileSystem& file_system, const std::string& path,
                    const std::optional<LogId>& id) {
  return write_checked_file(file_system, path, kLogIdFormat, encode_to_string(id));
}

bool has_role_data(FileSystem& file_system, const std::string& data_directory) {
  // Each of these may be an empty mount point.
  for (const char* subdirectory :
       {"/sequencer/log", "/storage", "/storage/checkpoints", "/storage/wal"}) {
    for (const std::string& name :
         get_or_throw(file_system.list_directory(data_directory + subdirectory))) {
      if (name != "checkpoints" && name != "wal") return true;
    }
  }
  return false;
}

std::optional<LogId> read_log_id_copy(const std::string& data_directory) {
  return get_or_throw(read_directory_identity(data_directory)).log_id;
}

LogClaim load_claim(FileSystem& file_system, const std::string& data_directory, bool has_data,
                    bool keeps_data) {
  const std::string path = data_directory + "/log-id";
  const Result<std::string> bytes = read_checked_file(file_system, path, kLogIdFormat);
  // The id of a directory whose data was removed is obsolete.
  if (bytes && (has_data || !keeps_data)) {
    return {.log_id = get_or_throw(decode_from_string<std::optional<LogId>>(*bytes))};
  }
  if (!has_data) get_or_throw(store_identity_log_id(data_directory, std::nullopt));
  if (const std::optional<LogId> id = read_log_id_copy(data_directory);
      id && bytes.get_error().code != ErrorCode::kIoError) {
    spdlog::warn("taking the log's id from the file identity: {}", bytes.get_error().message);
    if (const Status status = write_log_id(file_system, path, id); !status)
      spdlog::warn("{}", status.get_error().message);
    return {.log_id = id};
  }
  if (!bytes && bytes.get_error().code == ErrorCode::kDataLoss) {
    spdlog::warn("taking the log's id from the sequencers: {}", bytes.get_error().message);
    return {};
  }
  if (!bytes && bytes.get_error().code != ErrorCode::kNotFound) get_or_throw(bytes);
  if (keeps_data && !has_data) get_or_throw(write_log_id(file_system, path, std::nullopt));
  return {.has_unidentified_data = has_data};
}

}  // namespace

std::optional<LogId> read_log_id(FileSystem& file_system, const std::string& data_directory) {
  const Result<std::string> bytes =
      read_checked_file(file_system, data_directory + "/log-id", kLogIdFormat);
  if (!bytes) return read_log_id_copy(data_directory);
  return get_or_throw(decode_from_string<std::optional<LogId>>(*bytes));
}

std::unique_ptr<LogBinding> open_log_binding(EventLoop& loop, FileSystem& file_system,
                                             const std::string& data_directory,
                                             const ServerDescriptor& server,
                                             const Topology& configured) {
  const std::string path = data_directory + "/log-id";
  const bool keeps_data = server.is_sequencer || server.is_storage;
  const auto store_id = [&file_system, path, data_directory, keeps_data](const LogId& id) {
    spdlog::info("this node belongs to the log {:016x}", id.value);
    // After a failure, the next start adopts the id again.
    Status status = keeps_data ? raise_directory_version(data_directory) : Status();
    if (status) status = write_log_id(file_system, path, id);
    if (!status) spdlog::warn("{}", status.get_error().message);
  };
  const auto store_unidentified_state = [&file_system, path, data_directory] {
    if (file_system.remove_file(path)) std::ignore = file_system.sync_directory(data_directory);
  };
  // Release 0.1.0 would skip the index changes in this release's WAL records.
  const auto exclude_first_release = [&loop, data_directory, keeps_data] {
    const Status status = keeps_data ? raise_directory_version(data_directory) : Status();
    if (!status)
      loop.post_task([&loop, status] { loop.stop_with_failure(status.get_error().message); });
  };
  const auto stop_node = [&loop, &file_system, path, data_directory,
                          keeps_data](const std::string& cause) {
    if (!keeps_data) std::ignore = file_system.remove_file(path);
    const std::string remedy =
        keeps_data ? fmt::format("to join that cluster, move {} away and start the node again",
                                 data_directory)
                   : "start the node again to join that cluster";
    loop.post_task([&loop, reason = cause + "; " + remedy] { loop.stop_with_failure(reason); });
  };
  const auto store_id_copy = [data_directory](const LogId& id) {
    if (const Status status = store_identity_log_id(data_directory, id); !status)
      spdlog::warn("{}", status.get_error().message);
  };
  const bool has_data = keeps_data && has_role_data(file_system, data_directory);
  return std::make_unique<LogBinding>(
      load_claim(file_system, data_directory, has_data, keeps_data), configured.get_sequencers(),
      LogBinding::Handlers{store_id, store_unidentified_state, exclude_first_release, stop_node,
                           store_id_copy});
}

}  // namespace epochgraph
