// Shifts the time of day of a process, and makes its syncs fail. See preload.rs.
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// The layout of the file FAULT_FILE, which the test changes while the process runs.
static const volatile struct faults {
    int64_t clock_offset_seconds;
    int64_t fails_syncs;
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
    if (!faults->fails_syncs) return syscall(syscall_number, descriptor);
    errno = EIO;
    return -1;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
