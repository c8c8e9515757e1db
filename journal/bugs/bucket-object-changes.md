# An object that was replaced during its import gave a mixed result

- **Found by** an independent check of the clients.
- **How it showed:** With a server that ignores `If-Match`, the result had reads of both versions.
- **Cause:** The notary trusted the condition, and never looked at the reply. Nor did it look at a body's length.
- **Fix:** Each reply's tag, or else its time, and its size are compared with the listing's. A body must have exactly the bytes that were asked for.
- **Test:** `an_object_that_changes_is_refused_though_its_server_ignores_conditions` and `a_body_of_another_length_than_was_asked_for_is_refused`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** A server whose listing and replies disagree on every object's version can no longer be imported from.
