# A further lane left two jobs of one name

- **How it showed:** The guide's `job fetch STUDY-SAMPLE` was refused, since the name fitted two jobs.
- **Cause:** Nothing recorded that one job took another's place.
- **Fix:** [A study](../studies.md) does, and the name means the sample's newest version. A sheet with no `--name` makes no study, and still leaves two.
- **Tests:** `a_further_lane_makes_a_new_version_and_drops_no_read`.
