// glibc's `getopt` also reads the options that follow a file's name, and WASI's leaves them in silence. `cc` has the linker
// send its calls here. This one moves each option in front of the names that it has passed, as WASI's `getopt_long` does.
#pragma once

#ifdef __cplusplus
extern "C" {
#endif

// Weak, and under names of our own, so that a program may have a `getopt` of its own. The library's is then not linked.
__attribute__((weak)) int assay_library_getopt(int, char *const *, const char *) __asm__("__real_getopt");
__attribute__((weak)) extern int assay_next_word __asm__("optind"), assay_next_letter __asm__("__optpos");

__attribute__((weak)) int __wrap_getopt(int count, char *const *given, const char *options) {
    char **words = (char **)(__UINTPTR_TYPE__)given, *word;
    int first_name, option, result, at;
    if (!&assay_next_letter || *options == '+' || *options == '-') return assay_library_getopt(count, given, options);
    if (!assay_next_word) assay_next_word = 1, assay_next_letter = 0;
    first_name = option = assay_next_word;
    while (option < count && words[option] && (words[option][0] != '-' || !words[option][1])) option++;
    if (option == first_name || option >= count || !words[option]) return assay_library_getopt(count, given, options);
    assay_next_word = option;
    result = assay_library_getopt(count, given, options);
    for (; option < assay_next_word && option < count; option++, first_name++) {
        for (word = words[option], at = option; at > first_name; at--) words[at] = words[at - 1];
        words[first_name] = word;
    }
    assay_next_word = first_name;
    return result;
}

#ifdef __cplusplus
}
#endif
