// `getopt`, `getopt_long` and `getopt_long_only` that read a command line as glibc's do. WASI's leave the options after a
// file's name in silence, and differ in much else, so a ported program would run cleanly and be wrong.
//
// `cc` links this file after the program's own files and before the C library. Every symbol is weak, so a program may bring
// its own. crates/programs/sandbox/tests/sandbox/getopt.rs compares it with glibc.
#include <getopt.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WEAK __attribute__((weak))

WEAK char *optarg;
WEAK int optind = 1;
WEAK int opterr = 1;
WEAK int optopt = '?';
WEAK int optreset; // BSD's way to begin again. WASI's headers declare it, so `configure` may find it.

enum { END = -1, NAME = 1 };

// What becomes of a name, which is any word that is no option.
enum order { UNCHOSEN, NAMES_GO_LAST, NAME_ENDS_OPTIONS, NAMES_ARE_RETURNED };

// What lasts from call to call. Only `optind = 0` resets it: `optind = 1` keeps the order, and even unread letters.
static struct scan {
    enum order order;
    int names, names_end; // The names that have been passed over.
    char *letters;        // What is left of a word like -abc.
} scan;
static int last_faulty;

// The arguments of one call.
struct call {
    int count;
    char **words;
    const char *shorts;
    const struct option *longs;
    int *long_index;
    bool takes_one_dash;
};

static int fault(const struct call *call, int option, const char *cause, const char *text, size_t bytes) {
    if (opterr && *call->shorts != ':') fprintf(stderr, "%s: %s: %.*s\n", call->words[0], cause, (int)bytes, text);
    last_faulty = option;
    return '?';
}

// Takes the next word as the value of `option`. Returns 0, or what the program is to get if there is none.
static int take_value(const struct call *call, int option, const char *text, size_t bytes) {
    if (optind < call->count) {
        optarg = call->words[optind++];
        return 0;
    }
    fault(call, option, "option needs a value", text, bytes);
    return *call->shorts == ':' ? ':' : '?';
}

static bool is_name(const char *word) {
    return word[0] != '-' || !word[1];
}

// Moves the words that were read after the names in front of them. That waits for the next call, since a program may take
// further values from `argv[optind]`.
static void gather_names(char **words) {
    for (; scan.names_end < optind; scan.names++, scan.names_end++) {
        if (scan.names == scan.names_end) continue;
        char *word = words[scan.names_end];
        memmove(&words[scan.names + 1], &words[scan.names], (scan.names_end - scan.names) * sizeof word);
        words[scan.names] = word;
    }
}

// Brings `optind` to the next word to read. If the options are over, it brings it to the names, and returns false.
static bool find_word(const struct call *call) {
    if (optind > call->count) optind = call->count;
    if (scan.names_end > optind) scan.names_end = optind;
    if (scan.names > optind) scan.names = optind;
    if (scan.order == NAMES_GO_LAST) {
        gather_names(call->words);
        while (optind < call->count && is_name(call->words[optind])) scan.names_end = ++optind;
    }
    if (optind < call->count) {
        if (strcmp(call->words[optind], "--")) return true;
        optind++;
        gather_names(call->words);
        scan.names_end = call->count;
    }
    if (scan.names < scan.names_end) optind = scan.names;
    return false;
}

struct match {
    const struct option *option;
    bool is_ambiguous;
};

// The long option that `text` names or abbreviates.
static struct match match_long(const struct call *call, const char *text) {
    size_t bytes = strcspn(text, "=");
    struct match match = {0};
    for (const struct option *other = call->longs; other->name; other++) {
        if (strncmp(other->name, text, bytes)) continue;
        if (!other->name[bytes]) return (struct match){other, false};
        const struct option *first = match.option;
        if (!first) {
            match.option = other;
            continue;
        }
        bool is_synonym = first->has_arg == other->has_arg && first->flag == other->flag && first->val == other->val;
        match.is_ambiguous |= call->takes_one_dash || !is_synonym;
    }
    return match;
}

