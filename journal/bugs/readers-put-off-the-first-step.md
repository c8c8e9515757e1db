# Readers' word can put off the rule of progress eightfold

**This bug is open.**

- **Found by** reading [the rule](../standstills.md), which was meant to believe no worker.
- **How it shows:** While over a sixteenth of a shuffle's readers say that bytes reach them, the first step takes eight patiences. At 20 TB that is half an hour.
- **Cause:** Pieces go from PC to PC, so only workers can see that a slow shuffle moves.
- **Fix:** **An attempt failed.** Without their word, an honest job on uplinks of 0.1 Mbit/s went through all three steps, and `slow_lines_raise_few_alarms` failed. Nor would that lower the bound: one worker can feign false alarms, which share the same limit of eight.
- **Test:** `readers_that_say_that_bytes_reach_them_hide_no_standstill`, which is expected to fail, and holds the delay to that limit.
