// Looks up rows of an import in the graph. The records of earlier imports hold too few rows to
// recognize a short excerpt. Errors are thrown as ErrorException.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/api_client.h"
#include "tools/import/import_files.h"

namespace epochgraph {

class RowLookup {
 public:
  // What an edge must have in common with a row, besides its endpoints.
  enum class Comparison : std::uint8_t { kAllValues, kStoredValues, kNoValues };

  // `client` outlives this object.
  RowLookup(ApiClient& client, Duration retry_duration)
      : client_(client), retry_duration_(retry_duration) {}

  // If at least three quarters of the rows equal edges with an id in `numbers`, returns one such
  // id. Returns nullopt also if the token may not query.
  std::optional<std::int64_t> find_repeated_edge(const SampledRows& rows, EdgeIdRange numbers);
  // `hashes` are the file's head_hashes or tail_hashes. If these two different rows equal edges
  // with successive ids in `numbers`, returns the first id. The edges may lack values of added
  // columns.
  std::optional<std::int64_t> find_successive_edges(const SampledRows& rows,
                                                    const std::vector<std::uint64_t>& hashes,
                                                    EdgeIdRange numbers);
  // The ids in `numbers` of at most `max_count` edges that match `event`, in ascending order.
  std::vector<std::int64_t> list_edge_ids(const CsvHeader& header, const std::string& event,
                                          EdgeIdRange numbers, Comparison comparison,
                                          std::size_t max_count = 10'000);
  // Whether a lookup has shown that the token may not query.
  bool is_forbidden() const { return is_forbidden_; }

 private:
  std::optional<std::int64_t> find_equal_edge(const CsvHeader& header, const std::string& event,
                                              EdgeIdRange numbers, bool may_lack_values);

  ApiClient& client_;
  const Duration retry_duration_;
  std::optional<std::uint64_t> min_epoch_;  // Of the first reply.
  bool is_forbidden_ = false;
};

}  // namespace epochgraph
