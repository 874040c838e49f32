/* Preloaded into the nodes by outages.py. If a file `writes` is beside a node's config, this appends to it each change and each sync
 * of the data folder. It also slows syncs, so that power cuts land inside them. It cannot see fallocate, so it leaves out the ballast.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { CREATE, WRITE, TRUNCATE, SYNC_BEGIN, SYNC_END, RENAME, UNLINK };
enum { FOLDER = 1, SYNC_US = 3000 };
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char watched[4096];
static int journal = -1;
static uint64_t syncs, inode_of[1 << 20]; /* By descriptor. */

static void note(uint64_t kind, uint64_t inode, uint64_t number, const void *bytes, uint64_t length) {
    uint64_t head[] = {kind, inode, number, length};
    struct iovec parts[] = {{head, sizeof head}, {(void *)bytes, length}};
    if (writev(journal, parts, 2) != (long)(sizeof head + length)) abort();
}

/* A node is run as `sennit node --config FILE`. */
__attribute__((constructor)) static void begin(int count, char **words) {
    char path[4096];
    if (count < 4 || strcmp(words[1], "node")) return;
    const char *home = dirname(strdup(words[3]));
    snprintf(path, sizeof path, "%s/writes", home);
    if ((journal = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_APPEND)) < 0) return;
    snprintf(watched, sizeof watched, "%s/data", home);
}

static const char *inside(const char *path) {
    size_t length = strlen(watched);
    if (!length || strncmp(path, watched, length) || strstr(path, ".ballast")) return NULL;
    return !path[length] ? "" : path[length] == '/' ? path + length + 1 : NULL;
}

int open64(const char *path, int flags, ...) {
    REAL(open64);
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    const char *name = inside(path);
    if (!name) return real(path, flags, mode);
    pthread_mutex_lock(&lock);
    int existed = !access(path, F_OK), fd = real(path, flags, mode), error = errno;
    struct stat status;
    if (fd >= 0 && !fstat(fd, &status)) {
        inode_of[fd] = *name ? status.st_ino : FOLDER;
        if (!existed) note(CREATE, status.st_ino, 0, name, strlen(name));
        else if (flags & O_TRUNC) note(TRUNCATE, status.st_ino, 0, "", 0);
    }
    pthread_mutex_unlock(&lock);
    return errno = error, fd;
}

int close(int fd) {
    REAL(close);
    if (fd >= 0 && journal >= 0) inode_of[fd] = 0;
    return real(fd);
}

#define RETURN_NOTED(call, ...) \
    pthread_mutex_lock(&lock); \
    long result = call; \
    int error = errno; \
    if (result >= 0) note(__VA_ARGS__); \
    pthread_mutex_unlock(&lock); \
    return errno = error, result

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    REAL(pwrite64);
    if (!inode_of[fd]) return real(fd, bytes, length, offset);
    RETURN_NOTED(real(fd, bytes, length, offset), WRITE, inode_of[fd], offset, bytes, result);
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    REAL(pwritev);
    if (!inode_of[fd]) return real(fd, parts, count, offset);
    pthread_mutex_lock(&lock);
    ssize_t result = real(fd, parts, count, offset);
    int error = errno;
    for (ssize_t noted = 0; noted < result; parts++) {
        size_t rest = result - noted, length = parts->iov_len < rest ? parts->iov_len : rest;
        if (length) note(WRITE, inode_of[fd], offset + noted, parts->iov_base, length);
        noted += length;
    }
    pthread_mutex_unlock(&lock);
    return errno = error, result;
}

int ftruncate64(int fd, off64_t length) {
    REAL(ftruncate64);
    if (!inode_of[fd]) return real(fd, length);
    RETURN_NOTED(real(fd, length), TRUNCATE, inode_of[fd], length, "", 0);
}

int unlink(const char *path) {
    REAL(unlink);
    if (!inside(path)) return real(path);
    RETURN_NOTED(real(path), UNLINK, 0, 0, inside(path), strlen(inside(path)));
}

int rename(const char *from, const char *to) {
    REAL(rename);
    if (!inside(from)) return real(from, to);
    char both[1024];
    snprintf(both, sizeof both, "%s/%s", inside(from), inside(to));
    RETURN_NOTED(real(from, to), RENAME, 0, 0, both, strlen(both));
}

int fsync(int fd) {
    if (!inode_of[fd]) return syscall(SYS_fsync, fd);
    pthread_mutex_lock(&lock);
    uint64_t number = ++syncs;
    note(SYNC_BEGIN, inode_of[fd], number, "", 0);
    pthread_mutex_unlock(&lock);
    usleep(random() % (random() % 16 ? SYNC_US : 10 * SYNC_US));
    RETURN_NOTED(syscall(SYS_fsync, fd), SYNC_END, inode_of[fd], number, "", 0);
}

/* With AUDIT_SKIP_SYNCS set, a run must fail. That shows that the cuts undo something. */
int fdatasync(int fd) { return getenv("AUDIT_SKIP_SYNCS") ? 0 : fsync(fd); }
