# Four of five coordinators waited for one that had long been dead

- **Found by** an independent check, once, while secrets were rotated on an overloaded machine.
- **How it showed:** One coordinator had been dead for 46 s, two more restarted together, and all four then waited for the dead one. Nothing was lost.
  On real processes of 0.7.0 it repeats if the four restart in turn during those 46 s. Without those restarts they recover in 2 s.
- **Cause:** Four may recover without the fifth only once the log has [demoted](../rejoin.md#five-with-one-dead) it, after 10 s of silence. Each leader counted those from its own election.
  While hosts were installed or overloaded, none led for so long. The wait itself was right: the two that restarted and the dead one were still a quorum, whose writes the other two might lack.
- **Fix:** A leader that has had no heartbeat's answer from a member also counts the silence before its term, which its probes show. If the member has not answered since the leader's process started, it counts as long gone.
  No rule of recovery changed, and safety does not depend on when a member is demoted.
  Counting from the process's start would fail while all restart in turn. Passing the time between members would need a new message, and so would not work during an upgrade.
- **Test:** `five_restart_without_one_that_was_dead_while_the_others_restarted_in_turn`, which failed before; `a_new_leader_demotes_nobody_whom_it_has_lately_heard`.
- **Cost:** A leader that has only just started may demote a member after less than 10 s. That member gets its vote back when it answers.
  Two that restart within 10 s of a third's death still wait for it, as do any that restart before a leader has been in touch with all the other three. [They must.](../rejoin.md#five-with-one-dead)
