# After a restore, honest workers were convicted for outputs of the forgotten plan

- **Found by** an independent check of the core.
- **How it showed:** An upload was closed again after a restore, with another number of reducers. Workers that still held their outputs signed those, and were convicted.
- **Cause:** A held output was used again if the program and the inputs were the same. It also depends on the stages' widths.
- **Fix:** What identifies a run now includes the plan's stages. An answer that was already on its way is [refused](answer-from-before-a-restore.md).
- **Test:** `an_output_of_another_plan_is_not_signed_again`.
- **Cost:** An output from before the close or the upgrade is computed again if its worker is asked to run the task again.
