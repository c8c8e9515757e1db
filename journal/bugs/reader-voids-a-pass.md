# Any reducer could make a holder discard its output

- **Found by** an independent check of volunteers' PCs, by reading.
- **How it showed:** In a test of real runners, one request for a piece of another pass left the holder with none of the present one.
- **Cause:** A piece that had not been kept was taken for a sign that the output was needed whole again, whoever asked. A capability from an earlier pass stays valid for minutes.
- **Fix:** Only a notary's request, or the runner's own, has that effect. A worker is told that the piece is missing.
- **Test:** `a_reader_of_another_pass_cannot_make_a_holder_give_up_its_output`.
- **Cost:** If a new leader ever mistakes which pass a worker holds, it finds that out as slowness, and not at once.
