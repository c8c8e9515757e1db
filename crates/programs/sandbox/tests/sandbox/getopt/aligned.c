// Prints where in its page each of many mappings begins, and whether it could be given back.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    int file = open("aligned.c", O_RDONLY);
    for (size_t bytes = 1 + atoi(words[1]); bytes < 1 << 20; bytes += bytes / 4 + 1) {
        char *fresh = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        char *text = mmap(NULL, bytes, PROT_READ, MAP_PRIVATE, file, 0);
        size_t page = bytes < 65536 ? 4096 : sysconf(_SC_PAGESIZE);
        memset(fresh, '#', bytes);
        printf("%d %d %.9s ", (int)((uintptr_t)fresh % page), (int)((uintptr_t)text % page), text);
        printf("%d\n", munmap(fresh, bytes) | munmap(text, bytes));
    }
}
