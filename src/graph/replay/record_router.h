// Divides the records of consecutive epochs among the shards of a partition.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "graph/apply/node_shard.h"
#include "graph/replay/sharded_applier.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

struct RoutedRecords {
  struct Shard {
    std::string records;
    std::vector<std::size_t> end_offsets;  // Of each epoch's records.
  };
  // An edge type, a column and a string.
  using Text = std::tuple<std::size_t, std::size_t, std::string_view>;

  std::span<const ReplayedEpoch> epochs;
  std::vector<Shard> shards;
  // The strings that may need a dictionary code. They refer to the records of `epochs`.
  std::vector<Text> texts;
  bool deletes_divided_node = false;
};

// `store` has the catalog of all `epochs`.
RoutedRecords route_records(const Store& store, std::span<const ReplayedEpoch> epochs,
                            std::uint32_t shard_count, const DividedNodes& divided_nodes);
// Gives codes to the texts of `parts`, as far as the dictionaries of `store` have any.
void assign_codes(std::span<const RoutedRecords> parts, Store& store);

}  // namespace epochgraph::graph_internal
