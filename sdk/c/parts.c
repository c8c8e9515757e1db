// Two sealed stages to use as they are, after a stage of your own in any language. Give them `seal = "tally"`.
//
// Both read and write lines of text. Each writes the same lines to its files and to its consumer, if it has one.
#include "sums.h"

static void allow_one_consumer(uint32_t consumers) {
    if (consumers > 1) REJECT("the next stage must read this one by fan-in");
}

// Remembers a line that is about to be overwritten.
static Pair remember(Pair pair) {
    static char key[LINE_BYTES_MAX];
    pair.key.at = __builtin_memcpy(key, pair.key.at, pair.key.bytes);
    return pair;
}

// ---- sum_by_key: adds up lines of KEY<TAB>NUMBER.
//
// Every input, like the output, has each key once, in order, with a number above 0. A key is an item, and its number
// is its weight. That form has one spelling for each multiset, so an output with the right tally is the right output.
// Inputs are held to it too, or a liar could split its counts until the kernel ran out of fuel.

static void tally_sums(Lines *lines) {
    Pair previous = {0};
    for (Text line; next_line(lines, &line);) {
        Pair pair = parse_pair(line);
        if (!pair.value) REJECT("a sum is 0");
        if (previous.value && by_key(previous, pair) >= 0) REJECT("the keys are not in strict order");
        assay_item(0, pair.key.at, pair.key.bytes, pair.value);
        previous = remember(pair);
    }
}

KERNEL(sum_by_key) {
    allow_one_consumer(consumers);
    for (uint32_t input = 0; input < inputs; input++) {
        Lines *lines = open_lines(input, 0);
        for (Text line; next_line(lines, &line);) {
            Pair pair = parse_pair(line);
            sums_add(pair.key, pair.value);
        }
    }
    Pair *sorted = sums_sorted();
    for (uint32_t output = 0, outputs = assay_outputs(); output < outputs; output++)
        for (uint32_t i = 0; i < sums.used; i++) write_pair(output, sorted[i]);
}

IMPLIES(sum_by_key) { tally_sums(open_lines(0, 0)); }

TALLY(sum_by_key) { tally_sums(open_lines(OUTPUT(0), assay_outputs() - 1)); }

// ---- sort: sorts lines by their bytes. With `params = "largest-first"`, first by the number after their last tab.
//
// A line is an item. Lines that compare equal are the same bytes, so each multiset has one sorted spelling.

static int is_by_number(void) {
    char params[16];
    Text given = {params, assay_params(params, sizeof params)};
    if (given.bytes && (given.bytes > sizeof params || compare_bytes(given, (Text){"largest-first", 13})))
        REJECT("params must be empty or \"largest-first\"");
    return given.bytes > 0;
}

static Pair ranked(Text line, int by_number) { return (Pair){line, by_number ? parse_pair(line).value : 0}; }

static int by_rank(Pair a, Pair b) { return a.value == b.value ? by_key(a, b) : a.value > b.value ? -1 : 1; }

KERNEL(sort) {
    allow_one_consumer(consumers);
    Pair *all = 0;
    uint32_t count = 0, capacity = 0, by_number = is_by_number();
    for (uint32_t input = 0; input < inputs; input++) {
        Lines *lines = open_lines(input, 0);
        for (Text line; next_line(lines, &line);) {
            if (count == capacity) {
                capacity = 2 * capacity + 1024;
                all = __builtin_memcpy(allocate((uint64_t)capacity * sizeof(Pair)), all, count * sizeof(Pair));
            }
            // The copy keeps the line's end after it, so that one write will do.
            all[count++] = ranked((Text){copy_of((Text){line.at, line.bytes + 1}).at, line.bytes}, by_number);
        }
    }
    all = sort_pairs(all, count, by_rank);
    for (uint32_t output = 0, outputs = assay_outputs(); output < outputs; output++)
        for (uint32_t i = 0; i < count; i++) assay_write(output, all[i].key.at, all[i].key.bytes + 1);
}

IMPLIES(sort) {
    Lines *lines = open_lines(0, 0);
    for (Text line; next_line(lines, &line);) assay_item(0, line.at, line.bytes, 1);
}

TALLY(sort) {
    Lines *lines = open_lines(OUTPUT(0), assay_outputs() - 1);
    int by_number = is_by_number();
    Pair previous = {.value = UINT64_MAX};
    for (Text line; next_line(lines, &line);) {
        Pair pair = ranked(line, by_number);
        if (by_rank(previous, pair) > 0) REJECT("the lines are not in order");
        assay_item(0, line.at, line.bytes, 1);
        previous = remember(pair);
    }
}
