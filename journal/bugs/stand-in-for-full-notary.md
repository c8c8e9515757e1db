# Replacing disks in turn beside a full notary lost an input or a result

- **Found by** an independent check of the core.
- **How it showed:** One notary of three was full. The other two got new disks, each after the last was ready, and an acknowledged job's input was gone.
- **Cause:** [The fix for stand-ins](stand-in-copies-not-restored.md) covered only owners that are silent, but a save also passes over one that is full.
- **Fix:** A ping's answer says whether a notary has its share. A notary that starts stands in for all that are not known to have theirs, and one that runs for those that are full.
- **Test:** `a_new_disk_gets_the_copies_that_its_notary_held_for_an_owner_that_answers_but_has_not_caught_up`
- **Cost:** With over three notaries, one that starts beside another that is catching up asks for more lists before it is ready.
