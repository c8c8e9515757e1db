# A parameter that is named like a signature's is taken for one

**This bug is open.**

- **Found by** an independent check of the fix for [other-url-same-key](other-url-same-key.md).
- **How it showed:** Under one key, `?st=258` got the job of `?st=131`, whose file had the same size and ETag. A fresh signature of OpenStack Swift was refused.
- **Cause:** The names are left out whether or not the URL is signed, and Swift's are not among them.
- **Fix:** None yet. Leave each name out only beside the others of its scheme.
- **Test:** [signature-names](../../tests/known-bugs/signature-names), which is expected to fail.
