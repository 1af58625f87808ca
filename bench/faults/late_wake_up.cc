// A library for LD_PRELOAD that models a busy hypervisor, which delays a virtual CPU when it wakes
// up. The file named by EPOCHGRAPH_WAKEUP_DELAY_FILE holds two native 32-bit integers, which may
// change at any time: the percentage of wake-ups that are late, and their mean delay in
// microseconds. Delays are exponential and independent. A thread that does not sleep is not
// delayed.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <random>

namespace {

using Clock = std::chrono::steady_clock;

// A call that returns sooner has not slept.
constexpr std::chrono::microseconds kMinSleepDuration(20);

struct DelaySettings {
  std::int32_t late_percent;
  std::int32_t mean_delay_us;
};

const volatile DelaySettings* map_settings() {
  const char* path = secure_getenv("EPOCHGRAPH_WAKEUP_DELAY_FILE");
  if (path == nullptr) return nullptr;
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(DelaySettings), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  return mapping == MAP_FAILED ? nullptr : static_cast<const DelaySettings*>(mapping);
}

// `held_mutex`, unless null, is released during the delay.
template <typename Wait>
int wait_and_delay(Wait wait, pthread_mutex_t* held_mutex = nullptr) {
  static const volatile DelaySettings* const settings = map_settings();
  if (settings == nullptr || settings->late_percent == 0) return wait();
  const Clock::time_point start_time = Clock::now();
  const int result = wait();
  thread_local std::mt19937 generator(gettid());
  if (Clock::now() - start_time < kMinSleepDuration ||
      std::uniform_int_distribution(0, 99)(generator) >= settings->late_percent) {
    return result;
  }
  const int error_number = errno;
  const auto delay_ns = static_cast<std::int64_t>(
      1000 * std::exponential_distribution()(generator) * settings->mean_delay_us);
  const timespec delay{delay_ns / 1'000'000'000, delay_ns % 1'000'000'000};
  if (held_mutex != nullptr) pthread_mutex_unlock(held_mutex);
  syscall(SYS_nanosleep, &delay, nullptr);
  if (held_mutex != nullptr) pthread_mutex_lock(held_mutex);
  errno = error_number;
  return result;
}

template <typename Function>
Function* find_next_function(Function* /*replacement*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_pwait2(int descriptor, epoll_event* events, int max_count,
                            const timespec* timeout, const sigset_t* signals) {
  static auto* const next = find_next_function(epoll_pwait2, "epoll_pwait2");
  const auto wait = [&] { return next(descriptor, events, max_count, timeout, signals); };
  if (timeout != nullptr && timeout->tv_sec == 0 && timeout->tv_nsec == 0) return wait();
  return wait_and_delay(wait);
}

extern "C" int nanosleep(const timespec* duration, timespec* remainder) {
  static auto* const next = find_next_function(nanosleep, "nanosleep");
  return wait_and_delay([&] { return next(duration, remainder); });
}

extern "C" int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  static auto* const next = find_next_function(pthread_cond_wait, "pthread_cond_wait");
  return wait_and_delay([&] { return next(condition, mutex); }, mutex);
}

extern "C" int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                      clockid_t clock, const timespec* deadline) {
  static auto* const next = find_next_function(pthread_cond_clockwait, "pthread_cond_clockwait");
  return wait_and_delay([&] { return next(condition, mutex, clock, deadline); }, mutex);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
