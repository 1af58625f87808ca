// A library for LD_PRELOAD. Each environment variable injects one fault:
//   SYNC_DELAY_MS         precedes each fdatasync.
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

int fdatasync(int descriptor) {
  const char* delay_ms = getenv("SYNC_DELAY_MS");
  if (delay_ms) usleep(1000 * atoi(delay_ms));
  return (int)syscall(SYS_fdatasync, descriptor);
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
