# A large function that called `pthread_exit` was refused as too complex

- **Found by** an independent check of the fix for [pthread-exit-same-name](pthread-exit-same-name.md).
- **How it showed:** A thread's function of 150 small loops was admitted only with `return` in its place.
- **Cause:** That fix kept the caller from being inlined with `returns_twice`, after which clang gives each temporary a local of its own.
- **Fix:** The macro uses a label's address instead, which makes no code.
- **Test:** `a_large_function_is_not_made_too_complex_by_calling_pthread_exit`
- **Cost:** A function with a computed `goto` may not compile unless it returns instead, as the guide says.
