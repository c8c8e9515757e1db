// Text records for modules with no libc: memory, reading lines, and sorting them.
#pragma once
#include "assay.h"

enum { LINE_BYTES_MAX = 16 << 10, LINES_BUFFER_BYTES = 64 << 10, PAGE_BYTES = 1 << 16 };

typedef struct {
    const char *at;
    uint32_t bytes;
} Text;

#ifdef __wasm__
// Zeroed memory that is never freed. A task that asks for more than its `memory_mib` is rejected.
static inline void *allocate(uint64_t bytes) {
    static uint64_t next, end;
    bytes = (bytes + 63) / 64 * 64;
    if (bytes > end - next) {
        uint64_t pages = bytes / PAGE_BYTES + 16;
        next = (uint64_t)__builtin_wasm_memory_grow(0, pages > 65536 ? 65536 : pages) * PAGE_BYTES;
        end = next + pages * PAGE_BYTES;
    }
    next += bytes;
    return (void *)(uintptr_t)(next - bytes);
}
#else
#include <stdlib.h>
static inline void *allocate(uint64_t bytes) { return (void *)(((uintptr_t)calloc(bytes + 63, 1) + 63) / 64 * 64); }
#endif

static inline Text copy_of(Text text) {
    return (Text){__builtin_memcpy(allocate(text.bytes), text.at, text.bytes), text.bytes};
}

// Negative, zero or positive, by unsigned bytes, as `LC_ALL=C sort` has it.
static inline int compare_bytes(Text a, Text b) {
    for (uint32_t i = 0; i < a.bytes && i < b.bytes; i++)
        if (a.at[i] != b.at[i]) return (uint8_t)a.at[i] - (uint8_t)b.at[i];
    return (a.bytes > b.bytes) - (a.bytes < b.bytes);
}

// ---- Reading

typedef struct {
    // The input, and how many after it must hold the very same bytes.
    uint32_t input, copies;
    uint32_t start, end;
    char buffer[LINE_BYTES_MAX + LINES_BUFFER_BYTES];
} Lines;

// A seal gives `copies` when its kernel writes the same to several outputs, since it must vouch for all of them.
static inline Lines *open_lines(uint32_t input, uint32_t copies) {
    static Lines lines;
    lines.input = input, lines.copies = copies, lines.start = lines.end = 0;
    return &lines;
}

static inline uint32_t refill(Lines *lines) {
    static char copy[LINES_BUFFER_BYTES];
    __builtin_memmove(lines->buffer, lines->buffer + lines->start, lines->end -= lines->start);
    Text read = {lines->buffer + lines->end, assay_read(lines->input, lines->buffer + lines->end, sizeof copy)};
    for (uint32_t other = 1; other <= lines->copies; other++)
        if (compare_bytes(read, (Text){copy, assay_read(lines->input + other, copy, sizeof copy)}))
            REJECT("two outputs that should be the same differ");
    lines->start = 0, lines->end += read.bytes;
    return read.bytes;
}

// The next line, without its end, or 0 after the last. It lasts until the next call.
static inline int next_line(Lines *lines, Text *line) {
    for (uint32_t length = 0;; length++) {
        if (length == LINE_BYTES_MAX) REJECT("a line is 16 KiB or longer");
        if (lines->start + length == lines->end && !refill(lines)) {
            if (length) REJECT("the last line has no end");
            return 0;
        }
        if (lines->buffer[lines->start + length] != '\n') continue;
        *line = (Text){lines->buffer + lines->start, length};
        lines->start += length + 1;
        return 1;
    }
}

// ---- Pairs: a key, a tab and a number

typedef struct {
    Text key;
    uint64_t value;
} Pair;

// A number has one spelling only, or a liar could choose among them.
static inline Pair parse_pair(Text line) {
    uint32_t first = line.bytes;
    while (first && line.at[first - 1] != '\t') first--;
    if (!first || first == line.bytes) REJECT("a line does not end with a tab and a number");
    if (line.at[first] == '0' && first + 1 < line.bytes) REJECT("a number has a leading zero");
    Pair pair = {{line.at, first - 1}, 0};
    for (uint32_t at = first; at < line.bytes; at++) {
        uint8_t digit = line.at[at] - '0';
        if (digit > 9 || pair.value > (UINT64_MAX - digit) / 10) REJECT("a value is not a number below 2^64");
        pair.value = pair.value * 10 + digit;
    }
    return pair;
}

// Writes a number in decimal, and returns where it ends.
static inline char *put_number(char *into, uint64_t number) {
    char digits[20];
    uint32_t count = 0;
    do digits[count++] = '0' + number % 10; while (number /= 10);
    while (count) *into++ = digits[--count];
    return into;
}

// A merge sort, whose time no input can spoil. Returns the sorted pairs, which may lie elsewhere.
static inline Pair *sort_pairs(Pair *from, uint32_t count, int (*compare)(Pair, Pair)) {
    Pair *to = allocate((uint64_t)count * sizeof(Pair));
    for (uint32_t run = 1; run < count; run *= 2) {
        for (uint32_t start = 0; start < count; start += 2 * run) {
            uint32_t middle = start + run < count ? start + run : count;
            uint32_t end = middle + run < count ? middle + run : count, left = start, right = middle;
            for (uint32_t at = start; at < end; at++)
                to[at] = right == end || (left < middle && compare(from[left], from[right]) <= 0) ? from[left++] : from[right++];
        }
        Pair *merged = to;
        to = from, from = merged;
    }
    return from;
}

static inline int by_key(Pair a, Pair b) { return compare_bytes(a.key, b.key); }
