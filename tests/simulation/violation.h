// A broken promise that a checker has found.
#pragma once

#include <cstdint>
#include <string>

namespace epochgraph::simulation {

enum class ViolationKind : std::uint8_t {
  kWrongAnswer,
  kInconsistentEpoch,  // One epoch with two contents, or contents that go backwards.
  kLostEvent,
  kSplitRequest,
  kSessionOrder,
  kForgottenClose,  // A gateway that started after an acknowledgement reads an older epoch.
  kWrongAge,
  kIgnoredOption,
  kMissedDeadline,
  kMinorityWrite,
  kUnexpectedError,
  kUnexpectedStop,
  kLongTask,
  kLeakedReservation,
  kUnsafePlacement,
  kNoProgress,
};

struct Violation {
  ViolationKind kind;
  std::string description;
};

}  // namespace epochgraph::simulation
