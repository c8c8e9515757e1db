# The second of two imports at once failed

- **Found by** an independent check of the clients.
- **How it showed:** Of two `job add` from a bucket under one token, the second exited after 7 s with "no notary can take or serve the data".
- **Cause:** A notary runs one import for each token, and the client took its refusal for an outage.
- **Fix:** The client says that it waits for a turn, and asks until it has one.
- **Test:** `an_import_waits_for_its_turn_for_longer_than_an_outage_is_borne`
- **Cost:** None. The two still run one after the other.
