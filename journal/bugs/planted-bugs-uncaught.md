# Four planted bugs were not caught

- **Found by** our own runs of the two `planted/run` scripts. The first two were [missed in 0.6.0](../runs/fifth-release.md).

| Planted | Why it was missed | Now |
|---|---|---|
| `unsynced-log` | The patch no longer planted it. It skipped the sync of a write that had only entries, but nearly every write also notes how far the log is applied. | The patch skips those too. The torture reports nine lost jobs in 120 s. |
| `bursts` | A later rule gives rivals to the attempts of a stage that stands still, and that ends this attack too. The job took 8.6 s with or without the bug. With that rule off it takes 65.4 s with the bug, as on 0.5.0, and passes without. | The patch turns that rule off. Each of its three parts also fails a unit test by itself. |
| `open-copy-is-spare` | It passed the test that it names, though three others failed. It now costs 100 s, where the test allowed 120 and sound code takes at most 73. We had guessed that the rule of progress hid it, but that rule never acts there. | The test allows 90 s. |
| `anybody-cancels` | The ledger now checks ownership too, and the patch removed only the coordinator's check. | It removes both. |

Our first guess for `bursts` was that the attacker no longer got any tasks. A patch that applies and compiles may still plant nothing, so a miss must be traced.
