// The commonest words of a text, in three stages: count, merge and rank.
#include "assay.h"

enum { WORD_BYTES = 24, SLOTS = 1 << 18, RANKS_MAX = 1000 };

// What passes from stage to stage. A word is padded with zeros, or cut short.
typedef struct {
    union { char letters[WORD_BYTES]; uint64_t lanes[WORD_BYTES / 8]; };
    uint64_t count;
} Entry;

static Entry table[SLOTS];
static uint32_t used;

static uint64_t hash(const Entry *word) {
    const uint64_t odd = 0x9e3779b97f4a7c15;
    uint64_t mixed = ((word->lanes[2] * odd + word->lanes[1]) * odd + word->lanes[0]) * odd;
    return (mixed ^ mixed >> 32) * odd;
}

static int same(const Entry *a, const Entry *b) {
    return a->lanes[0] == b->lanes[0] && a->lanes[1] == b->lanes[1] && a->lanes[2] == b->lanes[2];
}

static void add(const Entry *word) {
    uint32_t slot = (hash(word) >> 46) % SLOTS;
    while (table[slot].count && !same(&table[slot], word)) slot = (slot + 1) % SLOTS;
    if (table[slot].count) {
        table[slot].count += word->count;
    } else {
        if (++used > SLOTS / 4 * 3) REJECT("too many distinct words; give this stage more tasks");
        table[slot] = *word;
    }
}

static void add_inputs(uint32_t inputs) {
    static Entry entries[2048];
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t bytes; (bytes = assay_read(input, entries, sizeof entries));)
            for (uint32_t i = 0; i < bytes / sizeof(Entry); i++) add(&entries[i]);
}

// Commoner first, then by alphabet: a total order, so the ranking does not depend on the widths.
static int outranks(const Entry *a, const Entry *b) {
    if (a->count != b->count) return a->count > b->count;
    for (int i = 0; i < WORD_BYTES; i++)
        if (a->letters[i] != b->letters[i]) return a->letters[i] < b->letters[i];
    return 0;
}

static uint32_t ranks_wanted(void) {
    char digits[8];
    uint32_t length = assay_params(digits, sizeof digits), ranks = 0;
    for (uint32_t i = 0; i < length && i < sizeof digits; i++) ranks = ranks * 10 + (digits[i] - '0');
    if (ranks < 1 || ranks > RANKS_MAX) REJECT("params must be a number from 1 to 1000");
    return ranks;
}

// Fills `best` with the table's commonest words, in order, and returns how many there are.
static Entry best[RANKS_MAX + 1];
static uint32_t find_best(void) {
    uint32_t wanted = ranks_wanted(), found = 0;
    for (Entry *word = table; word < table + SLOTS; word++) {
        if (!word->count) continue;
        uint32_t at = found;
        for (; at > 0 && outranks(word, &best[at - 1]); at--) best[at] = best[at - 1];
        best[at] = *word;
        found += found < wanted;
    }
    return found;
}

static void write_line(uint32_t output, const Entry *word) {
    char line[WORD_BYTES + 22], digits[20];
    uint32_t length = 0, places = 0;
    for (; length < WORD_BYTES && word->letters[length]; length++) line[length] = word->letters[length];
    line[length++] = '\t';
    for (uint64_t count = word->count; count; count /= 10) digits[places++] = '0' + count % 10;
    while (places) line[length++] = digits[--places];
    line[length++] = '\n';
    assay_write(output, line, length);
}

// Counts the words of some lines, and sends each word to the one task that merges it.
KERNEL(count) {
    static char text[1 << 16];
    Entry word = {.count = 1};
    uint32_t length = 0;
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t bytes; (bytes = assay_read(input, text, sizeof text));)
            for (uint32_t i = 0; i < bytes; i++) {
                char lower = text[i] | 0x20;
                if (lower >= 'a' && lower <= 'z') {
                    if (length < WORD_BYTES) word.letters[length++] = lower;
                } else if (length) {
                    add(&word);
                    word = (Entry){.count = 1};
                    length = 0;
                }
            }
    for (Entry *each = table; each < table + SLOTS; each++)
        if (each->count) assay_write((uint32_t)hash(each) % consumers, each, sizeof *each);
}

// Sums the counts of its share of the words. All go to its file, and the commonest go on to be ranked.
KERNEL(merge) {
    add_inputs(inputs);
    for (Entry *word = table; word < table + SLOTS; word++)
        if (word->count) write_line(consumers, word);
    assay_write(0, best, find_best() * sizeof(Entry));
}

KERNEL(rank) {
    add_inputs(inputs);
    for (uint32_t at = 0, found = find_best(); at < found; at++) write_line(consumers, &best[at]);
}
