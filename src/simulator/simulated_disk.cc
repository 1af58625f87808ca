#include "simulator/simulated_disk.h"

#include <algorithm>
#include <set>

namespace epochgraph {
namespace {

constexpr std::size_t kBlockBytes = 4096;

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

Error make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "{}: no such file or directory", path);
}

}  // namespace

struct SimulatedDisk::Inode {
  std::string contents;
  std::size_t synced_size = 0;
  // The synced contents of each block that has changed since, by offset, padded with zeros.
  std::map<std::size_t, std::string> synced_blocks;
  // As in Linux, a failed sync marks its blocks clean. No later sync writes them until they change.
  std::set<std::size_t> abandoned_offsets;

  void mark_dirty(std::size_t begin, std::size_t end) {
    for (std::size_t offset = begin - begin % kBlockBytes; offset < end; offset += kBlockBytes) {
      abandoned_offsets.erase(offset);
      const auto [block, is_new] = synced_blocks.try_emplace(offset);
      if (!is_new) continue;
      if (offset < contents.size()) block->second = contents.substr(offset, kBlockBytes);
      block->second.resize(kBlockBytes);
    }
  }

  void resize_to(std::size_t size) {
    if (size < contents.size()) mark_dirty(size, contents.size());
    contents.resize(size);
  }

  void mark_synced() {
    synced_size = contents.size();
    std::erase_if(synced_blocks,
                  [&](const auto& block) { return !abandoned_offsets.contains(block.first); });
  }

  void abandon_dirty_blocks() {
    for (const auto& [offset, block] : synced_blocks) abandoned_offsets.insert(offset);
  }

  void lose_unsynced_writes(Random& random) {
    const std::size_t unsynced_size = contents.size();
    if (unsynced_size != synced_size && random.draw_bool()) contents.resize(synced_size);
    for (const auto& [offset, block] : synced_blocks) {
      const bool is_truncation_undone =
          offset + kBlockBytes > unsynced_size && contents.size() > unsynced_size;
      if (offset >= contents.size() || (!is_truncation_undone && random.draw_bool())) continue;
      const std::size_t size = std::min(kBlockBytes, contents.size() - offset);
      contents.replace(offset, size, block, 0, size);
    }
    abandoned_offsets.clear();
    mark_synced();
  }
};

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::string path, std::shared_ptr<Inode> inode)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)) {}

  Result<std::string> read_at(std::uint64_t offset, std::size_t size) override {
    return inode_->contents.substr(std::min(offset, inode_->contents.size()), size);
  }

  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    RETURN_IF_ERROR(disk_.begin_modification(path_));
    RETURN_IF_ERROR(check_space(offset + bytes.size()));
    inode_->mark_dirty(offset, offset + bytes.size());
    inode_->resize_to(std::max(inode_->contents.size(), offset + bytes.size()));
    inode_->contents.replace(offset, bytes.size(), bytes);
    return {};
  }

  Status sync_data() override {
    const Status status = disk_.begin_modification(path_);
    status ? inode_->mark_synced() : inode_->abandon_dirty_blocks();
    return status;
  }

  Status truncate_to(std::uint64_t size) override {
    RETURN_IF_ERROR(disk_.begin_modification(path_));
    inode_->resize_to(size);
    return {};
  }

  Status allocate_to(std::uint64_t size) override {
    RETURN_IF_ERROR(check_space(size));
    return truncate_to(std::max(size, inode_->contents.size()));
  }

  Result<std::uint64_t> get_size() override { return inode_->contents.size(); }
  void drop_cached_pages(std::uint64_t /*end_offset*/) override {}

 private:
  Status check_space(std::uint64_t file_size) {
    const std::optional<DiskSpace> space = disk_.read_disk_space(path_);
    if (!space || file_size <= inode_->contents.size() + space->available_bytes) return {};
    return Error{ErrorCode::kIoError,
                 path_ + ": no space left on device",
                 {{std::string(kDiskFullField), 1}}};
  }

  SimulatedDisk& disk_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
};

Result<std::unique_ptr<File>> SimulatedDisk::open_file(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::kCreate) {
    RETURN_IF_ERROR(begin_modification(path));
    if (!directories_.contains(get_parent_path(path))) return make_not_found_error(path);
    if (!names_.contains(path)) record_name_change({{}, path, std::make_shared<Inode>()});
    names_[path]->resize_to(0);
  }
  const auto name = names_.find(path);
  if (name == names_.end()) return make_not_found_error(path);
  return std::unique_ptr<File>(std::make_unique<OpenFile>(*this, path, name->second));
}

