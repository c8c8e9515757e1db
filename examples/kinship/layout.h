// How samples are cut into panels and pairs into tiles, and what each stage writes.
#pragma once
#include "lines.h"

// A .bed file has a row for each site, with two bits for each sample. Four values, in 32 samples to a word:
enum Genotype { HOMOZYGOUS_FIRST, MISSING, HETEROZYGOUS, HOMOZYGOUS_SECOND };
enum { WORD_SAMPLES = 32, PANEL_SAMPLES_MAX = 4096, PANELS_MAX = 361 };
static const uint32_t NOBODY = UINT32_MAX;

// A run of samples, which begins on a word of the row.
typedef struct {
    uint32_t first, samples, words;
} Panel;

// All pairs of a sample of `rows` with a sample of `columns`. On the diagonal, only up to each sample with itself.
//
// Its task reads pairs of Batches: one of `columns` and then, off the diagonal, one of `rows` at the same sites. It writes a
// file of the number of sites and then a Cell for each pair, row by row; and for the last stage, a Neighbour for each sample.
typedef struct {
    uint32_t row, column, is_diagonal, words;
    Panel rows, columns;
} Tile;

// One panel at a run of sites: its words at the first site, then at the second, and so on. A mapper writes the very same batch
// to each tile that has the panel, and the grid stores such repeats once. The grid passes on 256 KiB at a time, which it must fit.
enum { BATCH_SITES_MAX = 255 };
typedef struct {
    uint64_t sites, words[BATCH_SITES_MAX * PANEL_SAMPLES_MAX / WORD_SAMPLES];
} Batch;

// In the low half, how many alleles differ between two samples. In the high half, at how many sites both were called.
typedef uint64_t Cell;
static const int64_t ONE_SITE = 1ll << 32;

typedef struct {
    uint32_t sample, nearest;
    Cell cell;
} Neighbour;

typedef struct {
    uint32_t samples, panels, row_bytes, row_words;
} Layout;

static inline uint32_t least(uint32_t a, uint32_t b) { return a < b ? a : b; }

static inline Layout layout_of(uint32_t samples, uint32_t tiles) {
    Layout layout = {samples, 1, (samples + 3) / 4, (samples + WORD_SAMPLES - 1) / WORD_SAMPLES};
    while (layout.panels < PANELS_MAX && layout.panels * (layout.panels + 1) / 2 < tiles) layout.panels++;
    if (layout.panels * (layout.panels + 1) / 2 != tiles) REJECT("with P panels, `compare` needs P(P+1)/2 tasks");
    if (layout.panels > layout.row_words) REJECT("a panel needs at least 32 samples; use fewer");
    if (samples > layout.panels * PANEL_SAMPLES_MAX) REJECT("a panel holds at most 4096 samples; use more");
    return layout;
}

// Every stage's `params` is the number of samples.
static inline Layout read_layout(uint32_t tiles) {
    char digits[8];
    uint32_t length = assay_params(digits, sizeof digits), samples = 0;
    for (uint32_t i = 0; i < length && i < sizeof digits; i++) samples = samples * 10 + (digits[i] - '0');
    return layout_of(samples, tiles);
}

static inline Panel panel_of(Layout layout, uint32_t index) {
    uint32_t start = index * layout.row_words / layout.panels, end = (index + 1) * layout.row_words / layout.panels;
    return (Panel){start * WORD_SAMPLES, least(end * WORD_SAMPLES, layout.samples) - start * WORD_SAMPLES, end - start};
}

// Tiles are numbered along the rows of the lower triangle.
static inline Tile tile_of(Layout layout, uint32_t index) {
    Tile tile = {.column = index};
    while (tile.column > tile.row) tile.column -= ++tile.row;
    tile.rows = panel_of(layout, tile.row), tile.columns = panel_of(layout, tile.column);
    tile.is_diagonal = tile.row == tile.column;
    tile.words = tile.rows.words + (tile.is_diagonal ? 0 : tile.columns.words);
    return tile;
}

// How many cells a row of a tile has.
static inline uint32_t row_length(const Tile *tile, uint32_t row) {
    return tile->is_diagonal ? row + 1 : tile->columns.samples;
}

// Reads up to `most` records, each to its own place `stride` words after the last, and returns how many.
static inline uint32_t read_sites(uint32_t input, uint32_t bytes, uint64_t *into, uint32_t stride, uint32_t most) {
    for (uint32_t site = 0; site < most; site++) {
        uint32_t read = assay_read(input, into + site * stride, bytes);
        if (!read) return site;
        if (read != bytes) REJECT("an input ends within a site; is `params` the number of samples?");
    }
    return most;
}

// Like read_sites, for an input of `tile`. A site's record is the words of `rows` and then, off the diagonal, of `columns`.
#ifdef __wasm__
static inline uint64_t read_batch(uint32_t input, Panel panel, Batch *batch) {
    uint32_t read = assay_read(input, &batch->sites, sizeof batch->sites);
    if (!read) return batch->sites = 0;
    if (read != sizeof batch->sites || !batch->sites || batch->sites > BATCH_SITES_MAX) REJECT("a batch has no such length");
    uint32_t bytes = 8 * batch->sites * panel.words;
    if (assay_read(input, batch->words, bytes) != bytes) REJECT("an input ends within a batch");
    return batch->sites;
}

