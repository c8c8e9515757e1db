// The mapper's side of `sum_by_key` in parts.c.
//
// Write one function that reads the inputs and calls `sums_add`. The kernel calls it and then `sums_write`; the
// kernel's IMPLIES calls it and then `sums_imply`. examples/pipeline/sealed.c does so.
#pragma once
#include "lines.h"

// A hash table. A slot whose value is 0 is empty.
static struct {
    Pair *slots;
    uint32_t capacity, used;
} sums;

static inline uint64_t hash_of(Text key) {
    uint64_t hash = 0xcbf29ce484222325;
    for (uint32_t i = 0; i < key.bytes; i++) hash = (hash ^ (uint8_t)key.at[i]) * 0x100000001b3;
    return (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
}

// Which of the next stage's tasks sums this key.
static inline uint32_t owner_of(Text key, uint32_t consumers) { return (uint32_t)hash_of(key) % consumers; }

static inline Pair *slot_for(Text key) {
    for (uint32_t at = hash_of(key) >> 32;; at++) {
        Pair *slot = &sums.slots[at & (sums.capacity - 1)];
        if (!slot->value || !compare_bytes(slot->key, key)) return slot;
    }
}

static inline void sums_grow(void) {
    Pair *old = sums.slots, *end = old + sums.capacity;
    sums.capacity = sums.capacity ? 2 * sums.capacity : 1024;
    sums.slots = allocate((uint64_t)sums.capacity * sizeof(Pair));
    for (; old != end; old++)
        if (old->value) *slot_for(old->key) = *old;
}

// The key may hold any bytes but a line's end. It is copied.
static inline void sums_add(Text key, uint64_t value) {
    if (!value) return;
    if (sums.used >= sums.capacity / 2) sums_grow();
    Pair *slot = slot_for(key);
    if (!slot->value) {
        if (key.bytes + 22 > LINE_BYTES_MAX) REJECT("a key is too long");
        slot->key = copy_of(key), sums.used++;
    }
    if (__builtin_add_overflow(slot->value, value, &slot->value)) REJECT("a sum is over 2^64");
}

// The `sums.used` sums, in the order of their keys. Nothing can be added after this.
static inline Pair *sums_sorted(void) {
    for (uint32_t from = 0, to = 0; from < sums.capacity; from++)
        if (sums.slots[from].value) sums.slots[to++] = sums.slots[from];
    return sort_pairs(sums.slots, sums.used, by_key);
}

static inline void write_pair(uint32_t output, Pair pair) {
    static char line[LINE_BYTES_MAX];
    __builtin_memcpy(line, pair.key.at, pair.key.bytes);
    line[pair.key.bytes] = '\t';
    char *end = put_number(line + pair.key.bytes + 1, pair.value);
    *end++ = '\n';
    assay_write(output, line, end - line);
}

// Sends each sum to its key's owner.
static inline void sums_write(uint32_t consumers) {
    Pair *sorted = sums_sorted();
    for (uint32_t i = 0; i < sums.used; i++) write_pair(owner_of(sorted[i].key, consumers), sorted[i]);
}

// Adds each sum to the account of its key's owner.
static inline void sums_imply(uint32_t consumers) {
    for (Pair *sum = sums.slots; sum != sums.slots + sums.capacity; sum++)
        if (sum->value) assay_item(owner_of(sum->key, consumers), sum->key.at, sum->key.bytes, sum->value);
}
