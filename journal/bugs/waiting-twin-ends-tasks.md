# Each try of a waiting copy ended the working PC's tasks

- **Found by** an independent check.
- **How it showed:** [A copy that could get no new key](copied-folder-takes-session.md) tried the old one every five minutes, and the other PC's running task ended. So that PC could finish no longer task.
- **Cause:** The copy takes the key's session, and its inventory lacks the other's attempts. Its pause never grew.
- **Fix:** The pause doubles, up to a day, and is five minutes again after a run of that length. **Still open:** each try ends the tasks. Only the gateway could spare them, and it cannot tell a copy from a PC that has restarted.
- **Test:** `a_waiting_copy_leaves_the_other_pc_ever_more_time`. The script [`waiting-twin-ends-tasks`](../../tests/known-bugs/waiting-twin-ends-tasks) is expected to fail.
- **Cost:** Once the other PC has stopped, the copy may wait about as long again as it has waited. A restart or a new code ends that.
