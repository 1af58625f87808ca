// A library for LD_PRELOAD. It shifts one process's clocks by the `struct offsets` in the file
// $CLOCK_OFFSET_PATH, which may change while the process runs. libfaketime cannot be used, because
// it deadlocks with jemalloc at start-up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct offsets {
  int64_t wall_seconds;        // Added to CLOCK_REALTIME.
  int64_t frozen_nanoseconds;  // Subtracted from CLOCK_MONOTONIC and CLOCK_BOOTTIME.
};

static int (*read_real_clock)(clockid_t, struct timespec*);
static int (*wait_on_real_clock)(pthread_cond_t*, pthread_mutex_t*, clockid_t,
                                 const struct timespec*);
static const volatile struct offsets* offsets;

__attribute__((constructor)) static void map_offset_file(void) {
  const int file = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
  offsets = mmap(NULL, sizeof(*offsets), PROT_READ, MAP_SHARED, file, 0);
  if (offsets == MAP_FAILED) abort();
  close(file);
  wait_on_real_clock = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static struct timespec add_nanoseconds(struct timespec time, int64_t nanoseconds) {
  const int64_t total = time.tv_sec * 1000000000 + time.tv_nsec + nanoseconds;
  return (struct timespec){total / 1000000000, total % 1000000000};
}

int clock_gettime(clockid_t clock_id, struct timespec* result) {
  // jemalloc reads the clock before the constructor runs.
  if (!read_real_clock) return (int)syscall(SYS_clock_gettime, clock_id, result);
  int64_t frozen_nanoseconds;
  do {  // A pause between the two reads would make the clock jump.
    frozen_nanoseconds = offsets->frozen_nanoseconds;
    if (read_real_clock(clock_id, result) != 0) return -1;
  } while (frozen_nanoseconds != offsets->frozen_nanoseconds);
  if (clock_id == CLOCK_REALTIME) result->tv_sec += offsets->wall_seconds;
  if (clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_BOOTTIME)
    *result = add_nanoseconds(*result, -frozen_nanoseconds);
  return 0;
}

// The kernel compares `deadline` with the real clock.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                           const struct timespec* deadline) {
  const struct timespec real_deadline =
      add_nanoseconds(*deadline, clock_id == CLOCK_MONOTONIC ? offsets->frozen_nanoseconds : 0);
  return wait_on_real_clock(condition, mutex, clock_id, &real_deadline);
}
