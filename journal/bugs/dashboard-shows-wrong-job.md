# The dashboard showed another job, and wrong states

- **Found by** an independent check of the web pages.
- **How it showed:** A short or unknown id in the address showed another job and its root. A deleted job was "finalized" in the list, and a cancelled one "failed".
- **Cause:** The page took only 16 digits, and else fell back to the newest job. An error left the last job drawn. The list's rows lacked two fields.
- **Fix:** The coordinator finds the job, as it does for the commands, and its refusal takes the job's place. One function names the state in the list and the heading.
- **Test:** `a_job_is_found_and_described_as_the_commands_do`.
- **Cost:** None.
