// Encodes the string properties of a scratch store's edges with the dictionary codes of the target
// store. It locks the target only for a string that this thread has not seen.
// Ownership: it holds a reference to each of its codes in the target, so it is destroyed after
// merge_scratch_store.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>
#include <vector>

#include "graph/store.h"

namespace epochgraph::graph_internal {

class SharedTextCoder {
 public:
  SharedTextCoder(Store& scratch, Store& target, std::mutex& target_mutex);
  ~SharedTextCoder();
  SharedTextCoder(const SharedTextCoder&) = delete;
  SharedTextCoder& operator=(const SharedTextCoder&) = delete;

  Cell encode_text(EdgeTypeId edge_type, std::size_t column, std::string_view text);

 private:
  struct CodeCache {
    absl::flat_hash_map<std::string, StringDictionary::Code> codes;
    bool is_dictionary_full = false;  // Its strings no longer change.
  };

  StringDictionary::Code find_or_add_code(StringDictionary& dictionary, CodeCache& cache,
                                          std::string_view text);

  Store& scratch_;
  Store& target_;
  std::mutex& target_mutex_;
  std::vector<std::vector<CodeCache>> caches_;  // Indexed by EdgeTypeId and column.
};

}  // namespace epochgraph::graph_internal
