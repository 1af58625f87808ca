// What lets a member prove after a restart that its disk is not old. The driver keeps the record
// where no copy of the disk includes it, and updates it before each message. A start whose disk
// has all that the record names has forgotten nothing, so it continues as if it had been paused.
#pragma once

#include <cstdint>
#include <vector>

#include "base/trailing_field.h"
#include "raft/log.h"

namespace epochgraph::raft {

// A nonce consists of a lineage, a count of the restarts that continued it, and random bits.
inline constexpr int kLineageBitCount = 40;
inline constexpr int kRestartCountBitCount = 12;
inline constexpr std::uint64_t kMaxRestartCount = (std::uint64_t{1} << kRestartCountBitCount) - 1;

constexpr std::uint64_t get_lineage(std::uint64_t nonce) {
  return nonce & ((std::uint64_t{1} << kLineageBitCount) - 1);
}
constexpr std::uint64_t get_restart_count(std::uint64_t nonce) {
  return (nonce >> kLineageBitCount) & kMaxRestartCount;
}
constexpr std::uint64_t begin_lineage(std::uint64_t random_bits) {
  return random_bits & ~(kMaxRestartCount << kLineageBitCount);
}
// Requires a restart count below the maximum.
constexpr std::uint64_t continue_lineage(std::uint64_t nonce, std::uint64_t random_bits) {
  return get_lineage(nonce) | ((get_restart_count(nonce) + 1) << kLineageBitCount) |
         (random_bits << (kLineageBitCount + kRestartCountBitCount));
}

// The record has to fit into a VolatileFile.
inline constexpr std::size_t kMaxPredecessorCount = 16;

// The earlier starts with the restart count of `nonce` whose restart records it continues. Each
// ended before it saw its nonce in the log, which may record that nonce all the same.
struct StartAncestry {
  std::uint64_t nonce = 0;
  std::vector<std::uint64_t> predecessors;
};

struct RestartRecord {
  bool is_satisfied_by(const HardState& hard_state, const Log& log) const {
    const bool has_vote =
        hard_state.term > term ||
        (hard_state.term == term && (!voted_for || hard_state.voted_for == voted_for));
    return is_active && get_restart_count(nonce) < kMaxRestartCount && has_vote &&
           has_last_entry_in(log);
  }
  bool has_last_entry_in(const Log& log) const {
    return log.get_base().index > last_index || log.contains_entry(last_index, last_term);
  }
  bool operator==(const RestartRecord&) const = default;

  bool is_active = false;
  std::uint64_t nonce = 0;
  // As of the last complete write.
  Term term = 0;
  std::optional<Incarnation> voted_for;
  LogIndex last_index = 0;
  Term last_term = 0;
  LogIndex commit_index = 0;  // At most last_index.
  // Of the starts that have continued `nonce`, the oldest first.
  TrailingField<std::vector<std::uint64_t>> unrecorded_nonces;
};

}  // namespace epochgraph::raft
