#include "bench/payments/timeline.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <thread>

namespace epochgraph::bench {
namespace {

constexpr std::string_view kFormatName = "epochgraph-timeline-3";
constexpr std::uint64_t kEventsPerTask = 200'000;
constexpr std::uint64_t kEventsPerBlock = 256;

int encode_profile(const Profile& profile) {
  if (profile.is_checkout) return 2;
  return profile.is_production ? 1 : 0;
}

}  // namespace

void write_timeline(const std::filesystem::path& path, const Timeline& timeline) {
  std::ofstream file(path);
  file << fmt::format("{} {} {} {} {} {} {} {}\n", kFormatName, timeline.scale, timeline.seed,
                      encode_profile(timeline.profile), timeline.profile.flagged_account_count,
                      timeline.profile.hub_payment_share, timeline.load_batches.size(),
                      timeline.stream_batches.size());
  for (const auto* batches : {&timeline.load_batches, &timeline.stream_batches}) {
    for (const BatchRecord& batch : *batches) {
      file << fmt::format("{} {} {}\n", batch.last_seq, batch.time, batch.hub_share);
    }
  }
  if (!file.flush()) throw_error(ErrorCode::kIoError, "cannot write {}", path.string());
}

Timeline read_timeline(const std::filesystem::path& path) {
  std::ifstream file(path);
  Timeline timeline;
  std::string format_name;
  int profile_code = 0;
  std::size_t load_batch_count = 0;
  std::size_t stream_batch_count = 0;
  file >> format_name >> timeline.scale >> timeline.seed >> profile_code >>
      timeline.profile.flagged_account_count >> timeline.profile.hub_payment_share >>
      load_batch_count >> stream_batch_count;
  timeline.profile.is_production = profile_code >= 1;
  timeline.profile.is_checkout = profile_code == 2;
  for (std::size_t index = 0; file && index < load_batch_count + stream_batch_count; ++index) {
    BatchRecord& batch =
        (index < load_batch_count ? timeline.load_batches : timeline.stream_batches).emplace_back();
    file >> batch.last_seq >> batch.time >> batch.hub_share;
  }
  if (!file || format_name != kFormatName) {
    throw_error(ErrorCode::kDataLoss, "{} is missing, truncated or not in the format {}",
                path.string(), kFormatName);
  }
  return timeline;
}

void replay_load(const Timeline& timeline, const GraphShape& shape, std::uint64_t first_payment_id,
                 absl::FunctionRef<bool(const Event&)> is_selected,
                 absl::FunctionRef<void(const Event&)> visit_event) {
  const std::vector<BatchRecord>& batches = timeline.load_batches;
  const std::uint64_t event_count = batches.empty() ? 0 : batches.back().last_seq;
  const std::uint64_t skip_start = shape.get_payment_event_index(1);
  const std::uint64_t skip_end = shape.get_payment_event_index(first_payment_id);
  const auto select_events = [&](std::uint64_t index, std::uint64_t end) {
    std::vector<Event> events;
    auto batch = std::ranges::upper_bound(batches, index, {}, &BatchRecord::last_seq);
    while (index < end) {
      // Selecting from a whole block lets the cache misses of `is_selected` overlap.
      const std::ptrdiff_t block_offset = std::ssize(events);
      for (const std::uint64_t block_end = std::min(index + kEventsPerBlock, end);
           index < block_end; ++index) {
        if (index == batch->last_seq) ++batch;
        events.push_back(shape.make_initial_event(index, batch->time));
      }
      events.erase(
          std::remove_if(events.begin() + block_offset, events.end(), std::not_fn(is_selected)),
          events.end());
    }
    return events;
  };
  const std::size_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::deque<std::future<std::vector<Event>>> tasks;
  for (std::uint64_t index = 0; index < event_count || !tasks.empty(); tasks.pop_front()) {
    while (index < event_count && tasks.size() < thread_count) {
      const std::uint64_t end = std::min(
          {index + kEventsPerTask, event_count, index < skip_start ? skip_start : event_count});
      tasks.push_back(std::async(std::launch::async, select_events, index, end));
      index = end == skip_start ? skip_end : end;
    }
    for (const Event& event : tasks.front().get()) visit_event(event);
  }
}

void replay_stream(const Timeline& timeline, EventGenerator& generator, EventVisitor visit_event) {
  auto batch = timeline.stream_batches.begin();
  const auto generate_events = [&](std::uint64_t seq) {
    std::vector<Event> events(std::min(kEventsPerTask, timeline.get_stream_position() - seq));
    for (Event& event : events) {
      while (seq == batch->last_seq) ++batch;
      event = generator.generate_event(batch->time, batch->hub_share);
      ++seq;
    }
    return events;
  };
  std::uint64_t seq = 0;
  for (std::vector<Event> events = generate_events(0); !events.empty();) {
    auto next_events = std::async(std::launch::async, generate_events, seq + events.size());
    for (const Event& event : events) visit_event(event, ++seq);
    events = next_events.get();
  }
}

}  // namespace epochgraph::bench
