// What ./run needs outside the sandbox.
//
//     tool simulate PREFIX SAMPLES SITES SEED      writes PREFIX.bed, .bim and .fam
//     tool tile PREFIX SAMPLES TILES TILE FILE     the `compare` kernel built natively, straight from PREFIX.bed
//     tool agree RESULT SAMPLES TILES FILE         holds a result against `plink1.9 --distance triangle bin flat-missing`
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "kernels.c"

static const uint8_t BED_HEADER[] = {0x6c, 0x1b, 0x01};

static FILE *open_file(const char *prefix, const char *suffix, const char *mode) {
    char path[4096];
    snprintf(path, sizeof path, "%s%s", prefix, suffix);
    FILE *file = fopen(path, mode);
    if (!file) perror(path), exit(1);
    return file;
}

static const uint8_t *map_file(const char *prefix, const char *suffix, size_t *bytes) {
    FILE *file = open_file(prefix, suffix, "rb");
    struct stat about;
    fstat(fileno(file), &about);
    const uint8_t *mapped = mmap(0, *bytes = about.st_size, PROT_READ, MAP_PRIVATE, fileno(file), 0);
    if (mapped == MAP_FAILED) perror(prefix), exit(1);
    fclose(file);
    return mapped;
}

// ---- simulate

static uint64_t seed;

static uint64_t next_random(void) {
    uint64_t x = seed += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

// 64 bits, each of which is set with a chance of 2^-rarity.
static uint64_t rare_bits(uint32_t rarity) {
    uint64_t bits = -1;
    while (rarity--) bits &= next_random();
    return bits;
}

// Most alleles are rare, each site misses up to 6% of its calls, and in every 32 samples the second is a child of
// the first.
static int simulate(const char *prefix, uint32_t samples, uint32_t sites) {
    FILE *bed = open_file(prefix, ".bed", "wb"), *bim = open_file(prefix, ".bim", "w"), *fam = open_file(prefix, ".fam", "w");
    for (uint32_t i = 0; i < samples; i++) fprintf(fam, "F%u S%u 0 0 0 -9\n", i, i);
    fwrite(BED_HEADER, 1, sizeof BED_HEADER, bed);
    uint32_t words = (samples + WORD_SAMPLES - 1) / WORD_SAMPLES;
    uint64_t *row = calloc(words, 8), low = 0x5555555555555555;
    for (uint32_t site = 0; site < sites; site++) {
        uint32_t rarity = 1 + next_random() % 6, miss_rarity = 4 + next_random() % 4;
        for (uint32_t word = 0; word < words; word++) {
            uint64_t alleles = ~rare_bits(rarity), missing = rare_bits(miss_rarity) & low;
            alleles = (alleles & ~4ull) | (alleles >> next_random() % 2 & 1) << 2;
            uint64_t both = alleles & alleles >> 1 & low, either = (alleles | alleles >> 1) & low;
            row[word] = (either & ~missing) << 1 | both | missing;
        }
        if (samples % WORD_SAMPLES) row[words - 1] &= (1ull << 2 * (samples % WORD_SAMPLES)) - 1;
        fwrite(row, 1, (samples + 3) / 4, bed);
        fprintf(bim, "1\tv%u\t0\t%u\tA\tC\n", site, site + 1);
    }
    return fclose(bed) | fclose(bim) | fclose(fam);
}

// ---- tile: the grid's side of assay.h, for one task with no grid

static struct {
    const char *params;
    const uint8_t *next_row, *end;
    Layout layout;
    FILE *file;
} host;

static uint8_t *gather(uint8_t *into, Panel panel) {
    memcpy(into, host.next_row + panel.first / 4, (panel.samples + 3) / 4);
    return into + 8 * panel.words;
}

static uint32_t read_tile_sites(uint32_t input, const Tile *tile, uint64_t *into, uint32_t stride, uint32_t most) {
    uint32_t site = 0;
    for (; site < most && host.next_row < host.end; site++, host.next_row += host.layout.row_bytes) {
        uint8_t *rest = gather((uint8_t *)(into + site * stride), tile->rows);
        if (!tile->is_diagonal) gather(rest, tile->columns);
    }
    return site;
}

void assay_write(uint32_t output, const void *from, uint32_t bytes) {
    if (output == 1) fwrite(from, 1, bytes, host.file);
}

uint32_t assay_params(void *into, uint32_t bytes) { return strlen(strncpy(into, host.params, bytes)); }
uint32_t assay_read(uint32_t input, void *into, uint32_t bytes) { abort(); }
uint64_t assay_side_bytes(uint32_t side) { abort(); }
uint32_t assay_read_side(uint32_t side, uint64_t offset, void *into, uint32_t bytes) { abort(); }
void assay_reject(const char *reason, uint32_t bytes) { fprintf(stderr, "%s\n", reason), exit(1); }

static int run_tile(const char *prefix, const char *samples, uint32_t tiles, uint32_t index, const char *path) {
    size_t bytes;
    const uint8_t *bed = map_file(prefix, ".bed", &bytes);
    host.params = samples, host.next_row = bed + sizeof BED_HEADER, host.end = bed + bytes;
    host.layout = layout_of(atoi(samples), tiles);
    host.file = open_file(path, "", "wb");
    compare(index, tiles, 1, 1);
    return fclose(host.file);
}

// ---- agree

// PLINK's distance is the number of differing alleles, scaled up from the sites where both were called to all sites.
static int agree(const char *result, uint32_t samples, uint32_t tiles, const char *path) {
    size_t bytes;
    const double *plinks = (const double *)map_file(path, "", &bytes);
    if (bytes != 4ull * samples * (samples - 1)) return fprintf(stderr, "%s is not of these samples\n", path), 1;
    for (uint32_t index = 0; index < tiles; index++) {
        Tile tile = tile_of(layout_of(samples, tiles), index);
        char name[32];
        sprintf(name, "/tiles/%07u.bin", index);
        const Cell *cell = (const Cell *)map_file(result, name, &bytes);
        double sites = *cell++;
        for (uint64_t row = 0, i = tile.rows.first; row < tile.rows.samples; row++, i++)
            for (uint64_t column = 0, j = tile.columns.first; column < row_length(&tile, row); column++, j++, cell++) {
                if (i == j) continue;
                double ours = (uint32_t)*cell * sites / (*cell >> 32), theirs = plinks[i * (i - 1) / 2 + j];
                if (!(fabs(ours - theirs) <= 1e-12 * theirs))
                    return fprintf(stderr, "samples %lu and %lu: %f, but PLINK has %f\n", i, j, ours, theirs), 1;
            }
    }
    return 0;
}

int main(int count, char **args) {
    if (count == 6 && !strcmp(args[1], "simulate")) return seed = atoll(args[5]), simulate(args[2], atoi(args[3]), atoi(args[4]));
    if (count == 7 && !strcmp(args[1], "tile")) return run_tile(args[2], args[3], atoi(args[4]), atoi(args[5]), args[6]);
    if (count == 6 && !strcmp(args[1], "agree")) return agree(args[2], atoi(args[3]), atoi(args[4]), args[5]);
    return fprintf(stderr, "the commands are listed at the top of tool.c\n"), 2;
}
