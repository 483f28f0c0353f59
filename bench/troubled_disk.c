/* Preloaded into nodes. While the folder $DISK_TROUBLE holds a file of one of these names, that process's disk is:
 *
 *   full.PID   nearly full, though writes still succeed
 *   late.PID   taking 50 ms more for each sync
 *   slow.PID   doing 20 operations a second, where an operation is a sync or a write to the log
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static int is(const char *trouble) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s.%d", getenv("DISK_TROUBLE"), trouble, getpid());
  return access(path, F_OK) == 0;
}

static void take_turn(void) {
  static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
  if (!is("slow")) return;
  pthread_mutex_lock(&disk);
  usleep(1000000 / 20);
  pthread_mutex_unlock(&disk);
}

static void begin_sync(void) {
  if (is("late")) usleep(50000);
  take_turn();
}

int statvfs(const char *path, struct statvfs *system) {
  int result = REAL(statvfs)(path, system);
  if (is("full")) system->f_bavail = 100;
  return result;
}

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t offset) {
  return take_turn(), REAL(pwrite64)(fd, bytes, size, offset);
}

/* The log and its anchor are mostly written together, by a call that the C library does not name. */
long syscall(long number, ...) {
  static __typeof__(syscall) *real;
  long args[6];
  va_list list;
  va_start(list, number);
  for (int at = 0; at < 6; at++) args[at] = va_arg(list, long);
  va_end(list);
  for (int at = 0; number == SYS_io_submit && at < args[1]; at++) take_turn();
  if (!real) real = REAL(syscall);
  return real(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}

int fdatasync(int fd) { return begin_sync(), REAL(fdatasync)(fd); }

int fsync(int fd) { return begin_sync(), REAL(fsync)(fd); }
