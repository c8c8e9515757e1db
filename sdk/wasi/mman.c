// `mmap` in whole pages. WASI's stand-in allocates only the bytes that are asked for, so a program that relies on the zeros after
// a file's end would read whatever the heap had held. If a mapping is longer than its file, that stand-in also zeroes
// the file's first bytes.
//
// `cc` links this file as it does getopt.c. crates/programs/sandbox/tests/sandbox/getopt.rs compares it with Linux.
#include <errno.h>
#include <sys/mman.h>
#include <unistd.h>

#define WEAK __attribute__((weak))

enum { LINUX_PAGE_BYTES = 4096 };

void *__real_mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset);
int __real_munmap(void *at, size_t bytes);

// WASI's pages are larger than Linux's, so a program may expect a zero even after a whole number of the latter.
static size_t padded(size_t bytes) {
    size_t more = ((bytes - 1) | (LINUX_PAGE_BYTES - 1)) + 1 + LINUX_PAGE_BYTES;
    return bytes && more > bytes ? more : bytes;
}

WEAK void *__wrap_mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
    // The mapping is a copy, and what is written to it would never reach the file.
    if (access & PROT_WRITE && flags & MAP_SHARED && !(flags & MAP_ANONYMOUS)) {
        errno = ENODEV;
        return MAP_FAILED;
    }
    void *mapped = __real_mmap(at, padded(bytes), access, flags | MAP_ANONYMOUS, -1, 0);
    // In the sandbox, a read falls short only at the file's end.
    if (mapped == MAP_FAILED || flags & MAP_ANONYMOUS || pread(file, mapped, padded(bytes), offset) != -1) return mapped;
    __real_munmap(mapped, padded(bytes));
    return MAP_FAILED;
}

WEAK int __wrap_munmap(void *at, size_t bytes) { return __real_munmap(at, padded(bytes)); }