static inline uint32_t read_tile_sites(uint32_t input, const Tile *tile, uint64_t *into, uint32_t stride, uint32_t most) {
    static Batch rows, columns;
    static uint32_t next;
    for (uint32_t site = 0; site < most; site++, next++) {
        if (next == columns.sites) {
            next = 0;
            if (!read_batch(input, tile->columns, &columns)) return site;
            if (!tile->is_diagonal && read_batch(input, tile->rows, &rows) != columns.sites) REJECT("two batches differ in length");
        }
        uint64_t *record = into + site * stride;
        uint32_t column_words = tile->columns.words, row_words = tile->words - column_words;
        __builtin_memcpy(record, rows.words + next * row_words, 8 * row_words);
        __builtin_memcpy(record + row_words, columns.words + next * column_words, 8 * column_words);
    }
    return most;
}
#else
// tool.c takes them straight from the .bed file.
static uint32_t read_tile_sites(uint32_t input, const Tile *tile, uint64_t *into, uint32_t stride, uint32_t most);
#endif

// ---- Nearest neighbours

// By the share of alleles that differ, and then by the order of the samples.
static inline void consider(Neighbour *best, uint32_t other, Cell cell) {
    uint64_t theirs = (uint32_t)cell * (best->cell >> 32), ours = (uint32_t)best->cell * (cell >> 32);
    if (cell >> 32 && (theirs < ours || (theirs == ours && other < best->nearest))) best->nearest = other, best->cell = cell;
}

// The neighbours within one tile: those of its rows and then, off the diagonal, those of its columns.
typedef struct {
    Neighbour *all, *of_columns;
    uint32_t count;
} Neighbours;

static inline Neighbours no_neighbours(const Tile *tile) {
    uint32_t rows = tile->rows.samples, count = rows + (tile->is_diagonal ? 0 : tile->columns.samples);
    Neighbour *all = allocate(count * sizeof(Neighbour));
    for (uint32_t i = 0; i < count; i++)
        all[i] = (Neighbour){i < rows ? tile->rows.first + i : tile->columns.first + i - rows, NOBODY, 0};
    return (Neighbours){all, tile->is_diagonal ? all : all + rows, count};
}

static inline void consider_row(Neighbours found, const Tile *tile, uint32_t row, const Cell *cells) {
    for (uint32_t column = 0; column < row_length(tile, row) - tile->is_diagonal; column++) {
        consider(&found.all[row], tile->columns.first + column, cells[column]);
        consider(&found.of_columns[column], tile->rows.first + row, cells[column]);
    }
}

// The last stage's file: for each sample its name, its nearest neighbour's, and their cell. Side input 0 is the .fam.
static inline Text nearest_table(uint32_t inputs) {
    uint32_t samples = read_layout(inputs).samples, fam_bytes = assay_side_bytes(0), longest = 0;
    Neighbour *best = allocate(samples * sizeof(Neighbour));
    for (uint32_t i = 0; i < samples; i++) best[i].nearest = NOBODY;
    static Neighbour found[2 * PANEL_SAMPLES_MAX];
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t i = 0, count = assay_read(input, found, sizeof found) / sizeof *found; i < count; i++) {
            if (found[i].sample >= samples || (found[i].cell && found[i].nearest >= samples)) REJECT("no such sample");
            consider(&best[found[i].sample], found[i].nearest, found[i].cell);
        }

    // A sample's name is the second field of its line.
    char *at = allocate(fam_bytes + 1);
    assay_read_side(0, 0, at, fam_bytes);
    Text *names = allocate(samples * sizeof(Text));
    for (Text *name = names; name < names + samples; name++) {
        while (*at && (uint8_t)*at <= ' ') at++;
        while ((uint8_t)*at > ' ') at++;
        while (*at == ' ' || *at == '\t') at++;
        for (name->at = at; (uint8_t)*at > ' '; at++) name->bytes++;
        if (!name->bytes) REJECT("the .fam file does not name every sample");
        if (name->bytes > longest) longest = name->bytes;
        while (*at && *at++ != '\n') {}
    }
    while (*at && (uint8_t)*at <= ' ') at++;
    if (*at) REJECT("the .fam file names more samples than the pipeline has");

    char *table = allocate((uint64_t)samples * (2 * longest + 26)), *end = table;
    for (uint32_t i = 0; i < samples; i++) {
        Text pair[2] = {names[i], best[i].nearest == NOBODY ? (Text){"NA", 2} : names[best[i].nearest]};
        for (Text *name = pair; name < pair + 2; *end++ = '\t', name++)
            __builtin_memcpy(end, name->at, name->bytes), end += name->bytes;
        end = put_number(end, (uint32_t)best[i].cell), *end++ = '\t';
        end = put_number(end, best[i].cell >> 32), *end++ = '\n';
    }
    return (Text){table, end - table};
}
