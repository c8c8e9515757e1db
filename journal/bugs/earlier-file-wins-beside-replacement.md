# A restore of 0.3.0's files goes back to an earlier day than the first host's

- **Found by** an independent check of the operator's tools.
- **How it showed:** A whole restore began on a replacement, with its predecessor's file of Tuesday. The others had Monday's. The grid started on Monday's ledger, and the first host stayed out as forked. Files of 0.4.0 to 0.7.0 held, in one run each.
- **Cause:** By reading: the election takes the newest log among the voters, and the replacement is none. Only the position that it has applied would stop that, and 0.3.0 did not record it.
- **Fix:** **Open,** and not tried. When every disk is restored, the newest log should win whoever has it. That changes Raft's recovery, and needs its whole search. Restore such a grid from the files of one day.
- **Test:** [`earlier-file-wins-beside-replacement`](../../tests/known-bugs/earlier-file-wins-beside-replacement), which is expected to fail.
- **Cost:** None yet.
