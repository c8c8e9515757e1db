// Seals for kernels.c, by Freivalds' test.
//
// Give each sample i a secret number u[i], and weigh the cell of each pair by u[i] * u[j]. The weighted sum of a tile
// can be had from its cells, and also from the genotypes, without comparing any pair. At one site, let a, b and m be 1
// if a sample has one or more second alleles, has two, and was called. A pair's cell gains
//
//     (a[i] + b[i]) m[j] + m[i] (a[j] + b[j]) - 2 a[i] a[j] - 2 b[i] b[j] + 2^32 m[i] m[j]
//
// Every term is something of i's times something of j's. So summed over a tile it is the same expression in three
// sums for each panel: A, the sum of u[i] a[i], and likewise B and M. That takes time for each sample, not each pair.
//
// A false tile passes if its errors, weighed so, sum to 0 modulo 2^128. An error is below 2^64 and the secrets are
// 52 bits each, so that happens about once in 2^50 tries, provided that no secret is squared: an error of 2^63 on the
// diagonal would vanish whenever u[i] is a multiple of 2^33. So the diagonal is also weighed by u[i] * w, with another secret w.
#include "layout.h"

enum { SECRET_BITS = 52, BLOCK_SITES_MAX = 2048, BLOCK_BYTES_MAX = 32 << 20 };
_Static_assert(PANEL_SAMPLES_MAX <= 1ull << (64 - SECRET_BITS), "a panel's sums must fit in a word");

// Number 0 is w, and u follows. Padding in a panel's last word gets 0, and so counts for nothing.
static uint64_t *secrets(uint64_t first, uint32_t count) {
    uint64_t *words = allocate(8 * (count + WORD_SAMPLES));
    assay_random(first, words, count);
    for (uint32_t i = 0; i < count; i++) words[i] >>= 64 - SECRET_BITS;
    return words;
}

static uint64_t *secrets_of(Panel panel) { return secrets(1 + panel.first, panel.samples); }

// A tile says how many sites it saw. A mapper that padded its piece with sites where nobody was called would change no cell.
static void add_site_count(uint32_t account, uint64_t sites) { assay_item(account, "sites", 5, sites); }

// ---- What genotypes imply

// One panel's secrets, and its A, B and M at each site of a block.
typedef struct {
    const uint64_t *u;
    uint64_t a[BLOCK_SITES_MAX], b[BLOCK_SITES_MAX], m[BLOCK_SITES_MAX];
} Sums;

typedef struct {
    uint64_t a, b, m;
} Terms;

// What each value of a byte adds, given the secrets of its four samples.
static void fill_table(Terms table[256], const uint64_t u[4]) {
    table[0] = (Terms){0};
    for (uint32_t sample = 0, known = 1; sample < 4; sample++, known *= 4)
        for (uint32_t low = 0; low < known; low++) {
            Terms t = table[low];
            table[low + known * MISSING] = t;
            table[low + known * HOMOZYGOUS_FIRST] = (Terms){t.a, t.b, t.m + u[sample]};
            table[low + known * HETEROZYGOUS] = (Terms){t.a + u[sample], t.b, t.m + u[sample]};
            table[low + known * HOMOZYGOUS_SECOND] = (Terms){t.a + u[sample], t.b + u[sample], t.m + u[sample]};
        }
}

static void sum_panel(Sums *sums, const uint64_t *block, uint32_t words, uint32_t stride, uint32_t sites) {
    static Terms tables[8][256];
    for (uint32_t site = 0; site < sites; site++) sums->a[site] = sums->b[site] = sums->m[site] = 0;
    for (uint32_t word = 0; word < words; word++) {
        for (uint32_t byte = 0; byte < 8; byte++) fill_table(tables[byte], sums->u + word * WORD_SAMPLES + 4 * byte);
        for (uint32_t site = 0; site < sites; site++) {
            uint64_t genotypes = block[site * stride + word], a = 0, b = 0, m = 0;
#pragma clang loop unroll(full)
            for (uint32_t byte = 0; byte < 8; byte++) {
                const Terms *terms = &tables[byte][genotypes >> 8 * byte & 255];
                a += terms->a, b += terms->b, m += terms->m;
            }
            sums->a[site] += a, sums->b[site] += b, sums->m[site] += m;
        }
    }
}

