/* An LD_PRELOAD library that gives each `anabranch server` a cloud disk and a page cache that evicts idle
 * pages, while its files are on tmpfs. Other processes, index buckets and bulk threads are not delayed.
 *
 *   cc -shared -fPIC -O2 -o /tmp/slow_reads.so benchmarks/slow_reads.c -ldl
 *   LD_PRELOAD=/tmp/slow_reads.so fleet throughput --work-directory /dev/shm --limit cache_mib=64 ...
 *
 * SLOW_READ_MICROSECONDS  The latency of a read [default: 1000]
 * SLOW_READS_PER_SECOND   The most reads of one node [default: 3000]
 * SLOW_READ_IDLE_SECONDS  The time after which an unused page is evicted [default: 5] */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_LENGTH = 4096, BUCKET_LENGTH = 512, SLOT_COUNT = 1 << 23, DESCRIPTOR_COUNT = 1 << 16 };
/* A disk lends this much of its quota, in microseconds. */
enum { BURST_DURATION = 100000 };

/* For each page, by a hash of its file and index, the time of its last use or of the end of its read. */
static int64_t page_times[SLOT_COUNT];
/* For each descriptor, the inode of its segment, -1 for another file, or 0 if that is unknown. */
static int64_t inodes[DESCRIPTOR_COUNT];
static int64_t latency, read_interval, idle_duration, next_read_time;
static int is_server;

#define LOAD_NEXT(name)              \
    static __typeof__(name) *next;   \
    if (!next) next = dlsym(RTLD_NEXT, #name)

static int64_t read_setting(const char *name, int64_t default_value) {
    return getenv(name) ? atoll(getenv(name)) : default_value;
}

__attribute__((constructor)) static void read_settings(int argument_count, char **arguments) {
    is_server = argument_count > 1 && strcmp(arguments[1], "server") == 0;
    latency = read_setting("SLOW_READ_MICROSECONDS", 1000);
    read_interval = 1000000 / read_setting("SLOW_READS_PER_SECOND", 3000);
    idle_duration = 1000000 * read_setting("SLOW_READ_IDLE_SECONDS", 5);
}

static int64_t get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

/* Returns the inode of `descriptor`, or -1 unless it is a segment of a server. */
static int64_t find_inode(int descriptor) {
    if (!is_server || descriptor < 0 || descriptor >= DESCRIPTOR_COUNT) return -1;
    if (inodes[descriptor] == 0) {
        char link[32], path[4096] = "";
        struct stat status;
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        int is_segment = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/segments/") &&
                         fstat(descriptor, &status) == 0;
        inodes[descriptor] = is_segment ? (int64_t)status.st_ino : -1;
    }
    return inodes[descriptor];
}

static int64_t schedule_read(int64_t time) {
    int64_t previous = next_read_time, start;
    do start = previous > time - BURST_DURATION ? previous : time - BURST_DURATION;
    while (!__atomic_compare_exchange_n(&next_read_time, &previous, start + read_interval, 0,
                                        __ATOMIC_RELAXED, __ATOMIC_RELAXED));
    return (start > time ? start : time) + latency;
}

enum access { READ, PROBE, WRITE };

/* Returns the microseconds until the pages of a range are cached. A probe starts no read. */
static int64_t access_range(int descriptor, off_t offset, size_t length, enum access access) {
    int64_t inode = find_inode(descriptor), time = get_time(), end_time = time, read_time = 0;
    if (inode < 0 || length == BUCKET_LENGTH || length == 0) return 0;
    if (access != WRITE && sched_getscheduler(0) != SCHED_OTHER) return 0;
    for (uint64_t page = offset / PAGE_LENGTH; page <= (offset + length - 1) / PAGE_LENGTH; page++) {
        int64_t *page_time = &page_times[(inode * 0x9e3779b97f4a7c15 + page) % SLOT_COUNT];
        if (access != WRITE && *page_time < time - idle_duration) {
            if (access == PROBE) return latency;
            *page_time = read_time = read_time ? read_time : schedule_read(time);
        }
        if (*page_time < time) *page_time = time;
        if (*page_time > end_time) end_time = *page_time;
    }
    return end_time - time;
}

int close(int descriptor) {
    LOAD_NEXT(close);
    if (descriptor >= 0 && descriptor < DESCRIPTOR_COUNT) inodes[descriptor] = 0;
    return next(descriptor);
}

ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    LOAD_NEXT(pread64);
    int64_t delay = access_range(descriptor, offset, length, READ);
    if (delay > 0) usleep(delay);
    return next(descriptor, data, length, offset);
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    LOAD_NEXT(pwrite64);
    if (find_inode(descriptor) >= 0 && !(fcntl(descriptor, F_GETFL) & O_DIRECT))
        access_range(descriptor, offset, length, WRITE);
    return next(descriptor, data, length, offset);
}

int posix_fadvise(int descriptor, off_t offset, off_t length, int advice) {
    LOAD_NEXT(posix_fadvise);
    if (advice == POSIX_FADV_WILLNEED) access_range(descriptor, offset, length, READ);
    return next(descriptor, offset, length, advice);
}

/* The store calls `preadv2` by its number, with one buffer and `RWF_NOWAIT`. */
long syscall(long number, ...) {
    LOAD_NEXT(syscall);
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    if (number == SYS_preadv2 && is_server) {
        const struct iovec *buffer = (const struct iovec *)arguments[1];
        if (access_range(arguments[0], arguments[3], buffer->iov_len, PROBE) > 0) return errno = EAGAIN, -1;
        /* tmpfs refuses the flag. */
        arguments[5] = 0;
    }
    return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
