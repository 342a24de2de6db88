// A FUSE file system with one file, `disk`, that has the quota of a cloud disk.
//
// Reads and writes each get a quota of bytes and of requests for every 100 ms, and wait in the order of
// their arrival once it is used up. A flush is a write request. The data is in BACKING_FILE.
// The quota applies while BACKING_FILE.capped exists.
//
//   cc -O2 capped_disk.c $(pkg-config --cflags --libs fuse3) -o capped_disk
//   truncate -s 12G image && touch image.capped && mkdir fuse data
//   ./capped_disk image 125 3000 fuse &
//   device=$(losetup -f --show --direct-io=on fuse/disk)
//   mkfs.ext4 -O ^has_journal "$device" && mount "$device" data
#define _GNU_SOURCE
#define FUSE_USE_VERSION 312
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { PERIODS_PER_SECOND = 10, PERIOD_NANOSECONDS = 1000000000 / PERIODS_PER_SECOND };

struct quota {
    pthread_mutex_t mutex;
    long period, byte_count, request_count;
    int is_enabled;
};

static struct quota read_quota = {PTHREAD_MUTEX_INITIALIZER}, write_quota = {PTHREAD_MUTEX_INITIALIZER};
static long max_byte_count, max_request_count;
static int backing_file;
static char *marker_path;

static void wait_for_quota(struct quota *quota, long length) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long period = time.tv_sec * PERIODS_PER_SECOND + time.tv_nsec / PERIOD_NANOSECONDS;
    pthread_mutex_lock(&quota->mutex);
    if (period > quota->period) {
        quota->period = period;
        quota->byte_count = quota->request_count = 0;
        quota->is_enabled = access(marker_path, F_OK) == 0;
    }
    if (quota->is_enabled && (quota->byte_count >= max_byte_count || quota->request_count >= max_request_count)) {
        quota->period++;
        quota->byte_count = quota->byte_count > max_byte_count ? quota->byte_count - max_byte_count : 0;
        quota->request_count = 0;
    }
    quota->byte_count += length;
    quota->request_count++;
    long start_period = quota->period;
    pthread_mutex_unlock(&quota->mutex);
    time = (struct timespec){start_period / PERIODS_PER_SECOND, start_period % PERIODS_PER_SECOND * PERIOD_NANOSECONDS};
    if (start_period > period) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *info) {
    if (strcmp(path, "/disk") == 0) return fstat(backing_file, status) ? -errno : 0;
    *status = (struct stat){.st_mode = S_IFDIR | 0700, .st_nlink = 2};
    return strcmp(path, "/") == 0 ? 0 : -ENOENT;
}


static int read_range(const char *path, char *buffer, size_t length, off_t offset, struct fuse_file_info *info) {
    wait_for_quota(&read_quota, length);
    ssize_t result = pread(backing_file, buffer, length, offset);
    return result < 0 ? -errno : result;
}

static int write_range(const char *path, const char *bytes, size_t length, off_t offset, struct fuse_file_info *info) {
    wait_for_quota(&write_quota, length);
    ssize_t result = pwrite(backing_file, bytes, length, offset);
    return result < 0 ? -errno : result;
}

static int sync_file(const char *path, int is_data_only, struct fuse_file_info *info) {
    wait_for_quota(&write_quota, 0);
    return 0;
}

static void *initialize(struct fuse_conn_info *connection, struct fuse_config *config) {
    connection->max_background = connection->congestion_threshold = 256;
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5 || (backing_file = open(arguments[1], O_RDWR)) < 0 ||
        asprintf(&marker_path, "%s.capped", arguments[1]) < 0) {
        fprintf(stderr, "usage: capped_disk BACKING_FILE MIB_PER_SECOND REQUESTS_PER_SECOND MOUNT_POINT\n");
        return 2;
    }
    max_byte_count = (atol(arguments[2]) << 20) / PERIODS_PER_SECOND;
    max_request_count = atol(arguments[3]) / PERIODS_PER_SECOND;
    struct fuse_operations operations = {.init = initialize, .getattr = get_attributes, .read = read_range, .write = write_range, .fsync = sync_file};
    char *options[] = {arguments[0], "-f", "-o", "max_threads=256", arguments[4]};
    return fuse_main(5, options, &operations, NULL);
}
