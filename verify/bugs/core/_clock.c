// Preloaded into one process, to give it wrong clocks. AUDIT_CLOCK names a file that clocks.py keeps up to date.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

#define SECOND 1000000000LL

// Since the true monotonic time `since`, the clocks have run at `rate`. They were then out by `wall` and `steady`.
struct setting { int64_t since, wall, steady; double rate; };
struct control { int64_t current, readings; struct setting settings[2]; };

static volatile struct control *control;
static int (*true_clock)(clockid_t, struct timespec *);
static long (*true_syscall)(long, ...);

__attribute__((constructor)) static void begin(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    true_syscall = dlsym(RTLD_NEXT, "syscall");
    control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("AUDIT_CLOCK"), O_RDWR), 0);
    if (control == MAP_FAILED) abort();
}

static int64_t nanoseconds(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

static struct timespec timespec_of(int64_t time) { return (struct timespec){time / SECOND, time % SECOND}; }

static int64_t true_time(clockid_t clock) {
    struct timespec now;
    true_clock(clock, &now);
    return nanoseconds(&now);
}

static int64_t wrong_time(clockid_t clock) {
    static int64_t latest[CLOCK_BOOTTIME + 1];
    struct setting s = control->settings[control->current];
    int64_t now = true_time(CLOCK_MONOTONIC), drift = (now - s.since) * (s.rate - 1);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return true_time(clock) + s.wall + drift;
    // However wrong it is, a monotonic clock never goes back.
    int64_t time = (clock == CLOCK_MONOTONIC ? now : true_time(clock)) + s.steady + drift;
    int64_t seen = __atomic_load_n(&latest[clock], __ATOMIC_SEQ_CST);
    while (time > seen && !__atomic_compare_exchange_n(&latest[clock], &seen, time, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {}
    return time > seen ? time : seen;
}

int clock_gettime(clockid_t clock, struct timespec *out) {
    if (!control) begin();
    if (clock < 0 || clock > CLOCK_BOOTTIME || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID)
        return true_clock(clock, out);
    control->readings++;
    *out = timespec_of(wrong_time(clock));
    return 0;
}

// A wait lasts for as long as was asked. So one that is given as a deadline must be put back on the kernel's clock.
long syscall(long number, ...) {
    if (!control) begin();
    long a[6];
    va_list given;
    va_start(given, number);
    for (int n = 0; n < 6; n++) a[n] = va_arg(given, long);
    va_end(given);
    struct timespec deadline;
    if (number == SYS_futex && ((int)a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3]) {
        clockid_t clock = a[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        int64_t left = nanoseconds((struct timespec *)a[3]) - wrong_time(clock);
        deadline = timespec_of(true_time(clock) + (left > 0 ? left : 0));
        a[3] = (long)&deadline;
    }
    return true_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
