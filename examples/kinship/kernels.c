// Genetic distance between all pairs of samples, in three stages: deal, compare and nearest. seals.c proves them.
#include "layout.h"

// ---- deal: sends each tile its two panels of every site

static void deal_panel(Layout layout, uint32_t index, const uint64_t *rows, uint32_t sites) {
    static Batch batch;
    Panel panel = panel_of(layout, index);
    batch.sites = sites;
    for (uint32_t site = 0; site < sites; site++)
        __builtin_memcpy(batch.words + site * panel.words, rows + site * layout.row_words + panel.first / WORD_SAMPLES, 8 * panel.words);
    for (uint32_t other = 0; other < layout.panels; other++) {
        uint32_t column = least(index, other), row = index + other - column;
        assay_write(row * (row + 1) / 2 + column, &batch, sizeof batch.sites + 8 * sites * panel.words);
    }
}

KERNEL(deal) {
    Layout layout = read_layout(consumers);
    uint64_t *rows = allocate(8ull * BATCH_SITES_MAX * layout.row_words);
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t sites; (sites = read_sites(input, layout.row_bytes, rows, layout.row_words, BATCH_SITES_MAX));)
            for (uint32_t panel = 0; panel < layout.panels; panel++) deal_panel(layout, panel, rows, sites);
}

// ---- compare: counts the differences of every pair in a tile

// A byte of a vector can count 15 steps of two planes, so a block is a multiple of 15 vectors of 128 and of 512 bits.
enum { BLOCK_WORDS = 120, BLOCK_SITES = 64 * BLOCK_WORDS, CACHED_COLUMNS = 8 };

// One sample over one block of sites, a bit for each site. Two genotypes differ by as many alleles as in these planes.
typedef struct {
    _Alignas(64) uint64_t one_or_more[BLOCK_WORDS], two[BLOCK_WORDS], called[BLOCK_WORDS];
} Planes;

#ifdef __wasm_simd128__
#include <wasm_simd128.h>

static inline uint64_t sum_of_shorts(v128_t shorts) {
    v128_t sums = wasm_u32x4_extadd_pairwise_u16x8(shorts);
    uint64_t halves = wasm_i64x2_extract_lane(sums, 0) + wasm_i64x2_extract_lane(sums, 1);
    return (uint32_t)halves + (halves >> 32);
}

static inline Cell compare_block(const Planes *a, const Planes *b) {
    v128_t differences = {0}, sites = {0};
#pragma clang loop unroll(disable)
    for (const char *x = (const char *)a, *y = (const char *)b; x < (const char *)a->two; x += 15 * 16, y += 15 * 16) {
        v128_t few_differences = {0}, few_sites = {0};
#pragma clang loop unroll_count(3)
        for (uint32_t step = 0; step < 15; step++) {
#define PLANE(of, plane) ((const v128_t *)((const Planes *)of)->plane)[step]
            v128_t both = PLANE(x, called) & PLANE(y, called);
            v128_t first = wasm_i8x16_popcnt((PLANE(x, one_or_more) ^ PLANE(y, one_or_more)) & both);
            v128_t second = wasm_i8x16_popcnt((PLANE(x, two) ^ PLANE(y, two)) & both);
            few_differences = wasm_i8x16_add(few_differences, wasm_i8x16_add(first, second));
            few_sites = wasm_i8x16_add(few_sites, wasm_i8x16_popcnt(both));
        }
        differences = wasm_i16x8_add(differences, wasm_u16x8_extadd_pairwise_u8x16(few_differences));
        sites = wasm_i16x8_add(sites, wasm_u16x8_extadd_pairwise_u8x16(few_sites));
    }
    return sum_of_shorts(differences) + sum_of_shorts(sites) * ONE_SITE;
}
#else
// A native compiler makes this as wide as the processor allows.
static inline Cell compare_block(const Planes *a, const Planes *b) {
    uint64_t differences = 0, sites = 0;
    for (uint32_t word = 0; word < BLOCK_WORDS; word++) {
        uint64_t both = a->called[word] & b->called[word];
        differences += __builtin_popcountll((a->one_or_more[word] ^ b->one_or_more[word]) & both);
        differences += __builtin_popcountll((a->two[word] ^ b->two[word]) & both);
        sites += __builtin_popcountll(both);
    }
    return differences + sites * ONE_SITE;
}
#endif

