// The query texts for which a storage server keeps stored aggregates, as the gateways have sent
// them: those of the stored query sets, and those that are about to be stored.
// Threads: the main loop's.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "rpc/aggregate_messages.h"
#include "storage/aggregates/aggregate_worker.h"

namespace epochgraph::storage {

class AggregateDemand {
 public:
  // Returns the texts that the report describes, or null if the request must be repeated with them.
  const std::vector<QueryText>* record_request(const AggregateRequest& request, MonotonicTime now);
  void expire_proposals(MonotonicTime now);

  // False until a gateway has sent the stored query sets, even if there are none.
  bool has_stored_texts() const { return stored_epoch_ != Epoch(); }
  const std::vector<QueryText>& get_stored_texts() const { return stored_.texts; }
  // Of the sets and the proposals. Equal texts are one object, for as long as any has it.
  std::vector<QueryText> list_texts() const;
  bool has_text(const QueryText& text) const { return find_text(*text) == text; }
  QueryText find_text(std::string_view text) const;
  bool is_empty() const { return texts_.empty(); }
  // Increases whenever list_texts gains a text.
  std::uint64_t get_version() const { return version_; }
  // Increases whenever it loses one.
  std::uint64_t get_removal_count() const { return removal_count_; }

 private:
  struct TextList {
    std::uint64_t digest = 0;
    std::vector<QueryText> texts;
    MonotonicTime expiry_time;  // Of a proposal.
  };

  TextList add_texts(const AggregateRequest& request);
  void erase_unused_texts();

  Epoch stored_epoch_;
  TextList stored_;
  std::vector<TextList> proposals_;
  std::map<std::string_view, QueryText> texts_;
  std::uint64_t version_ = 0;
  std::uint64_t removal_count_ = 0;
};

}  // namespace epochgraph::storage
