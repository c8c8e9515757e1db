# A damaged `FORMAT` file passed for a later release's

- **Found by** an independent record of clients' requests, under flipped bits, in [the fifth release's checks](../runs/fifth-release.md#later-checks).
- **How it showed:** The newline of `assay format 4` became an 8. The coordinator refused "format 48" at every start.
- **Cause:** The stamp said its number once, so nothing could contradict it. Demanding the newline would have mended only this case: one bit turns a 4 into a 5, a 6 or a 0.
- **Fix:** From format 4 on, the number is followed by twice as many spaces, and two newlines. A file that differs from a supported format's in one or two bytes is damaged, and is written again. In any other, the number is believed.
  Our first padding was one empty line for each format. Format 5 less its last byte was then the same as format 4 with a changed digit, and was opened.
  A checksum would have been plainer, but earlier releases take any text after the number for damage, and would have stamped newer data as their own. They skip white space.
- **Test:** `no_damage_to_two_bytes_of_a_stamp_keeps_a_node_down`; `a_stamp_whose_newline_is_damaged_into_a_digit_keeps_no_node_down`; `stamps_with_one_newline_are_believed`; `a_later_stamp_is_refused_wherever_it_is_cut_after_its_first_digit`.
- **Cost:** Ten bytes. A changed digit in a stamp of one line is believed, since a later stamp that lost its padding looks the same. The refusal says how to mend the file.
