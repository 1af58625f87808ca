// Measures a role's memory and disk space periodically, and converts them to a ResourceHeadroom.
//
// It also keeps a ballast file, which it deletes when another program has filled the disk, so that
// the role can still restart, close epochs and trim its log.
// Threads: the event loop's; the measurements run on a worker. The references outlive the sampler.
#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>
#include <string>

#include "io/event_loop.h"
#include "io/file_system.h"
#include "model/catalog.h"
#include "resources/memory_budget.h"
#include "resources/resource_headroom.h"

namespace epochgraph {

inline constexpr Duration kResourceSampleInterval = 250ms;

// An edge between two new nodes.
inline constexpr std::uint64_t kGraphBytesPerLogByte = 8;
// An edge is in the slices of both of its nodes.
inline constexpr std::uint64_t kWalBytesPerLogByte = 2;
// Large values may all belong to one partition, and each is also in a buffer.
inline constexpr std::uint64_t kMinAmplification = 2;

struct ResourceSample {
  MemoryUsage memory;
  std::optional<DiskSpace> disk;
};

// The bytes that one byte of an ordinary batch takes. The leader charges other batches more.
struct LogAmplification {
  std::uint64_t process_memory = 1;
  std::uint64_t host_memory = 1;  // In all servers of the host, which may also share a cgroup.
  std::uint64_t disk = 1;
};

LogAmplification estimate_amplification(const Topology& topology, ServerId server);
// Over all servers of one host.
std::uint64_t count_max_host_replicas(const Topology& topology);
// The space that a checkpoint leaves to the WAL, so that epochs go on closing.
std::uint64_t get_min_free_disk_bytes(const DiskSpace& disk);
// No batch may use `checkpoint_bytes` of the disk: only new checkpoints, or a sequencer's new
// snapshot, free disk space.
ResourceHeadroom compute_headroom(const ResourceSample& sample,
                                  const LogAmplification& amplification,
                                  std::uint64_t checkpoint_bytes = 0);

class ResourceSampler {
 public:
  using SampleHandler = absl::AnyInvocable<void(const ResourceSample&)>;

  // `directory` is the role's, and holds the ballast file. `begin_sample` is called before each
  // measurement, and returns the handler of its result.
  ResourceSampler(EventLoop& loop, MemoryBudget& memory, FileSystem& file_system,
                  std::string directory, absl::AnyInvocable<SampleHandler()> begin_sample);

  void start_sampling();

 private:
  EventLoop& loop_;
  MemoryBudget& memory_;
  FileSystem& file_system_;
  const std::string directory_;
  absl::AnyInvocable<SampleHandler()> begin_sample_;
};

// Creates or deletes the ballast file in `directory`, and returns the resulting disk space. A role
// that writes at start-up calls it before that. Blocks on the disk.
std::optional<DiskSpace> maintain_ballast(FileSystem& file_system, const std::string& directory);

}  // namespace epochgraph
