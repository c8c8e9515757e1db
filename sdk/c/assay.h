// Everything that a kernel or a seal can ask of the grid. See docs/pipelines.md.
#pragma once
#include <stdint.h>

#ifdef __wasm__
#define ASSAY_IMPORT(name) __attribute__((import_module("assay"), import_name(name)))
#define ASSAY_EXPORT(name) __attribute__((export_name(name)))
#else
#define ASSAY_IMPORT(name)
#define ASSAY_EXPORT(name)
#endif

// ---- Kernels

// Defines a stage's kernel. Each task calls it once, in fresh memory: this is `task` of `tasks`.
// It has `inputs` inputs. Its outputs are one for each of its `consumers`, then the stage's `files`, then any witness.
#define KERNEL(name) \
    ASSAY_EXPORT(#name) void name(uint32_t task, uint32_t tasks, uint32_t inputs, uint32_t consumers)

// Reads the next bytes of an input, and returns how many: fewer than `bytes` only at its end.
ASSAY_IMPORT("read") uint32_t assay_read(uint32_t input, void *into, uint32_t bytes);

// Gives back the last bytes that were read. A buffer that reads ahead must, or a seal would vouch for what it never saw.
ASSAY_IMPORT("unread") void assay_unread(uint32_t input, uint32_t bytes);

// Appends to an output.
ASSAY_IMPORT("write") void assay_write(uint32_t output, const void *from, uint32_t bytes);

// How many outputs the task has in all.
ASSAY_IMPORT("outputs") uint32_t assay_outputs(void);

// Copies as much of the stage's `params` as fits, and returns their whole length.
ASSAY_IMPORT("params") uint32_t assay_params(void *into, uint32_t bytes);

// The length of one of the stage's `side_inputs`.
ASSAY_IMPORT("side_bytes") uint64_t assay_side_bytes(uint32_t side);

// Reads a side input from any offset, and returns how many bytes: fewer than `bytes` only at its end.
ASSAY_IMPORT("read_side") uint32_t assay_read_side(uint32_t side, uint64_t offset, void *into, uint32_t bytes);

// How many samples the job has. In a stage with `tasks = "samples"`, task n stands for sample n.
ASSAY_IMPORT("samples") uint32_t assay_samples(void);

// In the first stage: the sample that an input is a part of.
ASSAY_IMPORT("sample_of") uint32_t assay_sample_of(uint32_t input);

// Copies as much as fits of a sample's field in one column of the sheet, and returns its whole length. "sample" is its name.
// Any other column must be listed in `columns`, in the pipeline's file.
ASSAY_IMPORT("sample_field")
uint32_t assay_sample_field(uint32_t sample, const char *column, uint32_t column_bytes, void *into, uint32_t bytes);
#define SAMPLE_FIELD(sample, literal, into, bytes) assay_sample_field(sample, literal, sizeof literal - 1, into, bytes)

// One line for the author. `assay reference` shows every line; a job that fails on the grid shows the last three.
ASSAY_IMPORT("log") void assay_log(const char *line, uint32_t bytes);
#define LOG(literal) assay_log(literal, sizeof literal - 1)

// In a kernel, fails the job, with a reason for its owner. In a seal, refuses what it was shown.
ASSAY_IMPORT("reject") _Noreturn void assay_reject(const char *reason, uint32_t bytes);
// The mark before the text lets `assay pipeline check` list the refusals that no lie has reached.
#define ASSAY_MARK "assay-refusal:"
#define REJECT(literal) assay_reject(&(ASSAY_MARK literal)[sizeof ASSAY_MARK - 1], sizeof literal - 1)

// ---- Seals. Notaries run them. They cannot write, and they accept by returning.

// Adds what input 0 implies to account 0. With `seal = "next"` there is an account for each of its `consumers`.
// In the first stage `task` and `tasks` are 0, since a part is tallied before it is known who will read it.
#define IMPLIES(kernel) KERNEL(kernel##_implies)

// Refuses an output that is not in the one form that the kernel writes, and adds the rest to account 0.
#define TALLY(kernel) KERNEL(kernel##_tally)

// Reads the task's `inputs` and its output, and refuses all but the right one. Accounts 0 and 1 must end up equal.
#define CHECK(kernel) KERNEL(kernel##_check)

// The input number under which TALLY and CHECK read output `n`. They must read each to its end, but for a witness.
#define OUTPUT(n) (inputs + (n))

// Adds `weight` times a secret hash of these bytes to an account. All sums are modulo 2^128.
ASSAY_IMPORT("item") void assay_item(uint32_t account, const void *item, uint32_t bytes, uint64_t weight);

// Copies `count` secret random words, from number `first` on. They are the same throughout a job.
ASSAY_IMPORT("random") void assay_random(uint64_t first, uint64_t *into, uint32_t count);

// Adds `factor * (a[0] * b[0] + a[1] * b[1] + ...)` to an account, with no overflow below 2^128.
ASSAY_IMPORT("add_products")
void assay_add_products(uint32_t account, const uint64_t *a, const uint64_t *b, uint32_t count, int64_t factor);

// Adds `a * b` to an account.
static inline void assay_add(uint32_t account, uint64_t a, uint64_t b) { assay_add_products(account, &a, &b, 1, 1); }
