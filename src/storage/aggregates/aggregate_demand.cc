#include "storage/aggregates/aggregate_demand.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Long enough for a client to repeat a command that has timed out.
constexpr Duration kProposalDuration = 60s;
constexpr std::size_t kMaxProposalCount = 32;

}  // namespace

const std::vector<QueryText>* AggregateDemand::record_request(const AggregateRequest& request,
                                                              MonotonicTime now) {
  if (!request.is_proposal) {
    if (request.epoch > stored_epoch_ &&
        (!has_stored_texts() || request.digest != stored_.digest)) {
      if (!request.texts) return nullptr;
      stored_ = add_texts(request);
      // A proposal ends once it is stored.
      std::erase_if(proposals_, [&](const TextList& proposal) {
        return std::ranges::all_of(proposal.texts, [&](const QueryText& text) {
          return std::ranges::count(stored_.texts, text) > 0;
        });
      });
      erase_unused_texts();
    }
    stored_epoch_ = std::max(stored_epoch_, request.epoch);
    return &stored_.texts;
  }
  auto proposal = std::ranges::find(proposals_, request.digest, &TextList::digest);
  if (proposal == proposals_.end()) {
    if (!request.texts) return nullptr;
    if (proposals_.size() == kMaxProposalCount) proposals_.erase(proposals_.begin());
    proposal = proposals_.insert(proposals_.end(), add_texts(request));
    erase_unused_texts();
  }
  proposal->expiry_time = now + kProposalDuration;
  return &proposal->texts;
}

auto AggregateDemand::add_texts(const AggregateRequest& request) -> TextList {
  TextList list{request.digest};
  for (const std::string& text : *request.texts) {
    QueryText shared = find_text(text);
    if (!shared) {
      shared = std::make_shared<const std::string>(text);
      texts_.emplace(*shared, shared);
      ++version_;
    }
    list.texts.push_back(std::move(shared));
  }
  return list;
}

void AggregateDemand::expire_proposals(MonotonicTime now) {
  if (std::erase_if(proposals_, [&](const TextList& list) { return now >= list.expiry_time; }) > 0)
    erase_unused_texts();
}

void AggregateDemand::erase_unused_texts() {
  const std::size_t text_count = std::exchange(texts_, {}).size();
  for (const QueryText& text : stored_.texts) texts_.emplace(*text, text);
  for (const TextList& proposal : proposals_) {
    for (const QueryText& text : proposal.texts) texts_.emplace(*text, text);
  }
  removal_count_ += text_count - texts_.size();
}

std::vector<QueryText> AggregateDemand::list_texts() const {
  std::vector<QueryText> texts;
  for (const auto& [key, text] : texts_) texts.push_back(text);
  return texts;
}

QueryText AggregateDemand::find_text(std::string_view text) const {
  const auto found = texts_.find(text);
  return found != texts_.end() ? found->second : nullptr;
}

}  // namespace epochgraph::storage
