# A held-up command without `Assay-Edit` undid a later one

- **Found by** reading the fix of [late-change](late-change.md).
- **How it showed:** A plain `POST /v1/retention` that arrived after its correction was applied.
- **Cause:** Such a request counted from its arrival. Nothing says when it was sent.
- **Fix:** It is refused unless nothing can have overtaken it. Submitting never needs the header. Cancelling or deleting by id needs it only once the job or upload has been taken up again, as by a retry under its key. All else that can be undone needs it.
- **Test:** `an_order_of_unknown_age_is_taken_only_if_nothing_can_have_overtaken_it`, `a_request_that_is_held_up_does_not_undo_a_later_one`, `a_cancellation_with_no_tag_takes_an_id_since_a_name_may_have_passed_to_a_later_job`
- **Cost:** Clients of 0.3.0, and programs that do not send the header, get 400 for those commands, with what to do.
