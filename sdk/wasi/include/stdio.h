// Where programs rely on what glibc does, and WASI's library does otherwise.
#pragma once
#include_next <stdio.h>

#ifdef __cplusplus
extern "C" {
#endif

// glibc starts a stream of mode "a" at its file's end, and programs ask `ftell` whether to write a header. `cc` has the
// linker send the three calls that open a stream here.
FILE *__real_fopen(const char *, const char *), *__real_fdopen(int, const char *);
FILE *__real_freopen(const char *, const char *, FILE *);

static __inline__ FILE *assay_opened(FILE *stream, const char *mode) {
    if (stream && *mode == 'a' && !__builtin_strchr(mode, '+')) fseek(stream, 0, SEEK_END);
    return stream;
}

__attribute__((weak)) FILE *__wrap_fopen(const char *path, const char *mode) {
    return assay_opened(__real_fopen(path, mode), mode);
}

__attribute__((weak)) FILE *__wrap_fdopen(int descriptor, const char *mode) {
    return assay_opened(__real_fdopen(descriptor, mode), mode);
}

__attribute__((weak)) FILE *__wrap_freopen(const char *path, const char *mode, FILE *stream) {
    return assay_opened(__real_freopen(path, mode, stream), mode);
}

#ifdef __cplusplus
}
#endif

// glibc lets `sprintf(text, "%s...", text)` append to `text`. C leaves that undefined, and WASI's library loses the text in
// silence, so a program that relies on it would run cleanly and be wrong. This `sprintf` formats elsewhere first.
// The linker takes it in place of the library's, for C and C++ alike.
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
