# Under `ulimit -v`, a pipeline failed now and then on a machine with many cores

- **Found by** CI, where `a_limit_on_addresses_changes_no_result` failed once.
- **How it showed:** "the sandbox failed on this machine: Cannot allocate memory", for eight small tasks under a limit of 2 GB. It repeated in 1 run of 20, and in all 20 under 1.4 GB.
- **Cause:** [the first fix](address-limit.md) allowed an arena for every two cores, and each reserves 64 MiB. On 32 cores that is half of the limit. The peak was 1.6 to 2.0 GB, by how many tasks overlapped. We had seen the test pass, and never measured how narrowly.
- **Fix:** arenas may reserve a sixteenth of the limit. The peak was then 0.6 to 0.9 GB.
- **Test:** the same, which now also runs under 1.4 GB.
- **Cost:** under a small limit, more threads share an arena. That was not measured.
