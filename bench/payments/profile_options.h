// The command-line options that select a Profile.
#pragma once

#include <CLI/CLI.hpp>

#include "bench/payments/profile.h"

namespace epochgraph::bench {

// `profile` outlives `command`.
inline void add_profile_options(CLI::App& command, Profile& profile) {
  command
      .add_option_function<std::string>(
          "--profile",
          [&profile](const std::string& name) {
            profile.is_production = name != "standard";
            profile.is_checkout = name == "checkout";
          },
          "Of the payments workload")
      ->check(CLI::IsMember({"standard", "production", "checkout"}));
  command
      .add_option("--flagged-accounts", profile.flagged_account_count, "Of the production profile")
      ->check(CLI::Range(0, 1'000'000'000));
  command
      .add_option("--hub-payment-share", profile.hub_payment_share,
                  "Replaces the largest merchant's share of all payments")
      ->check(CLI::Range(0.0, 0.99));
}

}  // namespace epochgraph::bench
