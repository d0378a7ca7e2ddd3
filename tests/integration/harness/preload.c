// Shifts the time of day of a process, injects disk faults into it, and delays its large messages. See preload.rs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum disk_state { HEALTHY, FAILING_SYNCS, BLOCKED_SYNCS, FULL };
enum process_fault { NO_FAULT, BLOCKED_READS, FATAL_READS, FATAL_MERGES, REFUSED_CONNECTIONS };

// The layout of the file FAULT_FILE, which the test changes while the process runs.
static const volatile struct faults {
    int64_t clock_offset_seconds;
    int64_t disk_state;
    // The process kills itself in place of the sync with this number. The first has the number 1.
    int64_t fatal_sync_number;
    // Unless this is 0, a thread blocks at a socket descriptor from which the process has since received more bytes.
    int64_t max_received_bytes;
    int64_t process_fault;
} *faults;

__attribute__((constructor)) static void map_fault_file(void) {
    faults = mmap(NULL, sizeof *faults, PROT_READ, MAP_SHARED, open(getenv("FAULT_FILE"), O_RDONLY), 0);
    if (faults == MAP_FAILED) abort();
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += faults->clock_offset_seconds;
    return result;
}

static int sync_file(long syscall_number, int descriptor) {
    static _Atomic int64_t sync_count;
    if (++sync_count == faults->fatal_sync_number) raise(SIGKILL);
    while (faults->disk_state == BLOCKED_SYNCS) usleep(10000);
    if (faults->disk_state != FAILING_SYNCS) return syscall(syscall_number, descriptor);
    errno = EIO;
    return -1;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

// On a full disk, no file other than the standard error grows.
static int lacks_space(int descriptor, off64_t offset, size_t length) {
    struct stat status;
    if (faults->disk_state != FULL || descriptor == STDERR_FILENO || fstat(descriptor, &status) != 0) return 0;
    if (!S_ISREG(status.st_mode) || offset + (off64_t)length <= status.st_size) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int descriptor, const void *data, size_t length) {
    if (faults->disk_state == FULL && lacks_space(descriptor, lseek64(descriptor, 0, SEEK_CUR), length)) return -1;
    return syscall(SYS_write, descriptor, data, length);
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    return lacks_space(descriptor, offset, length) ? -1 : syscall(SYS_pwrite64, descriptor, data, length, offset);
}

static int is_data_file(int descriptor) {
    char link_path[64], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/data/") && !strstr(path, "/index/");
}

ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    if (faults->process_fault == FATAL_READS && is_data_file(descriptor)) raise(SIGKILL);
    while (faults->process_fault == BLOCKED_READS && is_data_file(descriptor)) usleep(10000);
    return syscall(SYS_pread64, descriptor, data, length, offset);
}

int pthread_attr_setstacksize(pthread_attr_t *attributes, size_t size) {
    if (faults->process_fault == FATAL_MERGES && size > 16 << 20) raise(SIGKILL);
    int (*set_size)(pthread_attr_t *, size_t) = dlsym(RTLD_NEXT, "pthread_attr_setstacksize");
    return set_size(attributes, size);
}

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    if (faults->process_fault != REFUSED_CONNECTIONS) return syscall(SYS_connect, descriptor, address, length);
    errno = ECONNREFUSED;
    return -1;
}

ssize_t recv(int descriptor, void *data, size_t length, int flags) {
    enum { COUNTER_COUNT = 4096 };
    static _Atomic int64_t byte_counts[COUNTER_COUNT];
    _Atomic int64_t *byte_count = &byte_counts[descriptor % COUNTER_COUNT];
    while (faults->max_received_bytes != 0 && *byte_count > faults->max_received_bytes) usleep(10000);
    ssize_t result = syscall(SYS_recvfrom, descriptor, data, length, flags, NULL, NULL);
    if (faults->max_received_bytes != 0 && result > 0) *byte_count += result;
    return result;
}
