// Maps a little more or less than its own source after the heap has been soiled, and prints the whole of the last page.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

char *volatile soiled;

int main(int count, char **words) {
    memset(soiled = malloc(100000), '#', 100000);
    free(soiled);
    int file = open("mapped.c", O_RDONLY);
    size_t bytes = lseek(file, 0, SEEK_END) + 10 - atoi(words[1]);
    char *text = mmap(NULL, bytes, PROT_READ, MAP_PRIVATE, file, 0);
    fwrite(text, 1, 4096, stdout);
    printf("%d\n", munmap(text, 4096));
}
