# A laptop on the mains paused for its battery

- **Found by** an independent check.
- **Cause:** only the battery's status was read. Some with a limit on charging say "Discharging" at no current, and others say "Unknown" when unplugged.
- **Fix:** on Linux, the adapters decide. With one online, the worker pauses only while a battery gives a watt or more.
- **Test:** `the_adapters_and_the_current_decide_and_not_a_batterys_word_alone`.
- **Cost:** none. Macs and Windows are as before.
