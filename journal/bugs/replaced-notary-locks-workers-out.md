# After `replace-host`, honest workers were thrown out of every session

- **Found by** an independent check of the operator's tools.
- **How it showed:** Up to 7 of 12 workers had stored a table at the old notary, and could not report until it had left. They lost each session at once, until they were restarted.
- **Cause:** A table's acknowledgement from an unknown notary was a violation of the protocol, and a worker repeats its answers in every session.
- **Fix:** Such an answer is taken as giving its attempt up, so the task is run again.
- **Test:** `an_answer_whose_table_no_present_notary_has_signed_for_ends_its_attempt_and_not_its_session`.
- **Cost:** None.
