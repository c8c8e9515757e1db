# One mapper's large piece got its honest readers stopped

- **Found by** an independent check, which once saw passing through a notary stop near 110 MB.
- **How it showed:** On 24 PCs without UDP, one mapper of 24 wrote 200 MB for one reducer of 48. Notaries passed on 611 MB in vain, and then one ran the reducer. Even pieces of 150 MB did not show it, and nor did 8 PCs, whose caps add up to more.
- **Cause:** [A reader's cap](../caps-follow-assignments.md) allowed for an even share of each output, unless most mappers called its piece large.
- **Fix:** Each mapper's own word on its large pieces counts for the cap. An output that this leader has not seen made may be read whole. The first reader now gets the piece.
- **Test:** `a_piece_that_is_large_in_only_one_mapper_may_pass_to_its_reducer_and_to_no_other`.
- **Cost:** A hostile mapper can raise the caps of eight reducers' accounts, each by four times its output. The estimates still go by the majority, so that reducer's auditor ran late, and a notary took its place.
