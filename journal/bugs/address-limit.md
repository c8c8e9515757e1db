# Under `ulimit -v`, no pipeline ran

- **Found by** an independent check.
- **How it showed:** "mmap failed to reserve 0x104000000 bytes", for stages that declare 256 MiB.
- **Cause:** wasmtime reserves 4 GiB of addresses for each running task. glibc reserves 64 MiB for each thread's arena.
- **Fix:** under any such limit, a task reserves 32 MiB more than it uses, and its code checks bounds. Arenas are limited too.
- **Test:** `a_limit_on_addresses_changes_no_result`.
- **Cost:** the checks, which were not measured. A process without a limit has none.
