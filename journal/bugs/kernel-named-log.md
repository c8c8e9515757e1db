# A Rust kernel named `log` built an invalid module

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** The module was refused with "type mismatch: expected i32, found f64".
- **Cause:** A kernel is exported by its symbol, so a call of `f64::ln` is linked to it. The same holds for `exp` and the rest of C's library. Our first guess, a clash with the sandbox's own `log`, was wrong.
- **Fix:** The refusal says to rename the kernel. Stable Rust cannot export a function under another name than its symbol, and a prefix would need a new version of the sandbox. Refusing such names in the SDK would break kernels that work, since they take no logarithm.
- **Test:** `a_kernel_that_has_taken_the_place_of_a_logarithm_is_refused_with_that_cause`.
- **Cost:** None.
