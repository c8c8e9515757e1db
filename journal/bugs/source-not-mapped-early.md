# A source's parts were sometimes not mapped until the close

- **Found by** an independent check of a test that repeated its set-up when no work began.
- **How it showed:** On a busy machine, 3 of 40 sources had 0, 1 and 7 of their 58 mappers after `job add`. It cost only time.
- **Cause:** The client took parts off its list before it told the coordinators of them, and dropped that call if the last part was saved meanwhile. It also gave its last call only a second, and only 4,096 parts.
- **Fix:** A part stays on the list until the answer has come. One of several sources tells of all its parts before it finishes, and waits for each answer as for any other.
- **Test:** `a_source_is_mapped_although_the_coordinators_are_slow_to_hear_of_its_parts`. The script of [one-reducer-forwards-the-shuffle](one-reducer-forwards-the-shuffle.md) no longer repeats its set-up.
- **Cost:** During an outage of the coordinators, `job add` says 6 s later that it is waiting. If that outage lasts longer, its last parts are still mapped only after the close.
