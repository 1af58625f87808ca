#include "io/epoll_event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <ctime>

#include "io/worker_pool.h"

#include <fstream>

inline unsigned experiment_flags;
namespace epochgraph {
namespace {

// A timer that is overdue by this much indicates that the process was paused.
constexpr Duration kStallThreshold = 50ms;
constexpr Duration kStallLogInterval = 1s;
constexpr Duration kMaxCatchUpDuration = 5ms;
constexpr Duration kMaxPollDuration = 1h;
// Deferred tasks that keep deferring more tasks continue in the next iteration.
constexpr int kMaxDeferredRounds = 64;
// Long iterations must not starve background work, such as garbage collection.
constexpr int kForegroundTimePerBackgroundTime = 8;
constexpr Duration kMaxBackgroundDuration = 1ms;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t generate_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

EpollEventLoop::EpollEventLoop(std::size_t compute_thread_count)
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      worker_pools_{std::make_unique<WorkerPool>("log", 1, WorkerPool::Scheduling::kInherited),
                    std::make_unique<WorkerPool>("bulk", 1, WorkerPool::Scheduling::kBatch),
                    std::make_unique<WorkerPool>("compute", compute_thread_count,
                                                 WorkerPool::Scheduling::kBatch),
                    std::make_unique<WorkerPool>("query", 2, WorkerPool::Scheduling::kBatch),
                    std::make_unique<WorkerPool>("large-input", compute_thread_count,
                                                 WorkerPool::Scheduling::kBatch),
                    std::make_unique<WorkerPool>("replica", compute_thread_count,
                                                 WorkerPool::Scheduling::kBatch)},
      iteration_time_(get_time()),
      random_generator_(generate_seed()) {
  // Edge-triggered, so that the counter never has to be read.
  epoll_event event{EPOLLIN | EPOLLET, {.fd = wake_descriptor_.get_number()}};
  GRAPH_CHECK(epoll_ctl(epoll_descriptor_.get_number(), EPOLL_CTL_ADD, event.data.fd, &event) == 0,
              "{}", make_system_error("create", "the event loop").message);
}

EpollEventLoop::~EpollEventLoop() { discard_pending_tasks(); }

MonotonicTime EpollEventLoop::get_time() const { return MonotonicTime(read_clock(CLOCK_BOOTTIME)); }

BootTime EpollEventLoop::get_boot_time() const {
  static const std::string kBootId = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    if (boot_id.empty()) return boot_id;
    // A time namespace shifts the uptime.
    std::ifstream offsets("/proc/self/timens_offsets");
    return boot_id.append(std::istreambuf_iterator<char>(offsets), {});
  }();
  return {kBootId, read_clock(CLOCK_BOOTTIME)};
}

TimestampMs EpollEventLoop::get_wall_time() const { return read_clock(CLOCK_REALTIME) / 1ms; }

TimerId EpollEventLoop::start_timer(Duration delay, Task task) {
  const MonotonicTime now = get_time();
  // At least 1 ns, so that a timer started by a timer never fires in the same iteration.
  return timers_.add_timer(now + std::clamp(delay, Duration(1), MonotonicTime::max() - now),
                           std::move(task));
}

void EpollEventLoop::run_on_worker(WorkerQueue queue, Task work, Task completion) {
  const std::unique_ptr<WorkerPool>& pool = worker_pools_[static_cast<std::size_t>(queue)];
  if (!pool || failure_reason_) return;
  pool->submit_task([this, work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    // The captures of `work` are destroyed on the loop's thread, as in the simulator.
    post_task([work = std::move(work), completion = std::move(completion)]() mutable {
      if (completion) completion();
    });
  });
}

void EpollEventLoop::stop_with_failure(std::string_view reason) {
  if (failure_reason_) return;
  spdlog::critical("stopping: {}", reason);
  failure_reason_ = reason;
}

Status EpollEventLoop::run_until_stopped() {
  iteration_time_ = get_time();
  while (!failure_reason_ && !is_stop_requested_) run_iteration(MonotonicTime::max());
  is_stop_requested_ = false;
  if (failure_reason_) return Error{ErrorCode::kInternal, *failure_reason_, {}};
  return {};
}

bool EpollEventLoop::run_until(absl::AnyInvocable<bool()> condition, Duration timeout) {
  iteration_time_ = get_time();
  const MonotonicTime deadline = iteration_time_ + timeout;
  while (!condition()) {
    if (failure_reason_ || is_stop_requested_ || get_time() >= deadline) return false;
    run_iteration(deadline);
  }
  return true;
}

void EpollEventLoop::discard_pending_tasks() {
  for (std::unique_ptr<WorkerPool>& pool : worker_pools_) pool.reset();
  // The destructor of a task may cancel or schedule other tasks.
  while (timers_.get_next_deadline() != MonotonicTime::max() || !deferred_tasks_.empty() ||
         !background_tasks_.empty() || has_posted_tasks_) {
    while (timers_.get_next_deadline() != MonotonicTime::max()) timers_.pop_task();
    std::exchange(deferred_tasks_, {});
    std::exchange(background_tasks_, {});
    std::vector<Task> posted_tasks;
    take_posted_tasks(posted_tasks);
  }
}

void EpollEventLoop::request_stop() {
  is_stop_requested_ = true;
  wake_loop();
}

void EpollEventLoop::post_task(Task task) {
  {
    const std::lock_guard lock(posted_mutex_);
    posted_tasks_.push_back(std::move(task));
  }
  // Sequentially consistent: either this thread sees is_waiting_, or the loop sees the flag.
  if (!has_posted_tasks_.exchange(true) && is_waiting_) wake_loop();
}

void EpollEventLoop::wake_loop() { eventfd_write(wake_descriptor_.get_number(), 1); }

void EpollEventLoop::watch_descriptor(int descriptor, std::uint32_t events,
                                      DescriptorWatcher& watcher) {
  const int operation = find_watcher(descriptor) != nullptr ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  watchers_.resize(std::max<std::size_t>(watchers_.size(), descriptor + 1));
  watchers_[descriptor] = &watcher;
  epoll_event event{events, {.fd = descriptor}};
  GRAPH_CHECK(epoll_ctl(epoll_descriptor_.get_number(), operation, descriptor, &event) == 0, "{}",
              make_system_error("watch", "a socket").message);
}

void EpollEventLoop::remove_watcher(int descriptor) {
  if (find_watcher(descriptor) == nullptr) return;
  watchers_[descriptor] = nullptr;
  epoll_ctl(epoll_descriptor_.get_number(), EPOLL_CTL_DEL, descriptor, nullptr);
  // The descriptor's number may be reused before the rest of this poll's events are dispatched.
  for (int index = 0; index < event_count_; ++index) {
    if (events_[index].data.fd == descriptor) events_[index].data.fd = -1;
  }
}

DescriptorWatcher* EpollEventLoop::find_watcher(int descriptor) const {
  return static_cast<std::size_t>(descriptor) < watchers_.size() ? watchers_[descriptor] : nullptr;
}

void EpollEventLoop::run_iteration(MonotonicTime latest_wake_time) {
  ++iteration_count_;
  wait_for_events(latest_wake_time);
  { static const unsigned on = atoi(getenv("ENABLED_EXPERIMENTS") ? getenv("ENABLED_EXPERIMENTS") : "0"), toggled = atoi(getenv("TOGGLED_EXPERIMENTS") ? getenv("TOGGLED_EXPERIMENTS") : "0"); const unsigned x = on | ((read_clock(CLOCK_MONOTONIC) / 100ms) % 2 ? toggled : 0); if (experiment_flags != x) experiment_flags = x; }
  run_posted_tasks();
  for (int index = 0; index < event_count_ && !failure_reason_; ++index) {
    if (DescriptorWatcher* watcher = find_watcher(events_[index].data.fd)) {
      watcher->handle_events(events_[index].events);
    }
  }
  run_due_timers();
  event_count_ = 0;
  run_deferred_tasks();
  flush_watchers();
  if (!background_tasks_.empty()) run_background_tasks();
}

void EpollEventLoop::run_background_tasks() {
  const MonotonicTime start_time = get_time();
  const Duration share = std::min((start_time - iteration_time_) / kForegroundTimePerBackgroundTime,
                                  kMaxBackgroundDuration);
  while (!background_tasks_.empty() && !failure_reason_) {
    Task task = std::move(background_tasks_.front());
    background_tasks_.pop_front();
    task();
    if (get_time() - start_time >= share) return;
  }
}

void EpollEventLoop::wait_for_events(MonotonicTime latest_wake_time) {
  Duration timeout{};
  MonotonicTime sleep_time;
  if (deferred_tasks_.empty() && background_tasks_.empty() && flush_requests_.empty()) {
    is_waiting_ = true;
    if (!has_posted_tasks_) {
      const MonotonicTime wake_time = std::min(latest_wake_time, timers_.get_next_deadline());
      sleep_time = get_time();
      timeout = std::clamp(wake_time - sleep_time, Duration(), kMaxPollDuration);
    }
  }
  int event_count = 0;
  const Duration busy_duration =
      busy_poll_policy_ ? std::min(timeout, busy_poll_policy_->get_poll_duration()) : Duration();
  if (busy_duration > Duration()) {
    while (event_count <= 0 && get_time() - sleep_time < busy_duration)
      event_count = poll_events({});
    busy_poll_time_ += std::min(get_time() - sleep_time, busy_duration);
  }
  if (event_count <= 0) event_count = poll_events(timeout - busy_duration);
  is_waiting_.store(false, std::memory_order_relaxed);
  const MonotonicTime previous_time = std::exchange(iteration_time_, get_time());
  const bool has_slept = timeout > Duration();
  if (has_slept) idle_time_ += iteration_time_ - sleep_time;
  if (has_slept && busy_poll_policy_) busy_poll_policy_->record_wait(iteration_time_ - sleep_time);
  record_iteration(previous_time, has_slept ? sleep_time : iteration_time_);
  event_count_ = std::max(event_count, 0);
}

int EpollEventLoop::poll_events(Duration timeout) {
  int event_count = 0;
  if (has_precise_poll_) {
    const timespec precise_timeout{timeout / 1s, (timeout % 1s).count()};
    event_count = epoll_pwait2(epoll_descriptor_.get_number(), events_.data(), kMaxEventsPerPoll,
                               &precise_timeout, nullptr);
    // Kernels before 5.11 and some seccomp filters lack epoll_pwait2.
    has_precise_poll_ = event_count >= 0 || errno == EINTR;
  } else {
    const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    event_count = epoll_wait(epoll_descriptor_.get_number(), events_.data(), kMaxEventsPerPoll,
                             static_cast<int>(timeout_ms));
  }
  return event_count;
}

void EpollEventLoop::record_iteration(MonotonicTime start_time, MonotonicTime end_time) {
  iteration_monitor_.record_iteration(start_time, end_time);
  if (end_time - start_time < kStallThreshold || end_time < next_stall_log_time_) return;
  next_stall_log_time_ = end_time + kStallLogInterval;
  spdlog::warn("an iteration of the event loop took {} ms", (end_time - start_time) / 1ms);
}

void EpollEventLoop::take_posted_tasks(std::vector<Task>& tasks) {
  const std::lock_guard lock(posted_mutex_);
  has_posted_tasks_ = false;
  tasks.swap(posted_tasks_);
}

void EpollEventLoop::run_posted_tasks() {
  if (!has_posted_tasks_) return;
  take_posted_tasks(running_tasks_);
  for (Task& task : running_tasks_) {
    if (!failure_reason_) task();
  }
  running_tasks_.clear();
}

void EpollEventLoop::run_due_timers() {
  // After a pause, timeouts must not fire before the replies that arrived meanwhile are read.
  if (timers_.get_next_deadline() < iteration_time_ - kStallThreshold) {
    if (!catch_up_deadline_) {
      catch_up_deadline_ = iteration_time_ + kMaxCatchUpDuration;
      return;
    }
    if (event_count_ > 0 && iteration_time_ < *catch_up_deadline_) return;
  }
  catch_up_deadline_.reset();
  while (timers_.get_next_deadline() <= iteration_time_ && !failure_reason_) timers_.pop_task()();
}

void EpollEventLoop::run_deferred_tasks() {
  for (int round = 0; round < kMaxDeferredRounds && !deferred_tasks_.empty(); ++round) {
    running_tasks_.swap(deferred_tasks_);
    for (Task& task : running_tasks_) {
      if (!failure_reason_) task();
    }
    running_tasks_.clear();
  }
}

void EpollEventLoop::flush_watchers() {
  // Requests made during a flush are served in the next iteration.
  const std::size_t request_count = flush_requests_.size();
  for (std::size_t index = 0; index < request_count && !failure_reason_; ++index) {
    if (DescriptorWatcher* watcher = find_watcher(flush_requests_[index])) watcher->flush_output();
  }
  flush_requests_.erase(flush_requests_.begin(), flush_requests_.begin() + request_count);
}

}  // namespace epochgraph
