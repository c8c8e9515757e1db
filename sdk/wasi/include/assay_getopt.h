// glibc's `getopt` also reads the options that follow a file's name, and WASI's leaves them in silence. `cc` has the linker
// send its calls here. This one moves each option in front of the names that it has passed. Like glibc's, it does so only
// at the next call, since the program may take further values from `argv[optind]`.
#pragma once

#ifdef __cplusplus
extern "C" {
#endif

// Under names of our own, so that a program may have a `getopt` of its own. The library's is then not linked, and the weak
// ones are absent. `optind` must not be weak, since that would make the program's uses of it weak too.
__attribute__((weak)) int assay_library_getopt(int, char *const *, const char *) __asm__("__real_getopt");
__attribute__((weak)) extern int assay_next_letter __asm__("__optpos");
extern int assay_next_word __asm__("optind");

__attribute__((weak)) int __wrap_getopt(int count, char *const *given, const char *options) {
    static int names, names_end; // The names that it has passed.
    char **words = (char **)(__UINTPTR_TYPE__)given, *word;
    int next = assay_next_word, at, is_last;
    if (!&assay_next_letter || *options == '+' || *options == '-') return assay_library_getopt(count, given, options);
    if (!next) next = 1, assay_next_letter = 0;
    if (assay_next_letter) return assay_library_getopt(count, given, options);
    if (next > count) next = count;
    if (names_end > next) names_end = next;
    if (names > names_end) names = names_end;
    for (is_last = 0;; is_last = 1, next++) {
        for (; names_end < next; names++, names_end++) {
            for (word = words[names_end], at = names_end; at > names; at--) words[at] = words[at - 1];
            words[names] = word;
        }
        if (is_last) break;
        while (next < count && words[next] && (words[next][0] != '-' || !words[next][1])) names_end = ++next;
        if (next == count || !words[next]) break;
        if (words[next][1] != '-' || words[next][2]) return assay_next_word = next, assay_library_getopt(count, given, options);
    }
    assay_next_word = names;
    return -1;
}

#ifdef __cplusplus
}
#endif
