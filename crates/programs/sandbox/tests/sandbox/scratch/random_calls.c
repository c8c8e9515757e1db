// Makes random calls on a few files and folders, and prints every answer. Built for Linux, it must print the same.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static uint64_t state;
static uint32_t below(uint32_t bound) { return ((state = state * 6364136223846793005 + 1442695040888963407) >> 33) % bound; }
#define ANY(list) list[below(sizeof list / sizeof *list)]

static const char *paths[] = {"a", "A", "b", "nul", "d", "e", "d/a", "d/e", "e/a", "d/e/a", "d/../b", "a/", "d/", "a/x"};
static const int modes[] = {O_RDONLY, O_WRONLY, O_RDWR, O_RDWR, O_RDWR};
static const int hows[] = {0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_APPEND};
static const uint32_t sizes[] = {3, 100, 16385, 40000, 3000000};
static unsigned char buffer[3000000];

// Where two things are wrong with a call, systems differ in which they report. So most errors count as one.
static void say(const char *call, long long answer) {
    printf("%s %lld%s\n", call, answer, answer < 0 && errno == EBADF ? " EBADF" : "");
}

static void say_read(long long bytes) {
    uint32_t sum = 0;
    for (long long at = 0; at < bytes; at++) sum = sum * 31 + buffer[at];
    printf("read %lld %u\n", bytes, sum);
}

static void list(const char *path) {
    DIR *folder = opendir(path);
    unsigned sum = 0;
    for (struct dirent *entry; folder && (entry = readdir(folder));) sum += 1000 + entry->d_name[0] * (1 + (entry->d_type == DT_DIR));
    printf("list %u\n", sum);
    if (folder) closedir(folder);
}

int main(int argc, char **argv) {
    int open_files[6] = {-1, -1, -1, -1, -1, -1};
    struct stat status;
    state = atoi(argv[1]);
    if (mkdir("work", 0700) || chdir("work")) return 1;
    for (int step = 0; step < 4000; step++) {
        int *fd = &ANY(open_files), mode = ANY(modes), how = ANY(hows);
        const char *path = ANY(paths), *other = ANY(paths);
        uint32_t bytes = ANY(sizes), offset = ANY(sizes), call = below(14);
        bytes = 1 + below(bytes), offset = below(offset);
        if (*fd < 0 && call > 6) call = 0;
        if (call == 7 || call == 8) for (uint32_t at = 0; at < bytes; at++) buffer[at] = at / 7 + step;
        switch (call) {
        case 0:
            if (*fd >= 0) close(*fd);
            say("open", (*fd = open(path, mode | (mode == O_RDONLY ? how & ~O_TRUNC : how), 0600)) < 0 ? -1 : 0);
            if (*fd >= 0 && !fstat(*fd, &status) && S_ISDIR(status.st_mode)) close(*fd), *fd = -1;
            break;
        case 1: say("mkdir", below(3) ? 0 : mkdir(path, 0700)); break;
        case 2: say("rmdir", rmdir(path)); break;
        case 3: say("unlink", unlink(path)); break;
        case 4: say("rename", rename(path, other)); break;
        case 5: say("stat", stat(path, &status) ? -1 : S_ISDIR(status.st_mode) ? -2 : status.st_size); break;
        case 6: list(below(2) ? path : "."); break;
        case 7: say("write", write(*fd, buffer, bytes)); break;
        // On a file that is open for appending, Linux departs from POSIX.
        case 8: say("pwrite", fcntl(*fd, F_GETFL) & O_APPEND ? 0 : pwrite(*fd, buffer, bytes, offset)); break;
        case 9: say_read(read(*fd, buffer, bytes)); break;
        case 10: say_read(pread(*fd, buffer, bytes, offset)); break;
        case 11: say("seek", below(2) ? lseek(*fd, offset, SEEK_SET) : lseek(*fd, -(off_t)offset, SEEK_END)); break;
        case 12: say("truncate", !ftruncate(*fd, offset)); break;
        case 13: say("fstat", fstat(*fd, &status) ? -1 : status.st_size); break;
        }
        errno = 0;
    }
}
