// Draws from states of every size in turn, and from the other generators.
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    static int states[40][80];
    unsigned seed = atoi(words[1]) * 1234567891u;
    char *usual = initstate(seed, (char *)states[0], 8);
    for (int at = 1; at < 40; at++) initstate(seed + at, (char *)states[at], 8 * at + at % 2 * 7);
    for (int turn = 0; turn < 4100; turn++) {
        setstate(turn % 41 < 40 ? (char *)states[turn % 41] : usual);
        if (turn % 100 == 99) srandom(seed + turn);
        printf("%ld ", random());
        printf("%d %d %ld\n", rand(), rand_r(&seed), lrand48());
    }
}
