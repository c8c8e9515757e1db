// Sorts random numbers by their last digit, so that most are ties.
#include <stdio.h>
#include <stdlib.h>

static int by_last_digit(const void *one, const void *other) { return *(const int *)one % 10 - *(const int *)other % 10; }

int main(int count, char **words) {
    int numbers[500];
    printf("%d\n", rand());
    srand(atoi(words[1]) * 1234567891u);
    for (int at = 0; at < 500; at++) numbers[at] = at % 2 ? rand() : random();
    qsort(numbers, 500, sizeof *numbers, by_last_digit);
    for (int at = 0; at < 500; at++) printf("%d\n", numbers[at]);
}
