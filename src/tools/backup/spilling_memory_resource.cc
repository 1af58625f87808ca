#include "tools/backup/spilling_memory_resource.h"

#include <sys/mman.h>

#include <cstdlib>
#include <limits>

#include "io/file_descriptor.h"
#include "io/linux_memory_monitor.h"

namespace epochgraph {
namespace {

std::size_t compute_heap_budget(std::size_t reserved_bytes) {
  std::uint64_t available_bytes = std::numeric_limits<std::size_t>::max();
  const MemoryUsage usage = LinuxMemoryMonitor().read_usage();
  for (const MemoryLimit& limit : usage.limits) {
    available_bytes = std::min(available_bytes, limit.available_bytes);
  }
  // A small input needs neither the reserve nor a file.
  return (available_bytes - std::min(reserved_bytes, available_bytes / 4 * 3)) / 2;
}

// Unlike /tmp, /var/tmp is rarely held in memory.
std::string get_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

Result<void*> map_temporary_file(const std::string& directory, std::size_t byte_count) {
  std::string path = directory + "/epochgraph-XXXXXX";
  const FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error("create a file in", directory);
  unlink(path.c_str());
  // A write to a sparse mapping raises SIGBUS on a full disk.
  if (const int error = posix_fallocate(file.get_number(), 0, static_cast<off_t>(byte_count))) {
    return make_system_error(fmt::format("allocate {} bytes in", byte_count), directory, error);
  }
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
  if (address == MAP_FAILED) return make_system_error("map a file in", directory);
  return address;
}

}  // namespace

SpillingMemoryResource::SpillingMemoryResource(std::size_t reserved_bytes)
    : SpillingMemoryResource(compute_heap_budget(reserved_bytes), get_temporary_directory()) {}

SpillingMemoryResource::SpillingMemoryResource(std::size_t max_heap_bytes, std::string directory)
    : max_heap_bytes_(max_heap_bytes), directory_(std::move(directory)) {}

void* SpillingMemoryResource::do_allocate(std::size_t byte_count, std::size_t alignment) {
  if (heap_bytes_ + byte_count > max_heap_bytes_) {
    const Result<void*> address = map_temporary_file(directory_, byte_count);
    if (address) return *mappings_.insert(*address).first;
    fmt::print(stderr, "warning: {}; using memory instead\n", address.get_error().message);
  }
  void* address = std::pmr::new_delete_resource()->allocate(byte_count, alignment);
  heap_bytes_ += byte_count;
  return address;
}

void SpillingMemoryResource::do_deallocate(void* address, std::size_t byte_count,
                                           std::size_t alignment) {
  if (mappings_.erase(address) == 1) {
    munmap(address, byte_count);
    return;
  }
  heap_bytes_ -= byte_count;
  std::pmr::new_delete_resource()->deallocate(address, byte_count, alignment);
}

}  // namespace epochgraph
