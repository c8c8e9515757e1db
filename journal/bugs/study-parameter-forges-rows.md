# A line end in a parameter's name forged rows of `study list`

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A submitter made such a study through the API.
- **Cause:** The text was checked before its JSON escapes were decoded.
- **Fix:** The decoded names must be printable.
- **Test:** `a_parameter_cannot_spell_a_line_end`.
- **Cost:** None.
