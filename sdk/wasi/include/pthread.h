// Threads for a program that can be told to use only one. A thread runs to its end as soon as it is created.
#pragma once
#include <stdio.h>
#include <stdlib.h>
#include <sys/types.h> // It has the types. A pthread_t holds what its thread returned.

#define PTHREAD_MUTEX_INITIALIZER {0}
#define PTHREAD_COND_INITIALIZER {0}
#define PTHREAD_CREATE_JOINABLE 0
#define PTHREAD_ONCE_INIT 0

// Nothing can unwind the stack, so `pthread_exit` returns from the function that calls it. That is right only where the
// thread then ends. So it returns a mark, and a thread that ends with anything else has gone on, and fails the task.
struct assay_thread { int has_exited; void *result; };
__attribute__((weak)) struct assay_thread *assay_running_thread;

static inline void assay_thread_went_on(void) {
    fputs("a thread went on after pthread_exit, which works only in the function that the thread began in\n", stderr);
    exit(1);
}

static inline int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *with) {
    struct assay_thread self = {0, 0}, *creator = assay_running_thread;
    void *returned;
    assay_running_thread = &self;
    returned = run(with);
    assay_running_thread = creator;
    if (self.has_exited && returned != &self) assay_thread_went_on();
    *thread = (pthread_t)(self.has_exited ? self.result : returned);
    return 0;
}

static inline void *assay_thread_exit(void *result) {
    if (!assay_running_thread) exit(0);
    if (assay_running_thread->has_exited++) assay_thread_went_on();
    assay_running_thread->result = result;
    return assay_running_thread;
}
#define pthread_exit(result) return assay_thread_exit((void *)(result))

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
