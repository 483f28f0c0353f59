/* For LD_PRELOAD: a process's syncs wait for as long as the file $SYNC_FLAG.PID exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int later(long call, int file) {
  char flag[300];
  snprintf(flag, sizeof flag, "%s.%d", getenv("SYNC_FLAG"), getpid());
  while (access(flag, F_OK) == 0) usleep(5000);
  return syscall(call, file);
}
int fsync(int file) { return later(SYS_fsync, file); }
int fdatasync(int file) { return later(SYS_fdatasync, file); }
