// A library for LD_PRELOAD. It adds the 64-bit number of seconds in the file $CLOCK_OFFSET_PATH to
// one process's CLOCK_REALTIME. The number may change while the process runs. libfaketime cannot
// be used, because it deadlocks with jemalloc at start-up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec*);
static const volatile int64_t* offset_seconds;

__attribute__((constructor)) static void map_offset_file(void) {
  const int file = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof(*offset_seconds), PROT_READ, MAP_SHARED, file, 0);
  if (offset_seconds == MAP_FAILED) abort();
  close(file);
  read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock_id, struct timespec* result) {
  // jemalloc reads the clock before the constructor runs.
  if (!read_real_clock) return (int)syscall(SYS_clock_gettime, clock_id, result);
  const int status = read_real_clock(clock_id, result);
  if (status == 0 && clock_id == CLOCK_REALTIME) result->tv_sec += *offset_seconds;
  return status;
}
