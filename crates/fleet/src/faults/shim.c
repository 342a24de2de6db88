/* An LD_PRELOAD library for the processes that `fleet faults` starts.
 *
 * FLEET_PORT_MAP ("PORT:PROXY_PORT,...") redirects IPv4 connections to proxies on 127.0.0.1.
 * FLEET_CONTROL_FILE names a `struct control`, which the driver rewrites while the process runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t clock_offset_seconds;
    int64_t is_disk_full;
    /* Written by the processes, to show the driver that a fault took effect. */
    uint64_t shifted_time_count;
    uint64_t failed_write_count;
};

static struct control default_control;
static volatile struct control *control = &default_control;

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FLEET_CONTROL_FILE");
    if (!path) return;
    int descriptor = open(path, O_RDWR | O_CLOEXEC);
    void *mapping =
        mmap(NULL, sizeof(struct control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) {
        perror(path);
        abort();
    }
    close(descriptor);
    control = mapping;
}

/* Declares `next` as the C library's definition of `name`. */
#define LOAD_NEXT(name)              \
    static __typeof__(name) *next;   \
    if (!next) next = dlsym(RTLD_NEXT, #name)

#define INCREMENT(counter) __atomic_fetch_add(&control->counter, 1, __ATOMIC_RELAXED)

int clock_gettime(clockid_t clock, struct timespec *time) {
    LOAD_NEXT(clock_gettime);
    int result = next(clock, time);
    int64_t offset = control->clock_offset_seconds;
    if (result == 0 && offset != 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += offset;
        INCREMENT(shifted_time_count);
    }
    return result;
}

int connect(int descriptor, __CONST_SOCKADDR_ARG argument, socklen_t length) {
    LOAD_NEXT(connect);
    const struct sockaddr_in *address = argument.__sockaddr_in__;
    if (length < sizeof *address || address->sin_family != AF_INET)
        return next(descriptor, argument, length);
    struct sockaddr_in target = *address;
    const char *map = getenv("FLEET_PORT_MAP");
    unsigned short port, proxy_port;
    for (int size; map && sscanf(map, "%hu:%hu,%n", &port, &proxy_port, &size) == 2; map += size)
        if (address->sin_port == htons(port)) {
            target.sin_port = htons(proxy_port);
            target.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
        }
    return next(descriptor, (const struct sockaddr *)&target, sizeof target);
}

/* Whether a write to `descriptor` fails. Standard output and error keep working, for the log. */
static int is_out_of_space(int descriptor) {
    struct stat status;
    return control->is_disk_full && descriptor > STDERR_FILENO &&
           fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

#define FAIL_ON_FULL_DISK(type, name, parameters, arguments) \
    type name parameters {                                   \
        LOAD_NEXT(name);                                     \
        if (!is_out_of_space(file)) return next arguments;   \
        INCREMENT(failed_write_count);                       \
        errno = ENOSPC;                                      \
        return -1;                                           \
    }

FAIL_ON_FULL_DISK(ssize_t, write, (int file, const void *data, size_t size), (file, data, size))
FAIL_ON_FULL_DISK(ssize_t, writev, (int file, const struct iovec *parts, int count),
                  (file, parts, count))
FAIL_ON_FULL_DISK(ssize_t, pwrite, (int file, const void *data, size_t size, off_t offset),
                  (file, data, size, offset))
FAIL_ON_FULL_DISK(ssize_t, pwrite64, (int file, const void *data, size_t size, off64_t offset),
                  (file, data, size, offset))
FAIL_ON_FULL_DISK(int, fallocate, (int file, int mode, off_t offset, off_t size),
                  (file, mode, offset, size))
FAIL_ON_FULL_DISK(int, fallocate64, (int file, int mode, off64_t offset, off64_t size),
                  (file, mode, offset, size))
