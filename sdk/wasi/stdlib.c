// Random numbers and a `qsort` that give what glibc's do. WASI's give other numbers and another order of ties, so a ported
// program would run cleanly and have other results.
//
// `cc` links this file as it does getopt.c. crates/programs/sandbox/tests/sandbox/getopt.rs compares it with glibc.
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define WEAK __attribute__((weak))

// Each number is the sum of two earlier ones. How much earlier depends on the size of the state, and the smallest has only one.
static const struct kind { size_t bytes_min; int long_lag, short_lag; } kinds[] = {{8}, {32, 7, 3}, {64, 15, 1}, {128, 31, 3}, {256, 63, 1}};
enum { KINDS = 5, USUAL_KIND = 3, WARM_UP_ROUNDS = 10 };

// It lies in the program's own array of `char`, which may end after the numbers that its kind uses.
struct __attribute__((packed, may_alias)) state { uint16_t kind, place; uint32_t latest[63]; };

static struct state *current;

static uint32_t step(uint32_t number) { return number * 1103515245 + 12345; }

static long draw(struct state *state) {
    struct kind kind = kinds[state->kind];
    if (!kind.long_lag) return state->latest[0] = step(state->latest[0]) & INT32_MAX;
    uint32_t sum = state->latest[(state->place + kind.short_lag) % kind.long_lag] += state->latest[state->place];
    state->place = (state->place + 1) % kind.long_lag;
    return sum >> 1;
}

static void seed_with(struct state *state, unsigned seed) {
    int lag = kinds[state->kind].long_lag;
    state->latest[0] = seed ? seed : 1;
    for (int at = 1; at < lag; at++) {
        state->latest[at] = (16807LL * (int32_t)state->latest[at - 1] % INT32_MAX + INT32_MAX) % INT32_MAX;
    }
    state->place = 0;
    for (int drawn = 0; drawn < WARM_UP_ROUNDS * lag; drawn++) draw(state);
}

static struct state *in_use(void) {
    static struct state usual = {USUAL_KIND};
    if (!current) seed_with(current = &usual, 1);
    return current;
}

static char *change_to(char *state) {
    char *before = (char *)in_use();
    current = (struct state *)state;
    return before;
}

WEAK void srand(unsigned seed) { seed_with(in_use(), seed); }
WEAK void srandom(unsigned seed) { seed_with(in_use(), seed); }
WEAK int rand(void) { return draw(in_use()); }
WEAK long random(void) { return draw(in_use()); }
WEAK char *setstate(char *state) { return change_to(state); }

WEAK char *initstate(unsigned seed, char *state, size_t bytes) {
    if (bytes < kinds[0].bytes_min) {
        errno = EINVAL;
        return NULL;
    }
    char *before = change_to(state);
    for (int kind = 0; kind < KINDS && bytes >= kinds[kind].bytes_min; kind++) current->kind = kind;
    seed_with(current, seed);
    return before;
}

// Eleven bits of one step, and ten of each of the next two.
WEAK int rand_r(unsigned *seed) {
    int number = (*seed = step(*seed)) >> 16 & 2047;
    for (int more = 0; more < 2; more++) number = number << 10 | ((*seed = step(*seed)) >> 16 & 1023);
    return number;
}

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
