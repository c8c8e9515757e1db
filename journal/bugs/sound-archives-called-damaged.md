# Four kinds of sound archive were refused

- **Found by** an independent check.
- **How it showed:** These were called damaged, or not known for archives: a zip member of over 4 GiB from older macOS, a zip from `zip -s`, a large bgzipped tar that begins with `@eaDir`, and a tar member of over 8 GiB with an attribute of two lines.
- **Cause:** The first has only 32 bits of its size, and the second begins with another mark. The third was split as FASTQ. For the fourth, the `tar` crate splits attributes at line ends, and so lost the size.
- **Fix:** A zip member's size is compared modulo 2^32, beside its CRC. The mark is known. A bgzipped file is looked at for a tar's header before it is split. We walk a tar ourselves, and leave only its headers to the crate.
- **Test:** `a_zip_member_whose_size_is_off_by_four_gibibytes_is_judged_by_its_checksum`; `a_size_is_found_behind_an_attribute_of_two_lines`; `an_archive_gives_the_root_of_its_members_wherever_it_is_read_and_a_damaged_one_no_job`.
- **Cost:** About 60 more lines.
