// An answer that is kept for checking, and the file of such answers: one JSON object per line.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/driver/workload.h"

namespace epochgraph::bench {

struct Sample {
  Query query;
  std::uint64_t position = 0;
  TimestampMs epoch_time = 0;
  std::string rows;                    // JSON without white space.
  std::uint64_t request_position = 0;  // See Reply.
};

// The events that one query has carried.
struct RequestWrite {
  std::uint64_t request_id = 0;
  TimestampMs request_time = 0;
  std::uint64_t position = 0;  // In the stream of requests' events; 0 if the outcome is unknown.
  // The position of the driver's stream was between these when the events were applied.
  std::uint64_t min_stream_position = 0;
  std::uint64_t max_stream_position = 0;
};

// All throw ErrorException.
void append_samples(const std::filesystem::path& path, std::span<const Sample> samples);
std::vector<Sample> read_samples(const std::filesystem::path& path);
void append_writes(const std::filesystem::path& path, std::span<const RequestWrite> writes);
// A missing file has none.
std::vector<RequestWrite> read_writes(const std::filesystem::path& path);

}  // namespace epochgraph::bench
