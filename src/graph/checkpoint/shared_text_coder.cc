#include "graph/checkpoint/shared_text_coder.h"

namespace epochgraph::graph_internal {

SharedTextCoder::SharedTextCoder(Store& scratch, Store& target, std::mutex& target_mutex)
    : scratch_(scratch), target_(target), target_mutex_(target_mutex) {
  for (const RowLayout& layout : scratch.layouts) caches_.emplace_back(layout.get_column_count());
}

SharedTextCoder::~SharedTextCoder() {
  for (std::size_t type = 0; type < caches_.size(); ++type) {
    for (std::size_t column = 0; column < caches_[type].size(); ++column) {
      for (const auto& [text, code] : caches_[type][column].codes)
        target_.text_coders[type].get_dictionary(column).release_reference(code);
    }
  }
}

Cell SharedTextCoder::encode_text(EdgeTypeId edge_type, std::size_t column, std::string_view text) {
  const StringDictionary::Code code =
      find_or_add_code(target_.text_coders[edge_type.value].get_dictionary(column),
                       caches_[edge_type.value][column], text);
  TextCoder& coder = scratch_.text_coders[edge_type.value];
  if (code == StringDictionary::kNoCode) return coder.load_uncoded_text(column, text);
  coder.get_dictionary(column).load_references(code, 1);
  return Cell::make_value(code);
}

StringDictionary::Code SharedTextCoder::find_or_add_code(StringDictionary& dictionary,
                                                         CodeCache& cache, std::string_view text) {
  if (text.size() > StringDictionary::kMaxTextBytes) return StringDictionary::kNoCode;
  if (cache.is_dictionary_full) return dictionary.find_code(text);
  const auto found = cache.codes.find(absl::string_view(text.data(), text.size()));
  if (found != cache.codes.end()) return found->second;
  const std::scoped_lock lock(target_mutex_);
  const StringDictionary::Code code = dictionary.find_or_add_code(text, hash_string(text));
  cache.is_dictionary_full = code == StringDictionary::kNoCode;
  if (!cache.is_dictionary_full) {
    dictionary.add_reference(code);
    cache.codes.emplace(std::string(text), code);
  }
  return code;
}

}  // namespace epochgraph::graph_internal
