// How a bulk build asks its caller for memory.
// Threads: the functions are called concurrently.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>

#include "base/result.h"

namespace epochgraph {

struct BuildMemory {
  // Its destruction ends the promise.
  using Reservation = std::shared_ptr<void>;

  // A smaller allocation needs no reservation.
  static constexpr std::uint64_t kMinReservedBytes = std::uint64_t{256} << 10;

  // Throws the error of `try_reserve_bytes`, which ends the build.
  Reservation reserve_bytes(std::uint64_t byte_count) const {
    return byte_count < kMinReservedBytes ? nullptr : get_or_throw(try_reserve_bytes(byte_count));
  }

  std::function<Result<Reservation>(std::uint64_t)> try_reserve_bytes = [](std::uint64_t) {
    return Reservation();
  };
  // A bucket whose decoded rows take more is built in several passes.
  std::function<std::uint64_t()> get_max_pass_bytes = [] {
    return std::numeric_limits<std::uint64_t>::max();
  };
};

}  // namespace epochgraph
