// Preloaded into a node, this shifts its clocks by offsets that the test changes while it runs.
//
// libfaketime will not do for the monotonic clock. Rust hands absolute deadlines straight to the
// futex call, so after a jump of an hour every timed wait would last an hour longer.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

// In nanoseconds. clock.py maps the same file.
static struct {
    _Atomic int64_t wall, monotonic, monotonic_seen, has_misled;
} *offsets;

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_clock_nanosleep)(clockid_t, int, const struct timespec *, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void prepare(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_clock_nanosleep = dlsym(RTLD_NEXT, "clock_nanosleep");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    int file = open(getenv("CLOCK_OFFSETS"), O_RDWR);
    offsets = mmap(NULL, sizeof *offsets, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (offsets == MAP_FAILED) abort();
    close(file);
}

static int64_t offset_of(clockid_t clock) {
    switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
        return offsets->wall;
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_BOOTTIME: {
        int64_t offset = offsets->monotonic;
        if (offsets->monotonic_seen != offset) offsets->monotonic_seen = offset;
        return offset;
    }
    default:
        return 0;
    }
}

static struct timespec shifted(struct timespec time, int64_t offset) {
    __int128 sum = (__int128)time.tv_sec * SECOND + time.tv_nsec + offset;
    return sum < 0 ? (struct timespec){0, 0} : (struct timespec){sum / SECOND, sum % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime(clock, time);
    int64_t offset = offset_of(clock);
    if (result == 0) *time = shifted(*time, offset);
    if (offset && !offsets->has_misled) offsets->has_misled = 1;
    return result;
}

time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (out) *out = now.tv_sec;
    return now.tv_sec;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    struct timespec real = flags & TIMER_ABSTIME ? shifted(*time, -offset_of(clock)) : *time;
    return real_clock_nanosleep(clock, flags, &real, left);
}

long syscall(long number, ...) {
    long word[6];
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < 6; index++) word[index] = va_arg(arguments, long);
    va_end(arguments);

    struct timespec deadline;
    if (number == SYS_futex && ((int)word[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && word[3]) {
        clockid_t clock = word[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        deadline = shifted(*(struct timespec *)word[3], -offset_of(clock));
        word[3] = (long)&deadline;
    }
    return real_syscall(number, word[0], word[1], word[2], word[3], word[4], word[5]);
}
