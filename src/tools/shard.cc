#include "tools/shard.h"

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "gateway/load/load_types.h"

namespace epochgraph {

void Shard::validate_index() const {
  if (index < count) return;
  throw_error(ErrorCode::kInvalidRequest, "--shard-index {} is not below --shard-count {}", index,
              count);
}

CLI::Option* add_shard_options(CLI::App& command, Shard& shard) {
  CLI::Option* count =
      command.add_option("--shard-count", shard.count, "Processes that divide the work")
          ->type_name("N")
          ->check(CLI::Range(1U, kMaxLoadShareCount).description(""));
  CLI::Option* index =
      command.add_option("--shard-index", shard.index, "This process among them, from 0")
          ->type_name("I")
          ->needs(count);
  return count->needs(index);
}

}  // namespace epochgraph
