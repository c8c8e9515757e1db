# A sound count of a result's files was refused with other widths

- **Found by** an independent check of [an earlier fix](checksums-overrule-other-parts.md).
- **How it showed:** 0.6.0 had counted `job:ID`, of two files. A repeat with `--mappers 2` was refused as perhaps misread.
- **Cause:** The client cut the files to compare their parts, but notaries had imported them, which cut each by itself.
- **Fix:** If the client's parts differ, the notaries import the files again, in the job's order.
- **Test:** `a_doubted_count_of_several_files_of_a_result_is_found_with_other_widths`.
- **Cost:** That reading [needs quota](second-reading-needs-quota.md).
