# The steps of `replace-host` never ended if the replaced host still led

- **Found by** an independent check of the operator's tools.
- **How it showed:** The first host to be installed no longer knew the leader's key, could not be let in, and never said to go on.
- **Cause:** A member that could reach enough others only said that it was asking to be let in, and nothing said to stop the old host.
- **Fix:** The command's first step is to stop the old host. A member that has not been let in after 5 s, and whose peers have older settings, says to install the next host.
- **Test:** `the_steps_end_though_the_replaced_member_still_leads`.
- **Cost:** None.