// `text` is NAME or NAME=VALUE, at the end of the word at `optind`.
static int read_long(const struct call *call, char *text) {
    struct match match = match_long(call, text);
    const struct option *option = match.option;
    size_t bytes = strcspn(text, "=");
    optind++;
    if (!option) return fault(call, 0, "no such option", text, bytes);
    if (match.is_ambiguous) return fault(call, 0, "several options begin with", text, bytes);
    if (text[bytes] == '=') {
        if (option->has_arg == no_argument) return fault(call, option->val, "option takes no value", text, bytes);
        optarg = &text[bytes + 1];
    } else if (option->has_arg == required_argument) {
        int failure = take_value(call, option->val, text, bytes);
        if (failure) return failure;
    }
    if (call->long_index) *call->long_index = option - call->longs;
    if (!option->flag) return option->val;
    *option->flag = option->val;
    return 0;
}

static int read_letter(const struct call *call) {
    char *letter = scan.letters;
    char *rest = letter[1] ? letter + 1 : NULL;
    const char *known = strchr(":;", *letter) ? NULL : strchr(call->shorts, *letter);
    scan.letters = rest;
    if (!rest) optind++;
    if (!known) return fault(call, *letter, "no such option", letter, 1);

    // With "W;" among the letters, `-W name` means `--name`.
    bool names_long = call->longs && !strncmp(known, "W;", 2);
    if (known[1] != ':' && !names_long) return *letter;
    scan.letters = NULL;
    if (rest) {
        optarg = rest;
        optind++;
    } else if (names_long || known[2] != ':') {
        int failure = take_value(call, *letter, letter, 1);
        if (failure) return failure;
    }
    if (!names_long) return *letter;
    char *name = optarg;
    optarg = NULL;
    optind--;
    struct call with_two_dashes = *call;
    with_two_dashes.takes_one_dash = false;
    return read_long(&with_two_dashes, name);
}

// Whether `getopt_long_only` takes what follows one dash for a long option.
static bool is_long(const struct call *call, const char *text) {
    return !strchr(call->shorts, *text) || (text[1] && match_long(call, text).option);
}

static int read_word(const struct call *call) {
    if (!find_word(call)) return END;
    char *word = call->words[optind];
    if (is_name(word)) {
        if (scan.order == NAME_ENDS_OPTIONS) return END;
        optarg = word;
        optind++;
        return NAME;
    }
    if (call->longs && word[1] == '-') return read_long(call, word + 2);
    if (call->longs && call->takes_one_dash && is_long(call, word + 1)) return read_long(call, word + 1);
    scan.letters = word + 1;
    return read_letter(call);
}

// `order` holds unless the letters or the environment ask for another.
static int next_option(struct call call, enum order order) {
    if (call.count < 1) return END;
    if (getenv("POSIXLY_CORRECT")) order = NAME_ENDS_OPTIONS;
    if (*call.shorts == '+' || *call.shorts == '-') order = *call.shorts++ == '+' ? NAME_ENDS_OPTIONS : NAMES_ARE_RETURNED;
    if (!optind || optreset || scan.order == UNCHOSEN) {
        if (!optind) optind = 1;
        optreset = 0;
        scan = (struct scan){order, optind, optind, NULL};
    }
    optarg = NULL;
    int result = scan.letters && *scan.letters ? read_letter(&call) : read_word(&call);
    optopt = last_faulty;
    return result;
}

WEAK int getopt(int count, char *const *words, const char *shorts) {
    return next_option((struct call){count, (char **)words, shorts}, NAMES_GO_LAST);
}

// See include/unistd.h.
WEAK int __posix_getopt(int count, char *const *words, const char *shorts) {
    return next_option((struct call){count, (char **)words, shorts}, NAME_ENDS_OPTIONS);
}

WEAK int getopt_long(int count, char *const *words, const char *shorts, const struct option *longs, int *index) {
    return next_option((struct call){count, (char **)words, shorts, longs, index, false}, NAMES_GO_LAST);
}

WEAK int getopt_long_only(int count, char *const *words, const char *shorts, const struct option *longs, int *index) {
    return next_option((struct call){count, (char **)words, shorts, longs, index, true}, NAMES_GO_LAST);
}