Status SimulatedDisk::create_directories(const std::string& path) {
  RETURN_IF_ERROR(begin_modification(path));
  for (std::string directory = path; directories_.insert(directory).second;) {
    directory = get_parent_path(directory);
  }
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  std::vector<std::string> entries;
  const auto add_if_child = [&](const std::string& entry) {
    if (entry != path && get_parent_path(entry) == path) {
      entries.push_back(entry.substr(path.size() + 1));
    }
  };
  for (const std::string& directory : directories_) add_if_child(directory);
  for (const auto& name : names_) add_if_child(name.first);
  std::ranges::sort(entries);
  return entries;
}

Status SimulatedDisk::rename_file(const std::string& old_path, const std::string& new_path) {
  RETURN_IF_ERROR(begin_modification(old_path));
  if (!names_.contains(old_path)) return make_not_found_error(old_path);
  record_name_change({old_path, new_path, names_[old_path]});
  return {};
}

Status SimulatedDisk::remove_file(const std::string& path) {
  RETURN_IF_ERROR(begin_modification(path));
  if (names_.contains(path)) record_name_change({path, {}, nullptr});
  return {};
}

Status SimulatedDisk::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(begin_modification(path));
  for (const NameChange& change : unsynced_changes_[path]) apply_name_change(change, synced_names_);
  unsynced_changes_.erase(path);
  return {};
}

std::optional<DiskSpace> SimulatedDisk::read_disk_space(const std::string& /*path*/) {
  if (!capacity_bytes_) return std::nullopt;
  std::uint64_t used_bytes = count_used_bytes();
  for (const SimulatedDisk* member : members_) {
    if (member != this) used_bytes += member->count_used_bytes();
  }
  return DiskSpace{*capacity_bytes_, *capacity_bytes_ - std::min(*capacity_bytes_, used_bytes),
                   file_system_id_};
}

std::uint64_t SimulatedDisk::count_used_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [path, inode] : names_) byte_count += inode->contents.size();
  return byte_count;
}

void SimulatedDisk::lose_unsynced_writes(Random& random) {
  for (auto& [directory, changes] : unsynced_changes_) {
    changes.resize(random.draw_index(changes.size() + 1));
    for (const NameChange& change : changes) apply_name_change(change, synced_names_);
  }
  unsynced_changes_.clear();
  names_ = synced_names_;
  for (const auto& name : names_) name.second->lose_unsynced_writes(random);
}

SimulatedDisk::Image SimulatedDisk::take_image() const {
  Image image{directories_, {}};
  for (const auto& [path, inode] : names_) image.files[path] = inode->contents;
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  directories_ = image.directories;
  names_.clear();
  for (const auto& [path, contents] : image.files) {
    names_[path] = std::make_shared<Inode>(Inode{contents, contents.size(), {}});
  }
  synced_names_ = names_;
  unsynced_changes_.clear();
}

void SimulatedDisk::fail_after(std::size_t success_count, std::function<void()> on_first_failure) {
  remaining_success_count_ = success_count;
  on_first_failure_ = std::move(on_first_failure);
}

void SimulatedDisk::clear_failure() {
  remaining_success_count_.reset();
  on_first_failure_ = {};
}

void SimulatedDisk::apply_name_change(const NameChange& change, Namespace& names) {
  names.erase(change.removed_path);
  if (change.inode) names[change.added_path] = change.inode;
}

Status SimulatedDisk::begin_modification(const std::string& path) {
  if (!remaining_success_count_) return {};
  if (*remaining_success_count_ > 0) {
    --*remaining_success_count_;
    return {};
  }
  if (on_first_failure_) std::exchange(on_first_failure_, {})();
  return make_error(ErrorCode::kIoError, "{}: injected disk failure", path);
}

void SimulatedDisk::record_name_change(NameChange change) {
  apply_name_change(change, names_);
  const std::string directory =
      get_parent_path(change.inode ? change.added_path : change.removed_path);
  unsynced_changes_[directory].push_back(std::move(change));
}

}  // namespace epochgraph
