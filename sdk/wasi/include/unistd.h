#pragma once
#include_next <unistd.h>

// With glibc, a C file that asks for plain POSIX, and has not included <getopt.h>, gets a `getopt` that stops at the first name.
#if !defined _GNU_SOURCE && !defined _GETOPT_H && !defined __cplusplus
#if _POSIX_C_SOURCE - 0 >= 2 || \
    ((defined _POSIX_C_SOURCE || defined _POSIX_SOURCE) && (defined _DEFAULT_SOURCE || defined _XOPEN_SOURCE))
int getopt(int, char *const[], const char *) __asm__("__posix_getopt");
#endif
#endif
