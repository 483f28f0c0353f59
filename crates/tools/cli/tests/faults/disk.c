/* Preloaded into the nodes of a test. While the folder $DISK_TROUBLE holds a file of one of these names, the disk is:
 *
 *   low      nearly full, though writes still succeed
 *   full     without room for any write
 *   slow     taking 100 ms for each sync, at the first replica of checkouts alone
 *   hung     not finishing its syncs
 *   stuck    not finishing the store's syncs, though the log's go on
 *   broken   failing its syncs
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static int is(const char *trouble) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("DISK_TROUBLE"), trouble);
  return access(path, F_OK) == 0;
}

static int suffers_in(int fd, const char *trouble, const char *folder) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return is(trouble) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder);
}

/* Sockets, and the nodes' own messages, are spared. */
static int suffers(int fd, const char *trouble) { return suffers_in(fd, trouble, "/data/"); }

int statvfs(const char *path, struct statvfs *system) {
  int result = REAL(statvfs)(path, system);
  if (is("low")) system->f_bavail = 100;
  return result;
}

ssize_t write(int fd, const void *bytes, size_t size) {
  return suffers(fd, "full") ? (errno = ENOSPC, -1) : REAL(write)(fd, bytes, size);
}

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t offset) {
  return suffers(fd, "full") ? (errno = ENOSPC, -1) : REAL(pwrite64)(fd, bytes, size, offset);
}

/* The log and its anchor are mostly written together, by a call that the C library does not name. */
long syscall(long number, ...) {
  static __typeof__(syscall) *real;
  long args[6];
  va_list list;
  va_start(list, number);
  for (int at = 0; at < 6; at++) args[at] = va_arg(list, long);
  va_end(list);
  for (int at = 0; number == SYS_io_submit && at < args[1]; at++)
    if (suffers(((struct iocb **)args[2])[at]->aio_fildes, "full")) return errno = ENOSPC, -1;
  if (!real) real = REAL(syscall);
  return real(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}

int fdatasync(int fd) {
  if (suffers_in(fd, "slow", "/checkout-1")) usleep(100000);
  while (suffers(fd, "hung")) usleep(10000);
  return suffers(fd, "broken") ? (errno = EIO, -1) : REAL(fdatasync)(fd);
}

int fsync(int fd) {
  while (suffers_in(fd, "stuck", "/store/")) usleep(10000);
  return REAL(fsync)(fd);
}
