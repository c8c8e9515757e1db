# One object with `//` in its key spoiled every listing of its bucket

- **Found by** an independent check of the clients.
- **How it showed:** Notaries exited at their next start, and no folder or pattern above that object could be imported.
- **Cause:** The library fails a whole page if one key is no path.
- **Fix:** Such keys are marked before the library sees them. An import that asks for one is refused with its name, and others pass it by.
- **Test:** `a_key_that_is_no_path_is_refused_by_its_name_and_only_if_it_is_asked_for`
- **Cost:** None.
