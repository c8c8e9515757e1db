// glibc lets `sprintf(text, "%s...", text)` append to `text`. C leaves that undefined, and WASI's library loses the text in
// silence, so a program that relies on it would run cleanly and be wrong. This `sprintf` formats elsewhere first.
#pragma once
#include_next <stdio.h>

#ifndef __cplusplus
static __inline__ int assay_sprintf(char *text, const char *format, ...) {
    char spare[1024], *whole = spare;
    __builtin_va_list arguments;
    int bytes;
    __builtin_va_start(arguments, format);
    bytes = vsnprintf(spare, sizeof spare, format, arguments);
    if (bytes >= (int)sizeof spare) {
        if (!(whole = __builtin_malloc(bytes + 1))) __builtin_trap();
        __builtin_va_end(arguments);
        __builtin_va_start(arguments, format);
        vsnprintf(whole, bytes + 1, format, arguments);
    }
    __builtin_va_end(arguments);
    if (bytes >= 0) __builtin_memcpy(text, whole, bytes + 1);
    if (whole != spare) __builtin_free(whole);
    return bytes;
}
#define sprintf assay_sprintf
#endif
