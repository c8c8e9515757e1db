# Python's `submit` raised `OSError` for a long list of files

- **Found by** an independent check of clients and connectors.
- **How it showed:** 30,000 paths gave "Argument list too long".
- **Cause:** Every path was an argument.
- **Fix:** Names of over 20,000 letters in all go into a temporary list, for `reference` too.
- **Test:** `python/try.py`, with 7 MB of names.
- **Cost:** Among so many, a name with a line end, or with a space at either end, is refused.
