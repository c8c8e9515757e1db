// A file that asks for plain POSIX.
#define _POSIX_C_SOURCE 200809L
#include <unistd.h>

int strict_getopt(int count, char **words, const char *shorts) {
    return getopt(count, words, shorts);
}
