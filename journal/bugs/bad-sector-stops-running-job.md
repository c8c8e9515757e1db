# One bad sector under an intermediate output stopped its job

- **Found by** an independent attack on our fix, before its release.
- **How it showed:** The job stood still with one notary, and with three whose other copies were gone. Release 0.7.0 made the output again.
- **Cause:** [A failed read was no longer a loss](read-error-called-loss.md), and only a loss had anything made again.
- **Fix:** What can be replaced is made again when no disk can read it. Results and kept inputs wait, and nothing is deleted.
  A whole pack that cannot be read stalls a job on 0.7.0 too. We did not try that again.
- **Test:** `an_output_that_no_disk_can_read_is_made_again_though_it_is_not_called_lost`. Only the finder's script was seen to fail without the fix.
- **Cost:** None.
