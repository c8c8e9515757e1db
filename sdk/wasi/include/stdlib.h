// WASI's library does not declare these. They are in temp.c.
#pragma once
#include_next <stdlib.h>

#ifdef __cplusplus
extern "C" {
#endif

int mkstemp(char *), mkstemps(char *, int), mkostemp(char *, int);
char *mkdtemp(char *);

#ifdef __cplusplus
}
#endif
