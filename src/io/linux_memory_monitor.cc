#include "io/linux_memory_monitor.h"

#include <absl/strings/str_split.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "io/posix_file_system.h"

// Only the executable links jemalloc.
#pragma weak mallctl

namespace epochgraph {
namespace {

struct CgroupFiles {
  const char* limit;
  const char* usage;
  const char* active_file_key;
  const char* inactive_file_key;
};

constexpr CgroupFiles kVersion1Files{"/memory.limit_in_bytes", "/memory.usage_in_bytes",
                                     "total_active_file", "total_inactive_file"};
constexpr CgroupFiles kVersion2Files{"/memory.max", "/memory.current", "active_file",
                                     "inactive_file"};

std::vector<std::string> split_text(const std::string& text, char separator) {
  return absl::StrSplit(text, separator);
}

bool has_memory_controller(const std::string& controllers) {
  return std::ranges::count(split_text(controllers, ','), "memory") > 0;
}

// The number after `key` in the first line that starts with `key`. It is absent for "unlimited"
// and "max".
std::optional<std::uint64_t> find_number(std::string_view text, std::string_view key = "") {
  while (!text.starts_with(key)) {
    const std::size_t line_end = text.find('\n');
    if (line_end == std::string_view::npos) return std::nullopt;
    text.remove_prefix(line_end + 1);
  }
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t", key.size())));
  std::uint64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

std::uint64_t find_kibibytes(std::string_view text, std::string_view key) {
  return find_number(text, key).value_or(0) * 1024;
}

MemoryLimit make_limit(ResourceKind kind, std::uint64_t limit_bytes, std::uint64_t charged_bytes,
                       std::uint64_t reusable_bytes) {
  const std::uint64_t used_bytes = charged_bytes - std::min(charged_bytes, reusable_bytes);
  return {kind, limit_bytes, limit_bytes - std::min(limit_bytes, used_bytes)};
}

// Of all arenas; 4096 is MALLCTL_ARENAS_ALL.
std::uint64_t read_dirty_heap_bytes() {
  std::uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  const auto read_size = [](const char* name) {
    std::size_t value = 0;
    std::size_t size = sizeof(value);
    mallctl(name, &value, &size, nullptr, 0);
    return value;
  };
  return read_size("stats.arenas.4096.pdirty") * read_size("arenas.page");
}

// Returns false if that would add too little to the available memory.
bool try_purge_heap(const MemoryUsage& usage) {
  constexpr std::uint64_t kMinPurgedDivisor = 16;
  std::optional<std::uint64_t> available_bytes;
  for (const MemoryLimit& limit : usage.limits) {
    if (limit.available_bytes < limit.limit_bytes / 3 * 2)
      available_bytes = std::min(available_bytes.value_or(UINT64_MAX), limit.available_bytes);
  }
  return mallctl != nullptr && available_bytes &&
         read_dirty_heap_bytes() > *available_bytes / kMinPurgedDivisor &&
         mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0) == 0;
}

}  // namespace

LinuxMemoryMonitor::LinuxMemoryMonitor(std::string root_directory)
    : root_directory_(std::move(root_directory)) {
  for (const std::string& line :
       split_text(read_text(root_directory_ + "/proc/self/mountinfo"), '\n')) {
    // ID PARENT DEVICE ROOT MOUNT_POINT OPTIONS [TAG...] - TYPE SOURCE SUPER_OPTIONS
    const std::vector<std::string> fields = split_text(line, ' ');
    if (fields.size() < 10) continue;
    const std::string& type = fields[fields.size() - 3];
    if (type == "cgroup2" || (type == "cgroup" && has_memory_controller(fields.back()))) {
      cgroup_mounts_.push_back(
          {type == "cgroup2", fields[3] == "/" ? "" : fields[3], root_directory_ + fields[4]});
    }
  }
}

std::string LinuxMemoryMonitor::read_text(const std::string& path) const {
  const Result<std::string> text = read_whole_file(path);
  const std::lock_guard lock(mutex_);
  if (text) return last_texts_[path] = *text;
  if (text.get_error().code != ErrorCode::kNotFound) return last_texts_[path];
  last_texts_.erase(path);
  return "";
}

MemoryUsage LinuxMemoryMonitor::read_usage() const {
  const MemoryUsage usage = read_limits();
  return try_purge_heap(usage) ? read_limits() : usage;
}

MemoryUsage LinuxMemoryMonitor::read_limits() const {
  const std::string status = read_text(root_directory_ + "/proc/self/status");
  MemoryUsage usage{.resident_bytes = find_kibibytes(status, "VmRSS:")};
  const std::uint64_t swapped_bytes = find_kibibytes(status, "VmSwap:");

  const std::string host = read_text(root_directory_ + "/proc/meminfo");
  const std::uint64_t host_bytes = find_kibibytes(host, "MemTotal:");
  if (find_number(host, "MemAvailable:")) {
    const std::uint64_t available_bytes = find_kibibytes(host, "MemAvailable:");
    usage.limits.push_back({ResourceKind::kHostMemory, host_bytes,
                            available_bytes - std::min(available_bytes, swapped_bytes)});
  }
  for (const CgroupMount& mount : cgroup_mounts_) {
    append_cgroup_limits(mount, host_bytes, swapped_bytes, usage.limits);
  }

  const std::string process_limits = read_text(root_directory_ + "/proc/self/limits");
  const auto append_process_limit = [&](ResourceKind kind, const char* limit_key,
                                        const char* usage_key) {
    if (const std::optional<std::uint64_t> limit = find_number(process_limits, limit_key)) {
      usage.limits.push_back(make_limit(kind, *limit, find_kibibytes(status, usage_key), 0));
    }
  };
  append_process_limit(ResourceKind::kAddressSpace, "Max address space", "VmSize:");
  append_process_limit(ResourceKind::kDataSegment, "Max data size", "VmData:");
  return usage;
}

void LinuxMemoryMonitor::append_cgroup_limits(const CgroupMount& mount, std::uint64_t host_bytes,
                                              std::uint64_t swapped_bytes,
                                              std::vector<MemoryLimit>& limits) const {
  std::string directory = mount.directory;
  for (const std::string& line :
       split_text(read_text(root_directory_ + "/proc/self/cgroup"), '\n')) {
    // ID:CONTROLLERS:PATH
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && fields[2] != "/" && fields[2].starts_with(mount.root + "/") &&
        (mount.is_version_2 ? fields[1].empty() : has_memory_controller(fields[1]))) {
      directory += fields[2].substr(mount.root.size());
    }
  }
  const CgroupFiles& files = mount.is_version_2 ? kVersion2Files : kVersion1Files;
  for (; directory.size() >= mount.directory.size(); directory.resize(directory.rfind('/'))) {
    // Above memory.high, the kernel stalls a process that has nothing to reclaim.
    const std::uint64_t limit_bytes =
        std::min(find_number(read_text(directory + files.limit)).value_or(UINT64_MAX),
                 find_number(read_text(directory + "/memory.high")).value_or(UINT64_MAX));
    if (limit_bytes > host_bytes) continue;
    const std::string statistics = read_text(directory + "/memory.stat");
    limits.push_back(
        make_limit(ResourceKind::kCgroupMemory, limit_bytes,
                   find_number(read_text(directory + files.usage)).value_or(0) + swapped_bytes,
                   find_number(statistics, files.active_file_key).value_or(0) +
                       find_number(statistics, files.inactive_file_key).value_or(0)));
  }
}

}  // namespace epochgraph
