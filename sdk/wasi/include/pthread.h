// Threads for a program that can be told to use only one. A thread runs to its end as soon as it is created.
#pragma once
#include <stdio.h>
#include <stdlib.h>
#include <sys/types.h> // It has the types. A pthread_t holds what its thread returned.

#define PTHREAD_MUTEX_INITIALIZER {0}
#define PTHREAD_COND_INITIALIZER {0}
#define PTHREAD_CREATE_JOINABLE 0
#define PTHREAD_ONCE_INIT 0

static inline int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *with) {
    *thread = (pthread_t)run(with);
    return 0;
}

// This is right only in the function that the thread began in.
#define pthread_exit(result) return (void *)(result)

static inline int pthread_join(pthread_t thread, void **result) {
    if (result) *result = (void *)thread;
    return 0;
}

static inline int pthread_once(pthread_once_t *is_done, void (*run)(void)) {
    if (!*is_done) *is_done = 1, run();
    return 0;
}

static inline int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) {
    fputs("a thread waits for another, which can never run: tell the program to use one thread, and none for input or output\n", stderr);
    exit(1);
}

static inline int pthread_attr_init(pthread_attr_t *attributes) { return 0; }
static inline int pthread_attr_setdetachstate(pthread_attr_t *attributes, int state) { return 0; }
static inline int pthread_attr_destroy(pthread_attr_t *attributes) { return 0; }
static inline int pthread_mutex_init(pthread_mutex_t *mutex, const pthread_mutexattr_t *attributes) { return 0; }
static inline int pthread_mutex_lock(pthread_mutex_t *mutex) { return 0; }
static inline int pthread_mutex_unlock(pthread_mutex_t *mutex) { return 0; }
static inline int pthread_mutex_destroy(pthread_mutex_t *mutex) { return 0; }
static inline int pthread_cond_init(pthread_cond_t *condition, const pthread_condattr_t *attributes) { return 0; }
static inline int pthread_cond_signal(pthread_cond_t *condition) { return 0; }
static inline int pthread_cond_broadcast(pthread_cond_t *condition) { return 0; }
static inline int pthread_cond_destroy(pthread_cond_t *condition) { return 0; }
