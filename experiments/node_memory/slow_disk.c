// LD_PRELOAD library that limits a node's segment writes to SLOW_DISK_MB_S megabytes a second, so that tmpfs acts as a
// slow disk. Build: cc -O2 -shared -fPIC -o slow_disk.so slow_disk.c
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Shorter writes, such as those of the ledger's log, are not delayed.
#define MIN_DELAYED_BYTES (64 << 10)

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int64_t idle_at_ns;
static int64_t megabytes_per_second;

__attribute__((constructor)) static void read_rate(int argument_count, char **arguments) {
    const char *rate = getenv("SLOW_DISK_MB_S");
    if (rate && argument_count > 1 && !__builtin_strcmp(arguments[1], "node")) megabytes_per_second = atoll(rate);
}

ssize_t pwrite64(int descriptor, const void *data, size_t byte_count, off64_t offset) {
    if (megabytes_per_second && byte_count >= MIN_DELAYED_BYTES) {
        struct timespec time;
        clock_gettime(CLOCK_MONOTONIC, &time);
        int64_t now_ns = time.tv_sec * 1000000000LL + time.tv_nsec;
        pthread_mutex_lock(&mutex);
        idle_at_ns = (idle_at_ns > now_ns ? idle_at_ns : now_ns) + byte_count * 1000 / megabytes_per_second;
        time = (struct timespec){idle_at_ns / 1000000000, idle_at_ns % 1000000000};
        pthread_mutex_unlock(&mutex);
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
    }
    return syscall(SYS_pwrite64, descriptor, data, byte_count, offset);
}
