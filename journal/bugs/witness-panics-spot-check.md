# A mapper with a witness made the notary's spot check panic

- **Found by** an independent check of the edges.
- **How it showed:** once, for a pipeline that was sent through the HTTP API. The notary lived.
- **Cause:** the check drew among all of a mapper's pieces, and only those for reducers have a tally.
- **Fix:** it draws among those.
- **Test:** `a_mappers_witness_is_never_drawn`.
- **Cost:** none.
