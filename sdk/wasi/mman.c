// `mmap` in whole pages. WASI's stand-in allocates only the bytes that are asked for, so a program that relies on the zeros after
// a file's end would read whatever the heap had held. If a mapping is longer than its file, that stand-in also zeroes
// the file's first bytes. Nor does it begin a mapping at a page.
//
// `cc` links this file as it does getopt.c. crates/programs/sandbox/tests/sandbox/getopt.rs compares it with Linux.
#include <errno.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

#define WEAK __attribute__((weak))

enum { LINUX_PAGE_BYTES = 4096, WASI_PAGE_BYTES = 65536 };

// What lies just before a mapping's first byte.
struct header { void *allocated, *mapped; };

void *__real_mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset);
int __real_munmap(void *at, size_t bytes);

// WASI's pages are larger than Linux's, so a program may expect a zero even after a whole number of the latter.
static size_t padded(size_t bytes) { return ((bytes - 1) | (LINUX_PAGE_BYTES - 1)) + 1 + LINUX_PAGE_BYTES; }

// A small mapping begins at one of Linux's pages, since thousands of WASI's would fill the memory.
static size_t alignment(size_t bytes) { return padded(bytes) > WASI_PAGE_BYTES ? WASI_PAGE_BYTES : LINUX_PAGE_BYTES; }

// A length that no mapping can have stays one that the stand-in refuses.
static size_t allocated_bytes(size_t bytes) {
    size_t all = sizeof(struct header) + alignment(bytes) + padded(bytes);
    return !bytes ? 0 : all > bytes ? all : SIZE_MAX;
}

WEAK void *__wrap_mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
    // The mapping is a copy, and what is written to it would never reach the file.
    if (access & PROT_WRITE && flags & MAP_SHARED && !(flags & MAP_ANONYMOUS)) {
        errno = ENODEV;
        return MAP_FAILED;
    }
    void *allocated = __real_mmap(at, allocated_bytes(bytes), access, flags | MAP_ANONYMOUS, -1, 0);
    if (allocated == MAP_FAILED) return MAP_FAILED;
    void *mapped = __builtin_align_up((char *)allocated + sizeof(struct header), alignment(bytes));
    ((struct header *)mapped)[-1] = (struct header){allocated, mapped};
    // In the sandbox, a read falls short only at the file's end.
    if (flags & MAP_ANONYMOUS || pread(file, mapped, padded(bytes), offset) != -1) return mapped;
    __real_munmap(allocated, allocated_bytes(bytes));
    return MAP_FAILED;
}

// Only a whole mapping can be given back.
WEAK int __wrap_munmap(void *at, size_t bytes) {
    struct header *header = (struct header *)at - 1;
    if (at && at != MAP_FAILED && header->mapped == at) return __real_munmap(header->allocated, allocated_bytes(bytes));
    errno = EINVAL;
    return -1;
}
