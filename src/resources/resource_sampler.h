// Measures a role's memory and disk space periodically, and maintains its ballast file.
// Threads: the event loop's; the measurements run on a worker. The references outlive the sampler.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "io/event_loop.h"
#include "model/catalog.h"
#include "resources/disk_budget.h"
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

// The bytes that one byte of an ordinary batch takes. The leader charges other batches more.
struct LogAmplification {
  std::uint64_t process_memory = 1;
  std::uint64_t host_memory = 1;  // In all servers of the host, which may also share a cgroup.
  std::uint64_t disk = 1;
};

// The servers for which `is_excluded` holds do not count as part of the host.
LogAmplification estimate_amplification(
    const Topology& topology, ServerId server,
    absl::FunctionRef<bool(ServerId)> is_excluded = [](ServerId) { return false; });
// Over all servers of one host.
std::uint64_t count_max_host_replicas(const Topology& topology);
// Of the tightest limit.
Headroom compute_memory_headroom(const MemoryUsage& usage, const LogAmplification& amplification);

class ResourceSampler {
 public:
  using SampleHandler = absl::AnyInvocable<void(const MemoryUsage&)>;

  // `begin_sample` is called before each measurement, and returns the handler of its result.
  ResourceSampler(EventLoop& loop, MemoryBudget& memory, DiskAccount& disk,
                  absl::AnyInvocable<SampleHandler()> begin_sample);

  void start_sampling();

 private:
  EventLoop& loop_;
  MemoryBudget& memory_;
  DiskAccount& disk_;
  absl::AnyInvocable<SampleHandler()> begin_sample_;
};

}  // namespace epochgraph
