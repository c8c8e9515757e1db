# A receipt's file names and sums are the submitter's word

This is a limit of the trust model, and is in [the threat model](../../docs/threat-model.md).

- **Found by** an independent attack on receipts.
- **Why no fix is possible:** The client cuts local files into parts, and for a k-mer job drops their headers and qualities. The grid never has the bytes that were summed, and cannot make them again. A name is not in the bytes at all.
  The grid's own word is the hash of the parts.
- **What is done:** `result verify` and the public page say whose word the list is, and a name cannot forge lines: see [file-name-forges-lines](file-name-forges-lines.md).
- **Test:** `a_files_name_forges_no_line_and_is_said_to_be_the_submitters_word`
