# An upload that had filled the disks kept running jobs waiting until it was deleted

- **Found by** reading the fix of [full-disk-stops-ledger](full-disk-stops-ledger.md).
- **How it showed:** Input was taken until only the reserve was free. No job could then store its result, and so none freed its input.
- **Cause:** Input and results had the same limit.
- **Fix:** A disk takes new input only while it keeps free a quarter as much as all its input. Results and repair may use that room. No quota is set by default: any number would refuse a legal job on some grid, and protect nothing on another. That stays among the threat model's limits.
- **Test:** `input_leaves_room_for_results_also_after_a_restart`
- **Cost:** A disk holds a fifth less input. Jobs whose results need more than the room that is left still wait for the operator.
