#include "sequencer/requests/request_ids.h"

#include <algorithm>

namespace epochgraph {

void RequestIdLog::append_group(format::StoredRequestGroup group) {
  if (group.ids.empty()) return;
  group.ids.shrink_to_fit();
  id_count_ += group.ids.size();
  groups_.push_back(std::make_shared<const format::StoredRequestGroup>(std::move(group)));
}

void RequestIdLog::discard_expired_groups(TimestampMs epoch_time) {
  while (!groups_.empty() &&
         groups_.front()->max_request_time_ms < epoch_time - kRequestTimeToleranceMs) {
    id_count_ -= groups_.front()->ids.size();
    groups_.pop_front();
  }
}

std::optional<TimestampMs> RequestIdLog::find_max_request_time() const {
  std::optional<TimestampMs> time;
  for (const RequestGroupPtr& group : groups_)
    time = std::max<std::optional<TimestampMs>>(time, group->max_request_time_ms);
  return time;
}

void RequestIdIndex::update_from(const RequestIdLog& log) {
  const std::deque<RequestGroupPtr>& groups = log.get_groups();
  if (groups.empty() && groups_.empty()) return;
  const auto first_kept =
      groups.empty() ? groups_.end() : std::ranges::find(groups_, groups.front());
  if (first_kept == groups_.end()) {
    shards_ = {};
  } else {
    for (auto group = groups_.begin(); group != first_kept; ++group) {
      for (const format::StoredRequestId& id : (*group)->ids)
        shards_[id.key[0] % kShardCount].erase(&id);
    }
  }
  groups_.erase(groups_.begin(), first_kept);
  while (groups_.size() < groups.size()) {
    groups_.push_back(groups[groups_.size()]);
    for (const format::StoredRequestId& id : groups_.back()->ids) {
      const bool is_new = shards_[id.key[0] % kShardCount].insert(&id).second;
      GRAPH_CHECK(is_new, "the request at position {} repeats a remembered id", id.position);
    }
  }
}

const format::StoredRequestId* RequestIdIndex::find_id(const format::RequestKey& key) const {
  const format::StoredRequestId probe{key};
  const Shard& shard = shards_[key[0] % kShardCount];
  const auto found = shard.find(&probe);
  return found == shard.end() ? nullptr : *found;
}

}  // namespace epochgraph
