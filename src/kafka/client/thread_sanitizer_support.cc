// librdkafka is not instrumented, so ThreadSanitizer does not see its atomic reference counts, and
// releasing a fetch buffer or a lock looks like a race. This ignores its own calls to libc.
// That hides its mutexes too, so the buffers that its codecs write must be ignored as well. Those
// reports have no frame of librdkafka, so they are ignored by process: only `epochgraph node` reads
// topics, and the other commands use the codecs for backups and gzip files.
#ifdef __SANITIZE_THREAD__

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace {

// Runs while the sanitizer initializes, so it must not call a function that it intercepts.
__attribute__((no_sanitize("thread"))) bool is_node_process() {
  static char arguments[4096];
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/self/cmdline", O_RDONLY);
  const long size = syscall(SYS_read, file, arguments, sizeof(arguments));
  syscall(SYS_close, file);
  const volatile char* text = arguments;  // Prevents the replacement of a loop with strlen.
  long offset = 0;
  while (offset < size && text[offset] != '\0') ++offset;
  for (const char expected : "node") {
    if (++offset >= size || text[offset] != expected) return false;
  }
  return true;
}

}  // namespace

extern "C" const char kLibrdkafkaSuppression[] = "called_from_lib:librdkafka.so\n";

extern "C" __attribute__((no_sanitize("thread"))) const char* __tsan_default_suppressions() {
  return is_node_process()
             ? "called_from_lib:librdkafka.so\nrace:liblz4.so\nrace:libzstd.so\nrace:libz.so\n"
             : kLibrdkafkaSuppression;
}

#endif
