# Some mean abundances differed from BCALM's in the last digit

- **Found by** [an independent check](../runs/check-of-inputs-and-results.md).
- **How it showed:** 43 of 378,336 did, such as 549 over 20, which BCALM prints as 27.5.
- **Cause:** BCALM divides in single precision, and we in double. Of 34,047 of its unitigs, double precision disagreed with 11, and single with none.
- **Fix:** Sums under a million are divided in single precision. Larger ones keep their digits.
- **Test:** `a_mean_abundance_that_is_a_tie_is_rounded_as_bcalm_rounds_it`.
- **Cost:** Those digits of an export change. A tie in a larger sum may still differ, and either digit is then right.
