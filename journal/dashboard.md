# A dashboard that does not grow with the job

- **Problem.** One page must show 400,000 tasks and 25,000 volunteers live, without loading the coordinator or hiding the one task that is in dispute.
- **Decision.** The coordinator summarizes each stage in at most 96 cells, and one doubtful task colours its whole cell. The page polls less often when replies
  are slow, and never treats a stranger's text as markup.
- **Result.** At full size a poll is 6.6 kB, and a job's view takes 57 ms to make in a development build.
- **Status.** Current. [eta.md](eta.md) explains the headline, and [public-page.md](public-page.md) the page that needs no token.

**The problem.** The page must show 400,000 tasks and 25,000 volunteers, live, from a coordinator that has better
things to do. A row for each task was out of the question, and counts alone would hide the one task in dispute.

**What we did.** The coordinator folds each stage into at most 96 cells. A cell shows its tasks' commonest state, but
one task in doubt colours the whole cell. On a ledger of full size, filled by a test, the two replies of a poll come
to 6.6 kB. The overview takes 0.8 ms to make. The job's view visits every task and takes 57 ms (a development build,
on a busy machine), which was more than we had guessed. So views take turns on one core, and the page rests 20 times
as long as it waited, from 1 s to 10 s. Counts by cell in the ledger would be faster, but would put a matter of
display into replicated state.

**The spectrum** comes from a notary, since no job data passes through a coordinator. The browser could have read
the listing to find it, but that names 400,000 files, so the notary looks up the path. Under TLS the browser has to
trust the notaries' certificates, and the page says so if it cannot reach one.

**Strangers' text.** There is no escaping to forget: text enters the page only as text nodes, and the page's policy
makes the browser refuse markup built from a string. The test names an account `<img src=x onerror=alert(1)>`. It
failed, as it should, when we made the page insert strings as markup.

**What only looking at it showed,** on a live grid with liars:
- A finalized job was "84% proven". The ledger never proves a mapper, as the next stage's seal covers it.
- Red threads ran from a liar's honest outputs, which a conviction voids too. They now run only from the proven lie.
- Drawing every 12th edge of a shuffle made it look like a fan-in to four tasks.
- A stage had "2 of 1" tasks tainted, because one cascade had reached the same task twice.

**What a new user's review changed.**
- The headline counted verified tasks, and stood at 1% for most of a job. It now shows [the work done and the time left](eta.md).
- The ledger cannot tell a running task from a waiting one. The leader now sends one bit for each cell, which is 16 bytes a stage.
- The lineage picture was drawn 1,000 units wide and scaled down, so a phone showed 3 px text. Every picture is now drawn at the width that it gets, and on a
  narrow screen a row's name moves above it.
- The timeline of throughput could have come from the leader with its other figures. Then it would be sent five times a second, and be lost with every failover and at the job's end. Instead
  each coordinator notes the figures once a second, and halves a timeline's points whenever it has 96. A restarted coordinator has lost its timelines.
- The page called people liars, in red. Faulty memory looks exactly the same to the grid, so it now says "wrong result", and says that too.

**Thousands of jobs.** A study of 3,000 samples is 3,000 jobs and as many datasets. The page showed 30 and 20 of them, and fetched every dataset at each poll to pick those 20.
We could have sent whole lists and searched them in the browser, or had the coordinator search and send one page. The API's own lists show what the first would cost:

| One reply, with 3,000 of each | Whole list | One page |
|---|---|---|
| Jobs and datasets | 5.6 MB, 91 ms | 12 kB, 12 ms (15 ms with a search) |
| A study's samples | 642 kB, 18 ms | 6.7 kB, 12 ms |

These are medians of nine requests by curl over loopback, to a development build on a busy machine. So the coordinator pages, with one type for all four lists. A "more" button would have let a poll grow without bound.
In Chromium, in single runs, the page was live 0.45 s after it was opened, a search took 0.1 s, and the study appeared in 0.35 s. The coordinator still visits every row to sort it, so its time grows with the list.
