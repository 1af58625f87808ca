// Experiment only: time and event counters that a thread prints every two seconds.
#pragma once
#include <x86intrin.h>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#include <thread>
namespace epochgraph::probe {
struct alignas(64) Counter { std::atomic<std::uint64_t> count, sum, slow; };
inline std::mutex mutex;
inline std::map<std::string, Counter>& counters = *new std::map<std::string, Counter>;
inline std::atomic<int> knobs[10];
inline thread_local std::uint64_t lock_time, lock_wait, blocked_count;
inline Counter& get_counter(const char* name) {
  const std::lock_guard lock(mutex);
  if (counters.empty() && getenv("PROBE")) std::thread([] {
    const std::string base = getenv("PROBE");
    for (int tick = 0;; ++tick) {
      usleep(200000);
      if (FILE* f = fopen((base + ".knobs").c_str(), "r")) { for (auto& k : knobs) { int v; if (fscanf(f, "%d", &v) == 1) k = v; } fclose(f); }
      const std::lock_guard lock(mutex);
      FILE* f = fopen((base + ".tmp").c_str(), "w");
      fprintf(f, "time 0 %llu 0\n", __rdtsc());
      for (auto& [n, c] : counters) fprintf(f, "%s %lu %lu %lu\n", n.c_str(), c.count.load(), c.sum.load(), c.slow.load());
      fclose(f);
      rename((base + ".tmp").c_str(), (base + "." + std::to_string(getpid())).c_str());
    }
  }).detach();
  return counters[name];
}
inline void add(Counter& c, std::uint64_t t) { c.count.fetch_add(1, std::memory_order_relaxed); c.sum.fetch_add(t, std::memory_order_relaxed); if (t > 2600 * 200) c.slow += t; }
struct Timer { Counter& c; std::uint64_t start = __rdtsc(); ~Timer() { add(c, __rdtsc() - start); } };
}
#define PROBE_C(name) ([]() -> auto& { static auto& c = ::epochgraph::probe::get_counter(name); return c; }())
#define PROBE_CAT(a, b) a##b
#define PROBE_V(l) PROBE_CAT(probe_, l)
#define PROBE(name) ::epochgraph::probe::Timer PROBE_V(__LINE__){PROBE_C(name)}
#define PROBE_N(name, n) PROBE_C(name).count.fetch_add(n, std::memory_order_relaxed)
