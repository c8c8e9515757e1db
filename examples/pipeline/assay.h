// Everything that a kernel can ask of the grid. See docs/pipelines.md.
#pragma once
#include <stdint.h>

#ifdef __wasm__
#define ASSAY_IMPORT(name) __attribute__((import_module("assay"), import_name(name)))
#define ASSAY_EXPORT(name) __attribute__((export_name(name)))
#else
#define ASSAY_IMPORT(name)
#define ASSAY_EXPORT(name)
#endif

// Defines a stage's kernel. Each task calls it once, in fresh memory: this is `task` of `tasks`.
// It has `inputs` inputs. Its outputs are one for each of its `consumers`, then the stage's `files`.
#define KERNEL(name) \
    ASSAY_EXPORT(#name) void name(uint32_t task, uint32_t tasks, uint32_t inputs, uint32_t consumers)

// Reads the next bytes of an input, and returns how many: fewer than `bytes` only at its end.
ASSAY_IMPORT("read") uint32_t assay_read(uint32_t input, void *into, uint32_t bytes);

// Appends to an output.
ASSAY_IMPORT("write") void assay_write(uint32_t output, const void *from, uint32_t bytes);

// Copies as much of the stage's `params` as fits, and returns their whole length.
ASSAY_IMPORT("params") uint32_t assay_params(void *into, uint32_t bytes);

// Fails the job, with a reason for its owner.
ASSAY_IMPORT("reject") _Noreturn void assay_reject(const char *reason, uint32_t bytes);
#define REJECT(literal) assay_reject(literal, sizeof literal - 1)
