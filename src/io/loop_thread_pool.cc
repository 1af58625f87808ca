#include "io/loop_thread_pool.h"

#include <algorithm>
#include <thread>

namespace epochgraph {
namespace {

// Longer than an ordinary wake-up.
constexpr Duration kTakeoverDelay = 200us;

}  // namespace

LoopThreadPool::LoopThreadPool(const std::vector<EpollEventLoop*>& loops,
                               const std::string& thread_name, Callbacks callbacks)
    : callbacks_(std::move(callbacks)) {
  for (EpollEventLoop* loop : loops) loops_.emplace_back(*loop);
  try {
    for (std::size_t index = 0; index < loops.size() + kStandbyCount; ++index) {
      threads_.emplace_back([this, index, name = fmt::format("{}-{}", thread_name, index + 1)] {
        pthread_setname_np(pthread_self(), name.c_str());
        run_thread(index < loops_.size() ? std::optional(index) : std::nullopt);
      });
    }
  } catch (const std::exception&) {
    stop_threads();
    throw;
  }
}

void LoopThreadPool::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  load_changed_.notify_all();
  for (LoopState& state : loops_) state.loop.request_stop();
  threads_.clear();
}

void LoopThreadPool::set_loaded(const EpollEventLoop& loop, bool is_loaded) {
  LoopState& state =
      *std::ranges::find(loops_, &loop, [](const LoopState& entry) { return &entry.loop; });
  if (state.is_loaded == is_loaded) return;
  {
    const std::lock_guard lock(mutex_);
    state.is_loaded = is_loaded;
  }
  state.loop.set_long_polling_allowed(is_loaded);
  if (is_loaded) load_changed_.notify_all();
}

std::size_t LoopThreadPool::count_loaded_loops() const {
  return std::ranges::count_if(loops_,
                               [](const LoopState& state) { return state.is_loaded.load(); });
}

void LoopThreadPool::run_thread(std::optional<std::size_t> loop_index) {
  if (!loop_index) loop_index = wait_for_takeover();
  for (; loop_index; loop_index = wait_for_takeover()) {
    callbacks_.attach_thread(*loop_index);
    const std::optional<Status> status = loops_[*loop_index].loop.run_until_taken_over();
    if (!status) continue;
    if (!*status) callbacks_.handle_failure(status->get_error());
    return;
  }
}

std::optional<std::size_t> LoopThreadPool::wait_for_takeover() {
  while (!is_stopping_) {
    if (count_loaded_loops() == 0) {
      std::unique_lock lock(mutex_);
      load_changed_.wait(lock, [this] { return is_stopping_ || count_loaded_loops() > 0; });
    }
    const Duration interval = is_throttled_ ? LongPollPolicy::kInterval : check_interval_.load();
    const MonotonicTime sleep_time = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(interval);
    const MonotonicTime now = std::chrono::steady_clock::now();
    ++wake_up_count_;
    if (now - sleep_time > interval + LongPollPolicy::kLateWakeUpDelay) ++late_wake_up_count_;
    if (now - sleep_time > interval + LongPollPolicy::kStallDelay) has_stall_ = true;
    for (std::size_t index = 0; index < loops_.size() && !is_throttled_; ++index) {
      LoopState& state = loops_[index];
      if (!state.is_loaded || !state.loop.try_take_over(kTakeoverDelay)) continue;
      ++takeover_count_;
      return index;
    }
    update_policy(now);
  }
  return std::nullopt;
}

void LoopThreadPool::update_policy(MonotonicTime now) {
  const std::unique_lock lock(policy_mutex_, std::try_to_lock);
  if (!lock || now < sample_time_ + LongPollPolicy::kInterval) return;
  SchedulingSample totals{.wake_up_count = wake_up_count_,
                          .late_wake_up_count = late_wake_up_count_};
  for (const LoopState& state : loops_) {
    totals.poll_time += state.loop.get_busy_poll_time();
    totals.stolen_poll_time += state.loop.get_stolen_poll_time();
  }
  const SchedulingSample previous = std::exchange(totals_, totals);
  sample_time_ = now;
  const SchedulingSample sample{count_loaded_loops(),
                                totals.wake_up_count - previous.wake_up_count,
                                totals.late_wake_up_count - previous.late_wake_up_count,
                                totals.poll_time - previous.poll_time,
                                totals.stolen_poll_time - previous.stolen_poll_time,
                                cpu_meter_.measure_spare_cpus(now),
                                has_stall_.exchange(false),
                                cpu_meter_.get_withheld_share()};
  policy_.record_sample(sample, std::uniform_real_distribution<>()(random_generator_));
  is_throttled_ = cpu_meter_.was_throttled();
  check_interval_ = policy_.get_check_interval();
  for (LoopState& state : loops_) state.loop.set_long_polling_enabled(policy_.should_poll());
}

}  // namespace epochgraph
