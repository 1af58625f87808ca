// The variant of the payments workload. docs/benchmark.md describes each.
#pragma once

#include <cstdint>

namespace epochgraph::bench {

struct Profile {
  bool is_production = false;
  // Production only: accounts without edges are added until this many have a `flagged_at`.
  std::uint32_t flagged_account_count = 1'400'000;
  // A month of history, pending payments, and all templates in each request. Needs `is_production`.
  bool is_checkout = false;
  // The largest merchant's share of the initial and the new payments, or 0 for the workload's own.
  double hub_payment_share = 0;

  // Relative to the repository's root.
  const char* get_schema_path() const {
    if (is_checkout) return "bench/payments/checkout_schema.json";
    return is_production ? "bench/payments/production_schema.json" : "bench/payments/schema.json";
  }
};

}  // namespace epochgraph::bench
