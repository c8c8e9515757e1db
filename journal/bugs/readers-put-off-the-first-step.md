# Readers' word can put off the rule of progress eightfold

**This bug is open.**

- **Found by** reading [the rule](../standstills.md), which was meant to believe no worker.
- **How it shows:** While over a sixteenth of a shuffle's readers say that bytes reach them, the first step takes eight patiences. At 20 TB that is half an hour.
- **Cause:** Pieces go from PC to PC, so only workers can see that a slow shuffle moves.
- **Fix:** **An attempt failed.** Without their word, an honest job on uplinks of 0.1 Mbit/s went through all three steps, and `slow_lines_raise_few_alarms` failed. Nor would that lower the bound: one worker can feign false alarms, which share the same limit of eight.
  **A second attempt** also let the bytes that helpers receive pay for time during an alarm, so that only notaries were believed. That test then passed, but we undid it. Honest jobs paid for it, as below, and helpers that receive 4 kB/s would keep a stuck job from ever reaching the step that frees room.

| Simulated: 2 Gbases on 20 honest PCs, with uplinks of | With the readers' word | Second attempt |
|---|---|---|
| 0.1 Mbit/s, 80 reducers | 6,805 s, no alarm | 7,787 s, one step |
| 0.5 Mbit/s, 20 reducers | 1,564 s, no alarm | 1,596 s, two steps |
| 1 or 2 Mbit/s, 20 reducers | 790 and 388 s, no alarm | The same |

- **Test:** `readers_that_say_that_bytes_reach_them_hide_no_standstill`, which is expected to fail, and holds the delay to that limit.
