// Preloaded into one process, to give it a sick disk. AUDIT_DISK names a file with two numbers: the milliseconds that
// are added to each sync of the log, or -1 if each fails, and whether the syncs of the store do not finish.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

struct sickness { int milliseconds, is_stuck; };

static struct sickness sickness(void) {
    struct sickness now = {0, 0};
    FILE *file = fopen(getenv("AUDIT_DISK"), "r");
    if (!file) return now;
    if (fscanf(file, "%d %d", &now.milliseconds, &now.is_stuck) != 2) abort();
    fclose(file);
    return now;
}

static int is_in_store(int fd) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/");
}

int fdatasync(int fd) {
    int milliseconds = sickness().milliseconds;
    if (milliseconds < 0) {
        errno = EIO;
        return -1;
    }
    if (milliseconds) usleep(1000 * milliseconds);
    return syscall(SYS_fdatasync, fd);
}

int fsync(int fd) {
    while (sickness().is_stuck && is_in_store(fd)) usleep(10000);
    return syscall(SYS_fsync, fd);
}
