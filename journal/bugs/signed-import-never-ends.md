# An import that took longer than a signature lasts could not be finished by resuming it

- **Found by** an independent check of the clients.
- **How it showed:** Each try with a fresh URL and the same key, as the guide advised, was refused at the same place. Nothing was lost, and no job was made.
- **Cause:** A share is always cut from its first slice, and a saved part is skipped only once it has been downloaded and cut again.
- **Fix:** A notary pauses an import from signed URLs when one is refused or its client goes, and keeps one that has ended (`notary/http/import/resumable`). The client sends each share to the same notary as before.
  If the job, its pipeline and every file's version are the same, each read goes on from its byte, as after any failed request, and the saved parts are confirmed again.
  Storing checkpoints lost: it needs a new stored type on the path that decides what is counted, and cannot stop within a gzip file.
- **Test:** `an_import_that_takes_longer_than_any_signature_lasts_ends`; `each_notary_goes_on_in_the_middle_of_its_files_under_each_new_signature`; `a_paused_import_does_not_go_on_with_a_file_that_has_changed_and_keeps_no_other_waiting`.
  `imports_that_have_ended_do_not_push_out_a_paused_one` guards against a fault that an independent check found in this fix.
- **Cost:** A paused import keeps its memory for up to a day, within the bound of two imports. A notary keeps the updates of up to four shares, and drops those that have ended first. A share still begins again if its notary has restarted or needed that memory, if it failed for another reason,
  or if its URLs are not signed.
