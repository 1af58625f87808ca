#include "io/epoll_event_loop.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <ctime>

#include "base/shared_latch.h"
#include "base/spin_wait.h"
#include "io/thread_scheduling.h"
#include "io/worker_pool.h"

#include <fstream>

namespace epochgraph {
namespace {

// A timer that is overdue by this much indicates that the process was paused.
constexpr Duration kStallThreshold = 50ms;
constexpr Duration kStallLogInterval = 1s;
constexpr Duration kMaxCatchUpDuration = 5ms;
constexpr Duration kMaxPollDuration = 1h;
constexpr Duration kLongPollDuration = 5ms;
// A poll takes under a microsecond, and an interrupt's work some tens.
constexpr Duration kMinPollGap = 200us;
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
  const std::optional<Status> status = run_until_taken_over();
  GRAPH_CHECK(status.has_value(), "another thread took over a loop in run_until_stopped");
  return *status;
}

std::optional<Status> EpollEventLoop::run_until_taken_over() {
  attach_cpu_clock();
  iteration_time_ = get_time();
  while (!failure_reason_ && !is_stop_requested_) {
    if (!run_iteration(MonotonicTime::max())) return std::nullopt;
  }
  is_stop_requested_ = false;
  // An earlier thread of the loop may still wait for events.
  wake_loop();
  if (failure_reason_) return Status(Error{ErrorCode::kInternal, *failure_reason_, {}});
  return Status();
}

bool EpollEventLoop::try_take_over(Duration delay) {
  const std::uint64_t phase = phase_;
  return phase % 2 == 0 && has_ready_work() &&
         !spin_until([&] { return phase_.load(std::memory_order_relaxed) != phase; }, delay) &&
         try_end_wait(phase);
}

bool EpollEventLoop::has_ready_work() const {
  pollfd request{epoll_descriptor_.get_number(), POLLIN, 0};
  return has_posted_tasks_ || get_time() >= wake_time_.load(std::memory_order_relaxed) ||
         poll(&request, 1, 0) > 0;
}

void EpollEventLoop::attach_cpu_clock() {
  if (cpu_clock_) cpu_clock_offset_ += read_clock(*cpu_clock_);
  pthread_getcpuclockid(pthread_self(), &cpu_clock_.emplace());
  cpu_clock_offset_ -= read_clock(*cpu_clock_);
}

Duration EpollEventLoop::get_work_cpu_time() const {
  if (!cpu_clock_) return {};
  return cpu_clock_offset_ + read_clock(*cpu_clock_) - get_busy_poll_time() +
         get_stolen_poll_time();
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

bool EpollEventLoop::run_iteration(MonotonicTime latest_wake_time) {
  ++iteration_count_;
  if (!wait_for_events(latest_wake_time)) return false;
  const std::uint64_t initial_sleep_count = get_thread_latch_counts().sleep_count;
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
  latch_sleep_count_ += get_thread_latch_counts().sleep_count - initial_sleep_count;
  return true;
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

bool EpollEventLoop::wait_for_events(MonotonicTime latest_wake_time) {
  Duration timeout{};
  MonotonicTime start_time;
  if (deferred_tasks_.empty() && background_tasks_.empty() && flush_requests_.empty()) {
    is_waiting_ = true;
    if (!has_posted_tasks_) {
      const MonotonicTime wake_time = std::min(latest_wake_time, timers_.get_next_deadline());
      start_time = get_time();
      timeout = std::clamp(wake_time - start_time, Duration(), kMaxPollDuration);
    }
  }
  sleep_time_ = timeout > Duration() ? std::optional(start_time) : std::nullopt;
  Duration busy_duration = busy_poll_policy_ ? busy_poll_policy_->get_poll_duration() : Duration();
  if (is_long_polling()) busy_duration = kLongPollDuration;
  busy_duration = std::min(busy_duration, timeout);
  wake_time_.store(start_time + timeout, std::memory_order_relaxed);
  const std::uint64_t wait_phase = ++phase_;

  EventArray events;  // NOLINT(cppcoreguidelines-pro-type-member-init): 12 KiB for each iteration
  int event_count = 0;
  if (busy_duration > Duration())
    event_count = spin_for_events(events, start_time + busy_duration, wait_phase);
  if (event_count <= 0 && phase_ == wait_phase)
    event_count = poll_events(events, timeout - busy_duration);
  if (!try_end_wait(wait_phase)) {
    // The new thread receives the level-triggered events again, but not this one.
    wake_loop();
    return false;
  }
  event_count_ = std::max(event_count, 0);
  std::copy_n(events.begin(), event_count_, events_.begin());
  return true;
}

bool EpollEventLoop::try_end_wait(std::uint64_t wait_phase) {
  if (!phase_.compare_exchange_strong(wait_phase, wait_phase + 1)) return false;
  is_waiting_.store(false, std::memory_order_relaxed);
  const MonotonicTime previous_time = std::exchange(iteration_time_, get_time());
  if (sleep_time_) idle_time_ += iteration_time_ - *sleep_time_;
  if (sleep_time_ && busy_poll_policy_)
    busy_poll_policy_->record_wait(iteration_time_ - *sleep_time_);
  record_iteration(previous_time, sleep_time_.value_or(iteration_time_));
  return true;
}

int EpollEventLoop::spin_for_events(EventArray& events, MonotonicTime end_time,
                                    std::uint64_t wait_phase) {
  MonotonicTime now = get_time();
  std::int64_t switch_count = count_context_switches();
  Duration poll_time{};
  int event_count = 0;
  while (event_count <= 0 && now < end_time && phase_ == wait_phase) {
    event_count = poll_events(events, {});
    const MonotonicTime previous_time = std::exchange(now, get_time());
    if (now - previous_time >= kMinPollGap) {
      const std::int64_t previous_count = std::exchange(switch_count, count_context_switches());
      if (switch_count != previous_count) continue;
      stolen_poll_ns_ += (now - previous_time) / 1ns;
    }
    poll_time += now - previous_time;
  }
  busy_poll_ns_ += poll_time / 1ns;
  return event_count;
}

int EpollEventLoop::poll_events(EventArray& events, Duration timeout) {
  if (!has_precise_poll_) {
    const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    return epoll_wait(epoll_descriptor_.get_number(), events.data(), kMaxEventsPerPoll,
                      static_cast<int>(timeout_ms));
  }
  const timespec precise_timeout{timeout / 1s, (timeout % 1s).count()};
  const int event_count = epoll_pwait2(epoll_descriptor_.get_number(), events.data(),
                                       kMaxEventsPerPoll, &precise_timeout, nullptr);
  // Kernels before 5.11 and some seccomp filters lack epoll_pwait2.
  if (event_count < 0 && errno != EINTR) has_precise_poll_ = false;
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
