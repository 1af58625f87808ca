// Checks sampled answers: replays the recorded stream into an OracleGraph, and evaluates each
// sample at its reported position and epoch time.
#pragma once

#include <string>
#include <vector>

#include "bench/driver/sample.h"
#include "bench/payments/timeline.h"

namespace epochgraph::bench {

struct CheckResult {
  std::vector<QueryTemplate> templates;
  std::vector<std::uint64_t> checked_counts;  // By template.
  std::uint64_t wrong_count = 0;
  std::uint64_t uncertain_count = 0;  // Not checked; see CarriedPayments.
  std::uint64_t unacknowledged_payment_count = 0;
  std::vector<std::string> first_mismatches;
  // Samples that expand a node, or in particular a device, with 1,000 or more edges. A merchant
  // counts with its expected initial degree.
  std::uint64_t large_node_count = 0;
  std::uint64_t large_device_count = 0;
};

// Throws ErrorException for a sample that is no checkout query.
CheckResult check_samples(const Timeline& timeline, std::vector<Sample> samples,
                          std::vector<RequestWrite> writes = {});

// One JSON object. docs/benchmark.md describes its fields.
std::string format_check_report(const CheckResult& result);

}  // namespace epochgraph::bench
