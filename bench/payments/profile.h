// The variant of the payments workload. docs/benchmark.md describes both.
#pragma once

#include <cstdint>

namespace epochgraph::bench {

struct Profile {
  bool is_production = false;
  // Production only: accounts without edges are added until this many have a `flagged_at`.
  std::uint32_t flagged_account_count = 1'400'000;

  // Relative to the repository's root.
  const char* get_schema_path() const {
    return is_production ? "bench/payments/production_schema.json" : "bench/payments/schema.json";
  }
};

}  // namespace epochgraph::bench
