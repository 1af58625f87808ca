// Joins the sections of one epoch, which different replicas may have written, into one checkpoint.
// The chunks of different sections may interleave in any way. Replicas differ in their dictionary
// codes, so a section whose codes conflict with earlier ones has its blocks encoded again.
// Threads: one at a time.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

class CheckpointMerger {
 public:
  explicit CheckpointMerger(std::uint32_t section_count);
  ~CheckpointMerger();

  // Takes the next chunk of a section, and appends any number of chunks for a CheckpointLoader to
  // `output`. Fails with kDataLoss if `chunk` is malformed, or if the sections cannot be joined
  // because their headers differ or they have more strings than a dictionary.
  Status add_chunk(std::uint32_t section_index, std::string_view chunk,
                   std::vector<std::string>& output);
  // True once `output` has received the last chunk.
  bool is_done() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace epochgraph
