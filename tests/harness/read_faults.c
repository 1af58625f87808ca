// A library for LD_PRELOAD. Reads fail with EIO if UNREADABLE_PATH names their file, until it is
// replaced, or if it names a directory above their file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct stat unreadable_status;
static const char* unreadable_path;

__attribute__((constructor)) static void find_unreadable_path(void) {
  unreadable_path = getenv("UNREADABLE_PATH");
  // The open descriptor prevents the reuse of the inode number.
  fstat(open(unreadable_path, O_RDONLY | O_CLOEXEC), &unreadable_status);
}

static int is_unreadable(int descriptor) {
  if (S_ISDIR(unreadable_status.st_mode)) {
    char link_path[64];
    char path[PATH_MAX] = {0};
    snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof(path) - 1) > 0 && strstr(path, unreadable_path) == path;
  }
  struct stat status;
  return fstat(descriptor, &status) == 0 && status.st_ino == unreadable_status.st_ino &&
         status.st_dev == unreadable_status.st_dev;
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (is_unreadable(descriptor)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}