// Bit j of word i changes places with bit i of word j. (Warren, Hacker's Delight, section 7-3.)
static void transpose(uint64_t words[64]) {
    uint64_t mask = UINT32_MAX;
    for (uint32_t half = 32; half; half /= 2, mask ^= mask << half)
        for (uint32_t i = 0; i < 64; i = (i + half + 1) & ~half) {
            uint64_t differing = (words[i] >> half ^ words[i + half]) & mask;
            words[i] ^= differing << half, words[i + half] ^= differing;
        }
}

// Turns a block from a row for each site into planes for each sample. Sites beyond the last count as missing.
static void fill_planes(Planes *planes, const uint64_t *block, uint32_t stride, uint32_t sites, uint32_t words) {
    for (uint32_t word = 0; word < words; word++)
        for (uint32_t at = 0; at < BLOCK_WORDS; at++) {
            uint64_t bits[64];
            for (uint32_t i = 0, site = 64 * at; i < 64; i++, site++)
                bits[i] = site < sites ? block[site * stride + word] : 0x5555555555555555;
            transpose(bits);
            for (uint32_t i = 0; i < WORD_SAMPLES; i++) {
                Planes *sample = &planes[word * WORD_SAMPLES + i];
                uint64_t low = bits[2 * i], high = bits[2 * i + 1];
                sample->one_or_more[at] = high, sample->two[at] = high & low, sample->called[at] = high | ~low;
            }
        }
}

static void compare_planes(const Tile *tile, const Planes *rows, const Planes *columns, Cell *cells) {
    for (uint32_t first = 0; first < tile->columns.samples; first += CACHED_COLUMNS)
        for (uint32_t row = 0; row < tile->rows.samples; row++)
            for (uint32_t column = first; column < least(first + CACHED_COLUMNS, row_length(tile, row)); column++)
                cells[row * tile->columns.samples + column] += compare_block(&rows[row], &columns[column]);
}

KERNEL(compare) {
    Tile tile = tile_of(read_layout(tasks), task);
    uint32_t stride = tile.words | 1;  // An odd stride spreads a column over the cache.
    uint64_t *block = allocate(8ull * BLOCK_SITES * stride), all_sites = 0;
    Planes *rows = allocate((uint64_t)tile.words * WORD_SAMPLES * sizeof(Planes));
    Planes *columns = tile.is_diagonal ? rows : rows + tile.rows.words * WORD_SAMPLES;
    Cell *cells = allocate(8ull * tile.rows.samples * tile.columns.samples);

    for (uint32_t input = 0; input < inputs;) {
        uint32_t sites = 0;
        while (input < inputs && sites < BLOCK_SITES) {
            sites += read_tile_sites(input, &tile, block + sites * stride, stride, BLOCK_SITES - sites);
            input += sites < BLOCK_SITES;
        }
        if ((all_sites += sites) >> 31) REJECT("there are over 2^31 sites");
        fill_planes(rows, block, stride, sites, tile.words);
        compare_planes(&tile, rows, columns, cells);
    }

    Neighbours neighbours = no_neighbours(&tile);
    assay_write(1, &all_sites, sizeof all_sites);
    for (uint32_t row = 0; row < tile.rows.samples; row++, cells += tile.columns.samples) {
        assay_write(1, cells, row_length(&tile, row) * sizeof(Cell));
        consider_row(neighbours, &tile, row, cells);
    }
    assay_write(0, neighbours.all, neighbours.count * sizeof(Neighbour));
}

// ---- nearest: each sample's closest relative, over all tiles

KERNEL(nearest) {
    Text table = nearest_table(inputs);
    assay_write(0, table.at, table.bytes);
}
