// A library for LD_PRELOAD. Reads of the file UNREADABLE_PATH fail with EIO, until it is replaced.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct stat unreadable_status;

__attribute__((constructor)) static void find_unreadable_file(void) {
  // The open descriptor prevents the reuse of the inode number.
  fstat(open(getenv("UNREADABLE_PATH"), O_RDONLY | O_CLOEXEC), &unreadable_status);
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
