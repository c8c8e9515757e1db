# A notary stayed at work alone among others that had withdrawn

- **Found by** an independent check of the fix for [one-way-split](one-way-split.md).
- **How it showed:** Three notaries could not dial the other four, and one of the four could not dial them either. It stayed, and saved on its withdrawn neighbours. New jobs stood still.
- **Cause:** It counted every notary that answered for its side, which then looked the larger.
- **Fix:** The answer to a ping says whether its sender has given way to notaries that cannot dial it. Those count for no side. Leaving out all that are offline would keep a larger side that has once withdrawn from ever coming back.
- **Test:** `a_notary_whose_side_has_given_way_does_not_stay_alone`.
- **Cost:** One more field in that answer.
