# A quick copy of a file stopped a coordinator

- **Found by** an independent record of clients' requests.
- **How it showed:** On 0.5.0, another program took the disk's last megabytes within half a second, and the coordinator exited.
- **Cause:** [A poll released the reserve](ballast-let-go-too-late.md), after the write that needed it.
- **Fix:** The write now does.
- **Test:** `a_full_disk_delays_the_ledger_and_stops_no_coordinator`.
- **Cost:** None.
