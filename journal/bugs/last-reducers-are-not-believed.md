# The last reducers wait long for a holder that withholds many outputs

- **Status:** Open. It costs only time, and needs one worker to hold over a sixteenth of a job's mappers' outputs, and more than four.
- **Found by** an independent record of a grid under faults, in which a job of two seconds stood still for 39 s, after a coordinator and a worker were killed together. A later check reproduced and traced a standstill with the same symptoms.
- **How it showed:** Two of twelve reducers had no answer, and one of them had a rival. Then a dozen mappers or more were run again at once, and the job ended within a second.
- **Cause:** A worker that served wrong bytes held those mappers' outputs, and only the last reducers still lacked them.
  1. One reader is no quorum, so it is not believed. It has to run late, and get a rival.
  2. The rival is believed by itself only if it lacks few outputs. The two together are a quorum, but `estimate::are_readers_the_cause` blames readers who lack many outputs that most others have got. Both rules count outputs, where their reason speaks of holders.
  3. So the task has to run late a second time. Its third attempt is always believed.

The coordinator's death is not needed to explain it. Workers that leave are: their reducers are run again after the others have finished.

## Figures
Real processes of a development build, on a busy machine. Each job had 7 Mbases, 48 mappers and 12 reducers, on five honest workers and one that served wrong bytes. A worker was replaced about twice a second for some seconds, and the leader paused once.
Then a follower and a worker were killed together.

| | Jobs | The longest standstills after the last fault, in seconds |
|---|---|---|
| As it is | 28 | 29, 22, 8, 8, 6 |
| Blaming no readers while one account holds all that they lack | 28 | 19, 16, 12, 11, 10 |

In the longest, the leader's trace shows the reducer running late after 20 s and again after 19 s more. The outputs were judged slow within a second of that, and not before.

The second row's change was not kept. It can remove only the second wait, and these few runs show no clear gain. Any one other output that is still on its way turns it off.
Counting holders in both rules may do better, and has not been tried.
