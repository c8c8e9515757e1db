# A sheet's stated encoding is dropped, and then asked for

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** With `--quality-offset 33`, a sample was refused for want of that option. An earlier study had a sample with the same name, and files of the same names and sizes.
- **Cause:** [An earlier fix](offset-advice-doubles-sheet.md) reads a sample with its earlier job's parameters, before it knows that the contents differ.
- **Fix:** **Open.** None has been built. Another `--key` avoids it. We kept that fix, since its bug was the more common.
- **Test:** [`sheet-drops-stated-offset`](../../tests/known-bugs/sheet-drops-stated-offset), which is expected to fail.