static void add_tile(uint32_t account, const Sums *i, const Sums *j, uint32_t sites) {
    assay_add_products(account, i->a, j->m, sites, 1), assay_add_products(account, i->m, j->a, sites, 1);
    assay_add_products(account, i->b, j->m, sites, 1), assay_add_products(account, i->m, j->b, sites, 1);
    assay_add_products(account, i->a, j->a, sites, -2), assay_add_products(account, i->b, j->b, sites, -2);
    assay_add_products(account, i->m, j->m, sites, ONE_SITE);
    add_site_count(account, sites);
    if (i != j) return;
    static uint64_t w[BLOCK_SITES_MAX];
    if (!w[0])
        for (uint64_t site = 0, secret = *secrets(0, 1); site < BLOCK_SITES_MAX; site++) w[site] = secret;
    assay_add_products(account, i->m, w, sites, ONE_SITE);
}

// An input part implies something for every tile.
IMPLIES(deal) {
    Layout layout = read_layout(consumers);
    uint32_t stride = layout.row_words | 1, most = least(BLOCK_SITES_MAX, BLOCK_BYTES_MAX / 8 / stride);
    uint64_t *block = allocate(8 * most * stride);
    Sums *sums = allocate(layout.panels * sizeof(Sums));
    for (uint32_t index = 0; index < layout.panels; index++) sums[index].u = secrets_of(panel_of(layout, index));
    for (uint32_t sites; (sites = read_sites(0, layout.row_bytes, block, stride, most));)
        for (uint32_t row = 0, tile = 0; row < layout.panels; row++) {
            Panel panel = panel_of(layout, row);
            sum_panel(&sums[row], block + panel.first / WORD_SAMPLES, panel.words, stride, sites);
            for (uint32_t column = 0; column <= row; column++) add_tile(tile++, &sums[row], &sums[column], sites);
        }
}

// One mapper's piece for one tile. Notaries tally only a few of these, unless they are looking for a liar.
IMPLIES(compare) {
    Tile tile = tile_of(read_layout(tasks), task);
    uint32_t stride = tile.words | 1;
    uint64_t *block = allocate(8 * BLOCK_SITES_MAX * stride);
    static Sums rows, columns;
    rows.u = secrets_of(tile.rows), columns.u = secrets_of(tile.columns);
    for (uint32_t sites; (sites = read_tile_sites(0, &tile, block, stride, BLOCK_SITES_MAX));) {
        sum_panel(&rows, block, tile.rows.words, stride, sites);
        if (!tile.is_diagonal) sum_panel(&columns, block + tile.rows.words, tile.columns.words, stride, sites);
        add_tile(0, &rows, tile.is_diagonal ? &rows : &columns, sites);
    }
}

// ---- What outputs tally to

static void read_exactly(uint32_t input, void *into, uint32_t bytes) {
    if (assay_read(input, into, bytes) != bytes) REJECT("an output is too short");
}

static void expect(uint32_t input, Text expected) {
    char *found = allocate(expected.bytes);
    read_exactly(input, found, expected.bytes);
    if (compare_bytes((Text){found, expected.bytes}, expected)) REJECT("the nearest neighbours are wrong");
}

// Every bit of the file is in the tally, and the neighbours follow from the file, so there is no form to check.
TALLY(compare) {
    Tile tile = tile_of(read_layout(tasks), task);
    uint64_t *u = secrets_of(tile.rows), *v = secrets_of(tile.columns), w = *secrets(0, 1), sites;
    read_exactly(OUTPUT(1), &sites, sizeof sites);
    add_site_count(0, sites);
    Neighbours neighbours = no_neighbours(&tile);
    static Cell cells[PANEL_SAMPLES_MAX];
    for (uint32_t row = 0; row < tile.rows.samples; row++) {
        read_exactly(OUTPUT(1), cells, row_length(&tile, row) * sizeof(Cell));
        if (tile.is_diagonal) {
            // The genotypes imply the whole square, and the file holds half of it.
            assay_add_products(0, cells, v, row, 2 * u[row]);
            assay_add_products(0, &cells[row], &u[row], 1, u[row] + w);
        } else {
            assay_add_products(0, cells, v, tile.columns.samples, u[row]);
        }
        consider_row(neighbours, &tile, row, cells);
    }
    expect(OUTPUT(0), (Text){(const char *)neighbours.all, neighbours.count * sizeof(Neighbour)});
}

// This stage is so light that its check is to do it again.
CHECK(nearest) { expect(OUTPUT(0), nearest_table(inputs)); }
