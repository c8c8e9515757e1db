// The `count` kernel with no sandbox, for ./overhead: `native INPUT OUTPUT` prints the seconds it took.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "words.c"

enum { CONSUMERS = 4 };
static char *text, *pieces[CONSUMERS];
static size_t text_left, piece_bytes[CONSUMERS];

uint32_t assay_read(uint32_t input, void *into, uint32_t bytes) {
    if (bytes > text_left) bytes = text_left;
    memcpy(into, text, bytes);
    text += bytes, text_left -= bytes;
    return bytes;
}

void assay_write(uint32_t output, const void *from, uint32_t bytes) {
    memcpy(pieces[output] + piece_bytes[output], from, bytes);
    piece_bytes[output] += bytes;
}

uint32_t assay_params(void *into, uint32_t bytes) { return 0; }

void assay_reject(const char *reason, uint32_t bytes) {
    fprintf(stderr, "%s\n", reason);
    exit(1);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    FILE *input, *output;
    if (argc != 3 || !(input = fopen(argv[1], "rb")) || !(output = fopen(argv[2], "wb"))) return 2;
    text = malloc(1 << 30);
    text_left = fread(text, 1, 1 << 30, input);
    for (int i = 0; i < CONSUMERS; i++) pieces[i] = malloc(sizeof table);

    double start = now();
    count(0, 1, 1, CONSUMERS);
    printf("%.3f\n", now() - start);
    for (int i = 0; i < CONSUMERS; i++) fwrite(pieces[i], 1, piece_bytes[i], output);
}
