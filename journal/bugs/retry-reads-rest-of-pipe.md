# `job submit` began again in the middle of a pipe

- **Found by** an independent record of clients' requests.
- **How it showed:** A piped command stalled. A twin under its key made the job, which was then deleted. The first went on, and made a job of 61.6 of its 64 MB.
- **Cause:** After a refusal the client opened the upload again, to find a twin's job, and read its input a second time. A pipe then gave only its rest.
- **Fix:** With a pipe there is no second reading. The command names the twin's job, exits with 1, and says to run it again.
- **Test:** `a_pipe_is_not_submitted_from_its_middle_once_its_key_has_been_used_and_freed`.
- **Cost:** The slower of two piped twins may have to be run again. It used to be told, falsely, that it had other input.
