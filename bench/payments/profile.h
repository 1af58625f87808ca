// The variant of the payments workload. docs/benchmark.md describes both.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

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

// Throws ErrorException for an unknown name.
inline Profile parse_profile(std::string_view name) {
  if (name != "standard" && name != "production") {
    throw_error(ErrorCode::kInvalidRequest, "profile '{}' is neither standard nor production",
                name);
  }
  return {.is_production = name == "production"};
}

}  // namespace epochgraph::bench
