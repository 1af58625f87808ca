// A library for LD_PRELOAD. Each environment variable injects one fault:
//   SYNC_DELAY_MS         precedes each fdatasync.
//   UNREADABLE_PATH       names a file whose reads fail with EIO, until it is replaced.
//   RESOLVER_BLOCK_PATH   names a file. getaddrinfo of "localhost" waits while it exists, and
//                         appends a byte to it first.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct stat unreadable_status;

__attribute__((constructor)) static void find_unreadable_file(void) {
  const char* path = getenv("UNREADABLE_PATH");
  // The open descriptor prevents the reuse of the inode number.
  if (path) fstat(open(path, O_RDONLY | O_CLOEXEC), &unreadable_status);
}

int fdatasync(int descriptor) {
  const char* delay_ms = getenv("SYNC_DELAY_MS");
  if (delay_ms) usleep(1000 * atoi(delay_ms));
  return (int)syscall(SYS_fdatasync, descriptor);
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_ino == unreadable_status.st_ino &&
      status.st_dev == unreadable_status.st_dev) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  const char* path = getenv("RESOLVER_BLOCK_PATH");
  if (path && host && strcmp(host, "localhost") == 0) {
    const int file = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (file >= 0 && (write(file, "x", 1) != 1 || close(file) != 0)) abort();
    while (access(path, F_OK) == 0) usleep(10000);
  }
  __typeof__(getaddrinfo)* resolve_address = dlsym(RTLD_NEXT, "getaddrinfo");
  return resolve_address(host, service, hints, result);
}
