// `rand`, `random` and `qsort` that give what glibc's do. WASI's give other numbers and another order of ties, so a ported
// program would run cleanly and have other results.
//
// `cc` links this file as it does getopt.c. crates/programs/sandbox/tests/sandbox/getopt.rs compares it with glibc.
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define WEAK __attribute__((weak))

// Each number is the sum of those that came 31 and 3 before it.
enum { LONG_LAG = 31, SHORT_LAG = 3, WARM_UP = 310 };

static uint32_t latest[LONG_LAG];
static int place = -1;

static long draw(void) {
    uint32_t sum = latest[(place + SHORT_LAG) % LONG_LAG] += latest[place];
    place = (place + 1) % LONG_LAG;
    return sum >> 1;
}

static void seed_with(unsigned seed) {
    latest[0] = seed ? seed : 1;
    for (int at = 1; at < LONG_LAG; at++) {
        latest[at] = (16807LL * (int32_t)latest[at - 1] % INT32_MAX + INT32_MAX) % INT32_MAX;
    }
    place = 0;
    for (int drawn = 0; drawn < WARM_UP; drawn++) draw();
}

static long draw_seeded(void) {
    if (place < 0) seed_with(1);
    return draw();
}

WEAK void srand(unsigned seed) { seed_with(seed); }
WEAK void srandom(unsigned seed) { seed_with(seed); }
WEAK int rand(void) { return draw_seeded(); }
WEAK long random(void) { return draw_seeded(); }

typedef int comparison(const void *, const void *);

// Equal items keep their order.
static void merge_sort(char *items, size_t count, size_t size, comparison *compare, char *spare) {
    if (count < 2) return;
    char *middle = items + count / 2 * size, *end = items + count * size;
    merge_sort(items, count / 2, size, compare, spare);
    merge_sort(middle, count - count / 2, size, compare, spare);
    char *left = items, *right = middle, *merged = spare;
    for (; left < middle; merged += size) {
        char **next = right == end || compare(left, right) <= 0 ? &left : &right;
        memcpy(merged, *next, size);
        *next += size;
    }
    memcpy(items, spare, merged - spare);
}

WEAK void qsort(void *items, size_t count, size_t size, comparison *compare) {
    char *spare = malloc(count * size + 1);
    if (!spare) abort();
    merge_sort(items, count, size, compare, spare);
    free(spare);
}
