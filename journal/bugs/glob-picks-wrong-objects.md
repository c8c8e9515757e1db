# A pattern for a bucket counted the wrong objects

- **Found by** an independent check of the clients.
- **How it showed:** `Malm?_*` left out `Malmö_2.fq`, and `lane[2]_*` counted `lane2_R1.fq`.
- **Cause:** The library matched bytes, and had more syntax than we document.
- **Fix:** A small matcher of our own works on characters, and knows only `?`, `*` and `**`.
- **Test:** `a_pattern_has_two_wildcards_and_all_else_stands_for_itself`.
- **Cost:** `[12]` and `{a,b}`, which worked beside a `*` by accident, now stand for themselves.
