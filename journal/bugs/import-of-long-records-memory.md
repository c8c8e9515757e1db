# One import task took 1.1 GB in plain use, and 3 GB on request

- **Found by** an independent check of chained jobs and the API.
- **How it showed:** A pipeline read sequences of 30 MB. Operators are promised 450 MB a task.
- **Cause:** A task held as many parts as would fit if each had the size that the request named. A part ends with a whole record, and a pipeline cuts by its own size.
- **Fix:** The parts in flight are bounded by their real bytes, and the next is not begun while one waits for its turn. See [what an import may cost](../import-costs.md).
- **Test:** `the_parts_that_are_held_are_bounded_by_their_real_sizes`
- **Cost:** One part less is cut ahead.
