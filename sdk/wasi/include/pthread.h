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
// that the thread began with, and anywhere else the task fails. The function is known by the name that `pthread_create`
// was given. It might have called itself, so it is made to take a ballast of stack, and there must be room for only one.
#define ASSAY_BALLAST_BYTES 32768
// Another function may have that name. So the call returns a mark, and a thread that ends with anything else has gone on.
struct assay_thread { const char *arguments; char *stack; int has_exited; void *result; };
__attribute__((weak)) struct assay_thread *assay_running_thread;

// `arguments` is the text of `pthread_create`'s last two, as in "(void *(*)(void *))work, &data".
static __inline__ int assay_thread_began_in(const char *arguments, const char *function) {
    const char *end = arguments, *start;
    while (*end && *end != ',' && *end != '?') end++;
    if (*end != ',') return 0;
    while (end > arguments && (end[-1] == ' ' || end[-1] == ')')) end--;
    for (start = end; start > arguments && !__builtin_strchr(" ()&:", start[-1]);) start--;
    return !__builtin_strncmp(start, function, end - start) && !function[end - start];
}

static __inline__ void assay_thread_would_go_on(const char *where) {
    fprintf(stderr, "a thread would go on after pthread_exit in %s: ", where);
    fputs("it works only in the function that pthread_create names, with under 30 kB of variables. Return instead\n", stderr);
    exit(1);
}

__attribute__((weak, noinline)) int assay_thread_create(
    const char *arguments, pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *with) {
    struct assay_thread self = {arguments, 0, 0, 0}, *creator = assay_running_thread;
    void *returned;
    self.stack = (char *)&self, assay_running_thread = &self;
    returned = run(with);
    if (self.has_exited && returned != &self) assay_thread_would_go_on(arguments);
    *thread = (pthread_t)(self.has_exited ? self.result : returned);
    assay_running_thread = creator;
    return 0;
}

static __inline__ int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *with) {
    return assay_thread_create("", thread, attributes, run, with);
}
#define ASSAY_TEXT(...) #__VA_ARGS__
#define pthread_create(thread, attributes, ...) assay_thread_create(ASSAY_TEXT(__VA_ARGS__), thread, attributes, __VA_ARGS__)

__attribute__((weak, noinline)) void *assay_thread_exit(void *result, const char *function, char *ballast, void *frame) {
    struct assay_thread *self = assay_running_thread;
    if (!self) exit(0);
    if (self->has_exited++ || !assay_thread_began_in(self->arguments, function)
        || self->stack - (char *)frame >= 2 * ASSAY_BALLAST_BYTES) assay_thread_would_go_on(function);
    self->result = result;
    return self;
}
#ifdef __cplusplus // `__func__` leaves out the parameters. Unless it was cast, a thread's function takes a `void *`.
static __inline__ bool assay_may_begin_thread(const char *signature) {
    const char *named = assay_running_thread ? assay_running_thread->arguments : "";
    return *named == '(' || __builtin_strstr(named, "_cast") || __builtin_strstr(signature, "(void *");
}
#define ASSAY_FUNCTION (assay_may_begin_thread(__PRETTY_FUNCTION__) ? __func__ : __PRETTY_FUNCTION__)
#else
#define ASSAY_FUNCTION __func__
#endif
#define pthread_exit(result) \
    do { \
        char assay_ballast[ASSAY_BALLAST_BYTES]; \
        return assay_thread_exit((void *)(result), ASSAY_FUNCTION, assay_ballast, __builtin_frame_address(0)); \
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
