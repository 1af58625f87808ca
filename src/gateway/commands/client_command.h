// What a gateway knows about the sender of a command.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "rpc/command_condition.h"

namespace epochgraph {

struct ClientCommand {
  bool has_epoch() const { return identity.epoch != Epoch(); }

  Duration timeout{};
  CommandIdentity identity;  // The gateway chooses each field that is 0.
  // Becomes true when the client closes its side of the connection. May be null.
  std::shared_ptr<const std::atomic<bool>> has_input_ended;
  // If set, the command counts as sent at this epoch once its input has ended.
  std::optional<Epoch> abandoned_epoch;
};

using EpochCallback = absl::AnyInvocable<void(Result<Epoch>)>;

}  // namespace epochgraph
