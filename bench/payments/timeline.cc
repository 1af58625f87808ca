#include "bench/payments/timeline.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <thread>

namespace epochgraph::bench {
namespace {

constexpr std::string_view kFormatName = "epochgraph-timeline-2";
constexpr std::uint64_t kEventsPerTask = 200'000;

}  // namespace

void write_timeline(const std::filesystem::path& path, const Timeline& timeline) {
  std::ofstream file(path);
  file << fmt::format("{} {} {} {:d} {} {} {}\n", kFormatName, timeline.scale, timeline.seed,
                      timeline.profile.is_production, timeline.profile.flagged_account_count,
                      timeline.load_batches.size(), timeline.stream_batches.size());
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
  std::size_t load_batch_count = 0;
  std::size_t stream_batch_count = 0;
  file >> format_name >> timeline.scale >> timeline.seed >> timeline.profile.is_production >>
      timeline.profile.flagged_account_count >> load_batch_count >> stream_batch_count;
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

void replay_load(const Timeline& timeline, const GraphShape& shape,
                 absl::FunctionRef<bool(const Event&)> is_selected,
                 absl::FunctionRef<void(const Event&)> visit_event) {
  const std::vector<BatchRecord>& batches = timeline.load_batches;
  const std::uint64_t event_count = batches.empty() ? 0 : batches.back().last_seq;
  const auto select_events = [&](std::uint64_t index) {
    std::vector<Event> events;
    auto batch = std::ranges::upper_bound(batches, index, {}, &BatchRecord::last_seq);
    for (const std::uint64_t end = std::min(index + kEventsPerTask, event_count); index < end;
         ++index) {
      if (index == batch->last_seq) ++batch;
      const Event event = shape.make_initial_event(index, batch->time);
      if (is_selected(event)) events.push_back(event);
    }
    return events;
  };
  const std::size_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::deque<std::future<std::vector<Event>>> tasks;
  for (std::uint64_t index = 0; index < event_count || !tasks.empty(); tasks.pop_front()) {
    for (; index < event_count && tasks.size() < thread_count; index += kEventsPerTask) {
      tasks.push_back(std::async(std::launch::async, select_events, index));
    }
    for (const Event& event : tasks.front().get()) visit_event(event);
  }
}

void replay_stream(const Timeline& timeline, EventGenerator& generator, EventVisitor visit_event) {
  std::uint64_t seq = 0;
  for (const BatchRecord& batch : timeline.stream_batches) {
    while (seq < batch.last_seq) {
      visit_event(generator.generate_event(batch.time, batch.hub_share), ++seq);
    }
  }
}

}  // namespace epochgraph::bench
