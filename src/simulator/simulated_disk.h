// An in-memory FileSystem that loses unsynced writes, fails and corrupts on request.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/file_system.h"
#include "simulator/random.h"

namespace epochgraph {

class SimulatedDisk final : public FileSystem {
 public:
  struct Image {
    std::set<std::string> directories;
    std::map<std::string, std::string> files;
  };

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_file(const std::string& old_path, const std::string& new_path) override;
  Status remove_file(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  std::optional<DiskSpace> read_disk_space(const std::string& path) override;

  // Keeps a random subset of the unsynced blocks, and a random prefix of each directory's
  // unsynced creations, renames and removals. No file may be open.
  void lose_unsynced_writes(Random& random);

  // The current contents, synced or not.
  Image take_image() const;
  // Replaces all contents. No file may be open. An empty image is an empty disk.
  void restore_image(const Image& image);

  // After `success_count` more modifications or syncs, calls `on_first_failure` and fails all
  // later ones until clear_failure.
  void fail_after(std::size_t success_count, std::function<void()> on_first_failure = {});
  void clear_failure();

  // A write that would take the files past `capacity_bytes` fails. There is no limit by default.
  void set_capacity(std::optional<std::uint64_t> capacity_bytes) {
    capacity_bytes_ = capacity_bytes;
  }
  std::uint64_t count_used_bytes() const;
  // The files of the other `members` then count against the capacity too.
  void set_file_system_id(std::uint64_t id, std::vector<const SimulatedDisk*> members = {}) {
    file_system_id_ = id;
    members_ = std::move(members);
  }

 private:
  struct Inode;
  class OpenFile;
  struct NameChange {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Inode> inode;
  };
  using Namespace = std::map<std::string, std::shared_ptr<Inode>>;

  static void apply_name_change(const NameChange& change, Namespace& names);
  Status begin_modification(const std::string& path);
  void record_name_change(NameChange change);

  std::set<std::string> directories_;
  Namespace names_;
  Namespace synced_names_;
  std::map<std::string, std::vector<NameChange>> unsynced_changes_;  // By directory.
  std::optional<std::size_t> remaining_success_count_;
  std::function<void()> on_first_failure_;
  std::optional<std::uint64_t> capacity_bytes_;
  std::uint64_t file_system_id_ = 0;
  std::vector<const SimulatedDisk*> members_;
};

}  // namespace epochgraph
