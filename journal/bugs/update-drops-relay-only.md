# An update from 0.3.0 dropped `--relay-only`

- **Found by** an independent check of the fixes to the clients.
- **How it showed.** The updated worker opened UDP, with the flag still on its command line.
- **Cause.** The fix for [relay-only-forgotten](relay-only-forgotten.md) made it a saved setting, and a successor takes those to be saved already.
- **Fix.** A successor of 0.3.0 applies the flag, and saves it.
- **Test.** `the_choice_to_hide_outlasts_an_update_from_0_3_0`
- **Cost.** None.
