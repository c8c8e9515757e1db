# A sample with a list got a second job when its sheet was repeated from another folder

- **Found by** an independent check of the clients in 0.7.0.
- **How it showed:** 0.6.0 had submitted a sheet whose cell was `@lanes.txt`. After the upgrade, `--samples study/s.csv` counted it again, with no warning.
- **Cause:** The older key was looked for with the sheet's folder in front of the list's name. That release never had one there.
- **Fix:** The key is made of the cell as it is written. It names no folder then, so its job counts only if that has local files of the same sizes.
- **Test:** `a_sample_with_a_list_has_one_job_of_the_files_beside_its_sheet`.
- **Cost:** None. A key of 0.5.0 has the rows' order and the widths in it, so such a sheet still gets second jobs if those change.
