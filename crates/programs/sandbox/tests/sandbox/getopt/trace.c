// Reads random command lines in random ways, and prints all that a program could see. Its argument is the seed.
#define _GNU_SOURCE
#include <getopt.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define ANY(list) list[below(sizeof list / sizeof *list)]
enum { LINES = 4000, WORDS_MAX = 10, CALLS_MAX = 30, READERS = 6 };

int strict_getopt(int, char **, const char *);
int undeclared_getopt(int, char **, const char *);

static char *const WORDS[] = {
    "x", "y", "z", "file", "7", "", "-", "-", "--", "---", "-a", "-b", "-c", "-d", "-ab", "-abc", "-ba", "-c5", "-da", "-1",
    "-:", "-;", "-+", "-a-", "-?", "-\xe9", "-W", "-Wall", "-Wmin=3", "-aW", "all", "mi", "m", "-m", "-v", "--all", "--al",
    "--a", "--all=", "--all=1", "--min", "--min=4", "--mi", "--m", "--minimum", "--max", "--colo", "--color=red", "--colour",
    "--flag", "--f=1", "--none", "--=", "--=x", "-all", "-al", "-min", "-mi=2", "-colo", "-flag", "-f", "-none", "-b=1",
};
static const char *const PREFIXES[] = {"", "", "", "", "+", "-", ":", "+:", "-:", ":+", "+-"};
static const char *const LETTERS[] = {"a", "a:", "b:", "b", "c::", "d", "m:", "v", "1", "W;", "W:", "-", "?", "\xe9"};
static int flag;
static const struct option LONGS[] = {
    {"all", 0, 0, 'a'},   {"almost", 0, 0, 'A'}, {"minimum", 1, 0, 'M'}, {"min", 1, 0, 'm'}, {"max", 1, 0, 1000},
    {"color", 2, 0, 'c'}, {"colour", 2, 0, 'c'}, {"flag", 0, &flag, 9},  {"b", 1, &flag, 8}, {"flat", 0, 0, 9},
};

static uint64_t state;
static char *words[WORDS_MAX + 1] = {"tool"};
static char **argv = words;
static int argc = 1;
static char shorts[64];
static struct option longs[8];

static int below(int bound) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 33) % bound;
}

static void choose_options(void) {
    char *end = shorts + sprintf(shorts, "%s", ANY(PREFIXES));
    for (int left = below(9); left; left--) end += sprintf(end, "%s", ANY(LETTERS));
    int count = below(8);
    for (int at = 0; at < count; at++) longs[at] = ANY(LONGS);
    longs[count] = (struct option){0};
}

// A new command line, the same one again, or a subcommand's part of it.
static void choose_words(void) {
    int choice = below(4);
    if (choice == 0 && optind + 1 < argc) {
        argv += optind;
        argc -= optind;
    } else if (choice != 1 || argc < 2) {
        argv = words;
        argc = 1 + below(WORDS_MAX);
        for (int at = 1; at < argc; at++) argv[at] = ANY(WORDS);
        argv[argc] = NULL;
    }
}

static int read_with(int reader, int *index) {
    switch (reader) {
    case 0: return getopt(argc, argv, shorts);
    case 1: return strict_getopt(argc, argv, shorts);
    case 2: return undeclared_getopt(argc, argv, shorts);
    case 3: return getopt_long_only(argc, argv, shorts, longs, index);
    case 4: return getopt_long(argc, argv, shorts, below(4) ? longs : NULL, NULL);
    default: return getopt_long(argc, argv, shorts, longs, index);
    }
}

static void print_words(void) {
    for (int at = 1; at < argc; at++) printf(" [%s]", argv[at]);
    putchar('\n');
}

static void read_line(void) {
    int reader = below(READERS);
    for (int calls = 0; calls < CALLS_MAX; calls++) {
        int index = -1;
        flag = 0;
        int result = read_with(reader, &index);
        printf("  reader %d: %d optind=%d optopt=%d index=%d flag=%d optarg=%s", reader, result, optind, optopt, index, flag,
               optarg ? optarg : "(none)");
        print_words();
        if (result == -1 ? below(8) : !below(40)) return;
        if (!below(12)) reader = below(READERS);
        // glibc would read past the last word if a program skipped to the end while letters are unread.
        if (!below(5) && optind + !optarg < argc) optind++;
        else if (!below(25) && optind > 1) optind--;
    }
}

int main(int count, char **given) {
    state = atoi(given[count - 1]);
    printf("optind=%d opterr=%d optopt=%d\n", optind, opterr, optopt);
    for (int line = 0; line < LINES; line++) {
        choose_options();
        choose_words();
        opterr = line < 20;
        if (below(20)) unsetenv("POSIXLY_CORRECT");
        else setenv("POSIXLY_CORRECT", "", 1);
        optind = below(below(8) && argc > 1 ? 2 : argc);
        printf("\"%s\" from %d:", shorts, optind);
        print_words();
        read_line();
    }
}
