// The functions for temporary files, which WASI's library leaves out. They work in a stage that has `scratch_mib`.
// No other process shares those files, so a counter makes the names.
//
// `cc` links this file as it does getopt.c.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define WEAK __attribute__((weak))

// Replaces the XXXXXX in front of the suffix, so that `path` names nothing that exists.
static int fill_in(char *path, int suffix_bytes) {
    static unsigned next;
    int at = (int)strlen(path) - suffix_bytes - 6;
    if (suffix_bytes < 0 || at < 0 || memcmp(path + at, "XXXXXX", 6)) return errno = EINVAL, -1;
    do {
        for (unsigned digit = 0, rest = next++; digit < 6; digit++, rest /= 26) path[at + 5 - digit] = 'a' + rest % 26;
    } while (access(path, F_OK) == 0);
    return 0;
}

static int create(char *path, int suffix_bytes, int flags) {
    return fill_in(path, suffix_bytes) ? -1 : open(path, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
}

WEAK int mkstemp(char *path) { return create(path, 0, 0); }
WEAK int mkstemps(char *path, int suffix_bytes) { return create(path, suffix_bytes, 0); }
WEAK int mkostemp(char *path, int flags) { return create(path, 0, flags); }
WEAK char *mkdtemp(char *path) { return fill_in(path, 0) || mkdir(path, 0700) ? NULL : path; }

WEAK FILE *tmpfile(void) {
    char path[] = "/tmp/XXXXXX";
    int descriptor = create(path, 0, 0);
    return descriptor < 0 || unlink(path) ? NULL : fdopen(descriptor, "w+");
}
