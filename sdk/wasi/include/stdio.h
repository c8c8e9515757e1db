// glibc lets `sprintf(text, "%s...", text)` append to `text`. C leaves that undefined, and WASI's library loses the text in
// silence, so a program that relies on it would run cleanly and be wrong. This `sprintf` formats elsewhere first.
// The linker takes it in place of the library's, for C and C++ alike.
#pragma once
#include_next <stdio.h>

__attribute__((weak)) int vsprintf(char *text, const char *format, __builtin_va_list arguments) {
    char spare[1024], *whole = spare;
    __builtin_va_list again;
    int bytes;
    __builtin_va_copy(again, arguments);
    bytes = vsnprintf(spare, sizeof spare, format, arguments);
    if (bytes >= (int)sizeof spare) {
        if (!(whole = (char *)__builtin_malloc(bytes + 1))) __builtin_trap();
        vsnprintf(whole, bytes + 1, format, again);
    }
    __builtin_va_end(again);
    if (bytes >= 0) __builtin_memcpy(text, whole, bytes + 1);
    if (whole != spare) __builtin_free(whole);
    return bytes;
}

__attribute__((weak)) int sprintf(char *text, const char *format, ...) {
    __builtin_va_list arguments;
    int bytes;
    __builtin_va_start(arguments, format);
    bytes = vsprintf(text, format, arguments);
    __builtin_va_end(arguments);
    return bytes;
}
