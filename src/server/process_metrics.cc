#include "server/process_metrics.h"

#include <algorithm>
#include <ctime>

#include "base/metric_writer.h"
#include "io/posix_file_system.h"
#include "resources/resource_sampler.h"

namespace epochgraph {

void collect_process_metrics(const std::string& data_directory, MemoryBudget& budget,
                             MetricSamples& samples) {
  const auto add_gauge = [&](const char* name, const char* help, std::uint64_t value) {
    samples.push_back({name, help, MetricType::kGauge, static_cast<double>(value)});
  };
  samples.push_back({"process_cpu_seconds_total", "User and system CPU time of the process.",
                     MetricType::kCounter, static_cast<double>(std::clock()) / CLOCKS_PER_SEC});

  const MemoryUsage memory = budget.measure_usage();
  add_gauge("process_resident_memory_bytes", "Resident memory of the process.",
            memory.resident_bytes);
  const auto host = std::ranges::find(memory.limits, ResourceKind::kHostMemory, &MemoryLimit::kind);
  if (host != memory.limits.end()) {
    add_gauge("machine_memory_bytes", "Physical memory of the node's machine.", host->limit_bytes);
  }
  if (!memory.limits.empty()) {
    const Headroom tightest = compute_memory_headroom(memory, {});
    add_gauge("memory_limit_bytes",
              "The tightest of the host's, the cgroup's and the process's memory limits.",
              tightest.limit_bytes);
    add_gauge("memory_available_bytes", "What all processes under that limit have left.",
              tightest.available_bytes);
    add_gauge("memory_reserve_bytes", "Available memory at which ingestion is throttled.",
              tightest.reserve_bytes);
  }
  for (const ConsumerUsage& usage : budget.list_consumers()) {
    MetricWriter(samples).add_gauge("memory_consumer_bytes",
                                    "Memory that a consumer holds or was promised.",
                                    usage.byte_count, {{"consumer", std::string(usage.name)}});
  }
  if (const std::optional<DiskSpace> disk = PosixFileSystem().read_disk_space(data_directory)) {
    add_gauge("disk_available_bytes", "Free space on the data directory's file system.",
              disk->available_bytes);
    add_gauge("disk_size_bytes", "Size of the data directory's file system.", disk->size_bytes);
  }
}

MetricSamples combine_loop_metrics(MetricSamples samples) {
  MetricSamples combined_samples;
  std::map<std::pair<std::string, decltype(MetricSample::labels)>, std::size_t> indexes;
  for (MetricSample& sample : samples) {
    const auto [entry, is_new] =
        indexes.try_emplace({sample.name, sample.labels}, combined_samples.size());
    if (is_new) {
      combined_samples.push_back(std::move(sample));
      continue;
    }
    // Each loop has its own estimate of these.
    const bool is_estimate =
        sample.type == MetricType::kGauge &&
        (sample.name.ends_with("_seconds") || sample.name == "query_avoided_replicas");
    double& value = combined_samples[entry->second].value;
    value = is_estimate ? std::max(value, sample.value) : value + sample.value;
  }
  return combined_samples;
}

}  // namespace epochgraph
