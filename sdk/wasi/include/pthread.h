// Threads for a program that can be told to use only one. A thread runs to its end as soon as it is created.
#pragma once
#include <stdio.h>
#include <stdlib.h>
#include <sys/types.h> // It has the types. A pthread_t holds what its thread returned.

#define PTHREAD_MUTEX_INITIALIZER {0}
#define PTHREAD_COND_INITIALIZER {0}
#define PTHREAD_CREATE_JOINABLE 0
#define PTHREAD_ONCE_INIT 0

// Nothing can unwind the stack, so `pthread_exit` returns from the function that calls it. That is right only in the call
// that the thread began with, and anywhere else the task fails. The sandbox tells the two apart: its mark is the same in
// all functions that one caller calls, and lower in every call below those.
__attribute__((import_module("assay"), import_name("stack_mark"))) int assay_stack_mark(void);

struct assay_thread { int stack_mark, has_exited; void *result; };
__attribute__((weak)) struct assay_thread *assay_running_thread;

static __inline__ void assay_thread_would_go_on(const char *where) {
    fprintf(stderr, "a thread would go on after pthread_exit in %s: ", where);
    fputs("it works only in the call that the thread began with. Return instead\n", stderr);
    exit(1);
}

static __inline__ int assay_callees_mark(void) { return assay_stack_mark(); }

__attribute__((weak, noinline)) int assay_thread_create(pthread_t *thread, void *(*run)(void *), void *with) {
    // Volatile, so that neither call can be inlined.
    int (*volatile callees_mark)(void) = assay_callees_mark;
    void *(*volatile start)(void *) = run, *returned;
    struct assay_thread self = {0, 0, 0}, *creator = assay_running_thread;
    self.stack_mark = callees_mark(), assay_running_thread = &self;
    returned = start(with);
    if (self.has_exited && returned != &self) assay_thread_would_go_on("an inlined function");
    *thread = (pthread_t)(self.has_exited ? self.result : returned);
    assay_running_thread = creator;
    return 0;
}

static __inline__ int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *with) {
    return assay_thread_create(thread, run, with);
}

__attribute__((weak, noinline)) void *assay_thread_exit(void *result, int stack_mark, const char *function) {
    struct assay_thread *self = assay_running_thread;
    // Elsewhere on the first thread there may be destructors to run.
    if (!self && !__builtin_strcmp(function, "main")) exit(0);
    if (!self || self->has_exited++ || stack_mark != self->stack_mark) assay_thread_would_go_on(function);
    self->result = result;
    return self;
}
#ifdef __cplusplus // So that no method passes for `main`.
#define ASSAY_FUNCTION __PRETTY_FUNCTION__
#else
#define ASSAY_FUNCTION __func__
#endif
// An inlined function would have its caller's mark. clang inlines none that uses the address of a label that may be reached.
// An annotation makes no code, and hides its value from the optimiser. Every `goto *` seems to lead to the label, so nothing
// follows it, and its address is taken within a type, where clang does not look for jumps past an initialisation.
#define pthread_exit(result) \
    do { \
        __label__ assay_label; \
        (void)__extension__(char (*)[__builtin_annotation((long)&&assay_label, "")])0; \
        if (__builtin_annotation(0, "")) assay_label: __builtin_trap(); \
        return assay_thread_exit((void *)(result), assay_stack_mark(), ASSAY_FUNCTION); \
    } while (0)

static __inline__ int pthread_join(pthread_t thread, void **result) {
    if (result) *result = (void *)thread;
    return 0;
}

static __inline__ int pthread_once(pthread_once_t *is_done, void (*run)(void)) {
    if (!*is_done) *is_done = 1, run();
    return 0;
}

static __inline__ int assay_wait_for_ever(void) {
    fputs("a thread waits for another, which can never run: tell the program to use one thread, and none for input or output\n", stderr);
    exit(1);
}

static __inline__ int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) { return assay_wait_for_ever(); }

// A mutex's first byte says whether it is held. Its holder is a thread that goes on only after this one has ended.
static __inline__ int pthread_mutex_lock(pthread_mutex_t *mutex) { return (*(char *)mutex)++ ? assay_wait_for_ever() : 0; }
static __inline__ int pthread_mutex_unlock(pthread_mutex_t *mutex) { return *(char *)mutex = 0; }
static __inline__ int pthread_mutex_init(pthread_mutex_t *mutex, const pthread_mutexattr_t *attributes) { return *(char *)mutex = 0; }

static __inline__ int pthread_attr_init(pthread_attr_t *attributes) { return 0; }
static __inline__ int pthread_attr_setdetachstate(pthread_attr_t *attributes, int state) { return 0; }
static __inline__ int pthread_attr_destroy(pthread_attr_t *attributes) { return 0; }
static __inline__ int pthread_mutex_destroy(pthread_mutex_t *mutex) { return 0; }
static __inline__ int pthread_cond_init(pthread_cond_t *condition, const pthread_condattr_t *attributes) { return 0; }
static __inline__ int pthread_cond_signal(pthread_cond_t *condition) { return 0; }
static __inline__ int pthread_cond_broadcast(pthread_cond_t *condition) { return 0; }
static __inline__ int pthread_cond_destroy(pthread_cond_t *condition) { return 0; }
