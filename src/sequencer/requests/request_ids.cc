#include "sequencer/requests/request_ids.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Bounds the time for which one entry's changes of the index stall the log.
constexpr std::size_t kMaxForgottenIdsPerEntry = std::size_t{1} << 15;

std::uint64_t get_last_position(const format::StoredRequestGroup& group) {
  return group.ids.back().position;
}

}  // namespace

void RequestIdLog::append_group(format::StoredRequestGroup group, RequestClock clock) {
  if (group.ids.empty()) return;
  group.ids.shrink_to_fit();
  GroupQueue& queue = queues_[static_cast<std::size_t>(clock)];
  queue.id_count += group.ids.size();
  queue.groups.push_back(std::make_shared<const format::StoredRequestGroup>(std::move(group)));
}

template <typename Predicate>
void RequestIdLog::discard_groups(RequestClock clock, TimestampMs epoch_time,
                                  Predicate is_expired) {
  auto& [groups, id_count] = queues_[static_cast<std::size_t>(clock)];
  for (; !groups.empty() && is_expired(*groups.front()); groups.pop_front()) {
    id_count -= groups.front()->ids.size();
    forgotten_times_.add_range(get_time_range(*groups.front()), epoch_time);
    GRAPH_CHECK(forgotten_times_.find_range(groups.front()->max_request_time_ms).has_value(),
                "the time {} of a discarded request id is not recorded",
                groups.front()->max_request_time_ms);
  }
}

void RequestIdLog::discard_expired_groups(TimestampMs epoch_time,
                                          std::uint64_t forgotten_position) {
  discard_groups(RequestClock::kEpochTime, epoch_time, [&](const auto& group) {
    return group.max_request_time_ms < epoch_time - kRequestTimeToleranceMs;
  });
  discard_groups(RequestClock::kWallTime, epoch_time,
                 [&](const auto& group) { return get_last_position(group) <= forgotten_position; });
}

std::uint64_t RequestIdLog::find_forgettable_position(const RequestClocks& clocks) const {
  const auto& [groups, id_count] = get_queue(RequestClock::kWallTime);
  const TimestampMs wall_time = clocks.wall_time.value_or(clocks.epoch_time);
  std::uint64_t position = 0;
  std::size_t forgotten_count = 0;
  for (std::size_t index = 0; index < groups.size() && forgotten_count < kMaxForgottenIdsPerEntry;
       ++index) {
    const auto [first_ms, last_ms] = get_time_range(*groups[index]);
    const bool has_passed =
        last_ms < std::min(clocks.epoch_time, wall_time) - kRequestTimeToleranceMs;
    const bool is_in_use =
        is_request_time_near(std::clamp(wall_time, first_ms, last_ms), wall_time);
    const bool has_room = id_count - forgotten_count <= kMaxSpareIdCount &&
                          groups.size() - index <= kMaxSpareGroupCount;
    if (!has_passed && (is_in_use || has_room)) break;
    position = get_last_position(*groups[index]);
    forgotten_count += groups[index]->ids.size();
  }
  return position;
}

std::optional<RequestIdLog> RequestIdLog::drop_groups_absent_from(const RequestIdLog& later,
                                                                  TimestampMs epoch_time) const {
  std::optional<RequestIdLog> log;
  for (const RequestClock clock : kRequestClocks) {
    const std::deque<RequestGroupPtr>& kept = later.get_groups(clock);
    const auto is_absent = [&](const format::StoredRequestGroup& group) {
      return kept.empty() || get_last_position(group) < get_last_position(*kept.front());
    };
    if (get_groups(clock).empty() || !is_absent(*get_groups(clock).front())) continue;
    if (!log) log = *this;
    log->discard_groups(clock, epoch_time, is_absent);
  }
  return log;
}

RequestTimeSet RequestIdLog::collect_request_times(TimestampMs epoch_time) const {
  RequestTimeSet times = forgotten_times_;
  for (const GroupQueue& queue : queues_) {
    for (const RequestGroupPtr& group : queue.groups)
      times.add_range(get_time_range(*group), epoch_time);
  }
  return times;
}

std::optional<TimestampMs> RequestIdLog::find_max_request_time() const {
  std::optional<TimestampMs> time;
  for (const RequestGroupPtr& group : get_groups(RequestClock::kEpochTime))
    time = std::max<std::optional<TimestampMs>>(time, group->max_request_time_ms);
  return time;
}

void RequestIdIndex::update_from(const RequestIdLog& log) {
  // All removals come first, since an id that one queue has lost may return in the other.
  std::array<std::deque<RequestGroupPtr>::iterator, kRequestClocks.size()> first_kept;
  bool has_kept_group = false;
  bool has_lost_group = false;
  for (std::size_t queue = 0; queue < groups_.size(); ++queue) {
    const std::deque<RequestGroupPtr>& groups = log.get_groups(kRequestClocks[queue]);
    first_kept[queue] =
        groups.empty() ? groups_[queue].end() : std::ranges::find(groups_[queue], groups.front());
    has_kept_group = has_kept_group || first_kept[queue] != groups_[queue].end();
    has_lost_group = has_lost_group || first_kept[queue] != groups_[queue].begin();
  }
  if (has_lost_group && !has_kept_group) shards_ = {};
  for (std::size_t queue = 0; queue < groups_.size(); ++queue) {
    for (auto group = groups_[queue].begin(); has_kept_group && group != first_kept[queue];
         ++group) {
      for (const format::StoredRequestId& id : (*group)->ids)
        shards_[id.key[0] % kShardCount].erase(&id);
    }
    groups_[queue].erase(groups_[queue].begin(), first_kept[queue]);
  }
  for (std::size_t queue = 0; queue < groups_.size(); ++queue) {
    const std::deque<RequestGroupPtr>& groups = log.get_groups(kRequestClocks[queue]);
    while (groups_[queue].size() < groups.size()) {
      groups_[queue].push_back(groups[groups_[queue].size()]);
      for (const format::StoredRequestId& id : groups_[queue].back()->ids) {
        const bool is_new = shards_[id.key[0] % kShardCount].insert(&id).second;
        GRAPH_CHECK(is_new, "the request at position {} repeats a remembered id", id.position);
      }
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
