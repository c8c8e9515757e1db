# A node could end with no line in its log

- **Found by** an independent check: once in about 540 faults, a notary ended as it was paused. Its exit status was not kept.
- **How it showed:** It did not repeat in 3,000 pauses of an idle notary. So we read every way in which a node's process can end.

  | Way | What says so |
  |---|---|
  | An error, a part that stops, a panic, a failed allocation or a stack overflow | A line on stderr, unless that cannot be written. |
  | SIGINT, by which systemd and containers stop a coordinator or a notary | **Nothing did,** and the exit status was 0. |
  | A worker reaches its limit of memory while it is leaving | **Nothing did,** and the exit status was 0. |
  | Any other fatal signal, such as SIGKILL for lack of memory, SIGTERM or SIGHUP | The exit status, which a service manager logs. |

- **Cause:** Unknown for the one that was seen. One way fits, and repeats on real processes: the system sends SIGHUP to a paused process group when its parent ends.
  A lab's nodes each have a group, so a paused one ends in silence if the lab's supervisor is killed. A service under systemd has a session of its own, and gets no such signal.
- **Fix:** A notary now logs a line at SIGINT. We undid the like lines of coordinators and workers: an independent check showed that a coordinator whose log is stalled then never stopped. Other signals are left to the system: a handler would undo `nohup`, and a node that hangs would no longer end at SIGTERM.
- **Test:** `a_notary_that_is_interrupted_says_so`.
- **Cost:** A notary whose log hangs takes 2 s longer to stop.
