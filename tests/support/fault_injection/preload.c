/* An LD_PRELOAD library, so that SQLite and child processes are covered like Python code.
 *
 * While the file $FAULT_FULL_FLAG exists, writes to files directly or indirectly under
 * $FAULT_STATE_DIRECTORY fail with ENOSPC. Successful fsync and fdatasync calls are counted.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static __thread long sync_count;

long get_thread_sync_count(void) { return sync_count; }

static int is_on_full_disk(int descriptor) {
    const char *flag = getenv("FAULT_FULL_FLAG"), *directory = getenv("FAULT_STATE_DIRECTORY");
    char link[64], path[PATH_MAX] = {0};
    if (!flag || !directory || access(flag, F_OK) != 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    return strncmp(path, directory, strlen(directory)) == 0 && path[strlen(directory)] == '/';
}

#define WRAP_WRITE(name, parameters, arguments)             \
    ssize_t name parameters {                               \
        static ssize_t(*original) parameters;               \
        if (!original) original = dlsym(RTLD_NEXT, #name);  \
        if (!is_on_full_disk(fd)) return original arguments; \
        errno = ENOSPC;                                     \
        return -1;                                          \
    }

WRAP_WRITE(write, (int fd, const void *data, size_t size), (fd, data, size))
WRAP_WRITE(pwrite, (int fd, const void *data, size_t size, off_t at), (fd, data, size, at))
WRAP_WRITE(pwrite64, (int fd, const void *data, size_t size, off64_t at), (fd, data, size, at))

#define WRAP_SYNC(name)                                    \
    int name(int fd) {                                     \
        static int (*original)(int);                       \
        if (!original) original = dlsym(RTLD_NEXT, #name); \
        int result = original(fd);                         \
        sync_count += result == 0;                         \
        return result;                                     \
    }

WRAP_SYNC(fsync)
WRAP_SYNC(fdatasync)
