// A file that includes no header, as old programs have.
int getopt(int, char *const *, const char *);

int undeclared_getopt(int count, char **words, const char *shorts) {
    return getopt(count, words, shorts);
}
