// One process's part of a job that several processes divide.
#pragma once

#include <cstdint>

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace epochgraph {

struct Shard {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  bool has_item(std::uint64_t item_index) const { return item_index % count == index; }
  // Throws an ErrorException unless `index` is below `count`.
  void validate_index() const;
};

// Adds --shard-count, which it returns, and --shard-index. Each needs the other.
CLI::Option* add_shard_options(CLI::App& command, Shard& shard);

}  // namespace epochgraph
