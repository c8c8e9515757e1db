// The first stage of the sealed word count. The other two, `sum_by_key` and `sort`, are in sdk/c/parts.c.
#include "sums.h"

enum { WORD_BYTES = 24 };

// A word is a run of letters, in lower case, and cut short if need be. Every input ends with a line's end.
static void add_words(uint32_t inputs) {
    static char text[1 << 16], word[WORD_BYTES];
    uint32_t length = 0;
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t bytes; (bytes = assay_read(input, text, sizeof text));)
            for (uint32_t i = 0; i < bytes; i++) {
                char lower = text[i] | 0x20;
                if (lower >= 'a' && lower <= 'z') {
                    if (length < WORD_BYTES) word[length++] = lower;
                } else if (length) {
                    sums_add((Text){word, length}, 1);
                    length = 0;
                }
            }
}

KERNEL(count) {
    add_words(inputs);
    sums_write(consumers);
}

IMPLIES(count) {
    add_words(inputs);
    sums_imply(consumers);
}
