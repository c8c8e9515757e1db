# Growing and shrinking a live grid

- **Problem:** the number of coordinators was fixed at the founding, and a notary could be dropped with the last copy of a result on it. Raft can change its
  members, but our disks may be backups, and a backup from when there was one member says that this one is a majority.
- **Decision:** the operator's settings list the members, and the log follows them. A recovery goes by both. A draining notary owns nothing, and is
  removed only when the others confirm their shares.
- **Result:** one host grows to three and five and retires its founder under load and faults, with no promise broken: see [Torture](#torture).
  A grid of one pauses while it grows, and no grid shrinks below three.
- **Status:** current.

## Where the list of members lives

| Option | Buys | Costs |
|---|---|---|
| In the log alone, changed through the API, as in etcd | No restarts | The only record that the grid has grown is on the disks that get restored. A backup of the first host elects itself. |
| A marker outside the data folder, written by the coordinator | The same, and safe | A second disk to keep in step, in a folder that the service may not write to. Notaries and the relay would need live rosters too. |
| **In the settings, which the log follows** | Safe. One way to change anything, which operators know from upgrades | A restart of each host for each step |

This was decided on paper. The restarts are what [the recovery gate](rejoin.md) already makes cheap.

## The gate, when the voters change

The old rule was that a recovery may go on unless a quorum could consist of voters that are absent and voters that have forgotten. It took the voters from the
newest log, and "a minority may have forgotten" from their number. With a log that names one voter, a minority is nobody, and the backup passes.

Now the minority is counted from *everybody*: the log's voters and all that the settings list. One voter of three listed may then have forgotten, so it never
goes on alone. That alone would also stop the first restart of a growing grid, for ever. So there is a second way to be enough: nobody is absent.
In a joint configuration the count must hold for both sets. Demotion turned out to be a special case, and its own type is gone.

The rule needs the settings to be ahead of the log. So the leader adds a learner only when every member reports the same list.

Two things were found by thinking through the last entry of a removal:

- If that entry reaches only the members that are leaving, they have the newest logs and no votes, and those that stay need their votes. Going from three to one, or
  two to one, can then stop for good. So voters leave one at a time, and three must stay. A grid of one is moved by copying its disk.
- A leader that has removed its own vote has to be made to step down, once that is committed.

## The model

`crates/infra/raft/tests/model` now has joint configurations of any two sets, a lone voter that commits by itself, and recoveries with any members absent.

| From | Writes | Crashes | Admissions | Elections | Rolls | Changes of voters | States, all visited |
|---|---|---|---|---|---|---|---|
| 1 voter of 3 | 1 | 2 | 1 | 1 | 1 | 2 | 4.9 million, run once. The test leaves out the election. |
| 3 voters of 5 | 1 | 2 rollbacks | 0 | 0 | 1 | 2 | 0.4 million |
| 4 voters of 5, to 3 or to 5 | 1 | 2 rollbacks | 0 | 0 | 1 | 2 | 1.2 million |

The model takes the settings to be current and learners to have been added, so the leader's wait for equal lists is covered only by a test with whole members.

## Notaries

Growth needed no code. Each notary already pulls what it owns and lacks, and a restarted one has all the others look again. A drain is one more key in the ranking
of holders: a draining notary comes last, is never written to, and is still read from.

The hard part is knowing that it has ended. "Every object has all its copies" is true, by its own lights, of a notary with old settings, which counts the draining one.
So each node reports the revision of its settings, and `assay remove-drained` wants the newest everywhere. It asks twice, since the nodes answer at different instants.
An upload may outlast the notary that signed for its first parts, and then [has those renewed](long-uploads.md).

## Finding the new hosts

An invitation names keys and addresses, and all of them may be retired. Workers now save the last roster. For one that has none, something must have kept its name. The relay
had to already, so it hands out the roster, signed with the grid key since it is not trusted. It does so as a client of itself, which needed no new port or protocol. The other choice, to give a
new host the retired one's key, would have left that key on a disk that is being thrown away.

## What went wrong

The first test with real processes waited five minutes for a grid that was well. It was asking a retired coordinator, which has no link to the leader and reported nobody
online. An operator would have seen the same, so a retired coordinator now sends the question on to the others.

An independent check then followed the printed steps to the letter, and twice waited for ever. In a grid that was shrinking, one crash during the installs left all three voters up
and none leading: "everybody" joined all the members' lists, so one host with the earlier settings brought back the two that had been wiped. Only the newest revision's list counts now.
That is safe, since a member leaves the list only after the log has taken its vote.

Growing has the same wait, and there it cannot be removed. Three members whose logs name three voters and whose settings name five look exactly like three old backups. So that one is mended in the
steps: a coordinator that waits tells the operator to install the next host. The steps also said to wait for each new host, which cannot be ready before the last is up. Giving the first its vote alone
would have ended that wait, but takes a grid of one through two voters. The steps now name the coordinator to wait for, and name none for a new or a draining host.

Reading found a third wait. One of five members that had been demoted did not get its vote back until the new hosts, which are installed after it, had caught up.

The printed steps were then followed with real processes, from three hosts to five and back, while a job ran. In 25 runs one host crashed at one step of each change, for every host and step. In 6 more, some host crashed at every step.
All 31 ended, with the right results. `CRASHES="0 0 4" cargo test -p assay --test hosts printed_steps` repeats the one in which host 4 is down during each third step.

## Breaking it on purpose

| Change | Caught by |
|---|---|
| A recovery ignores the settings | the model, for one voter and for three; two tests with whole members |
| The leader adds learners without waiting for equal lists | `nobody_is_added_until_every_configuration_lists_it` |
| A draining notary still owns its share | `one_host_grows_to_three_and_five_and_the_first_two_retire`: a result is short of copies |

## Torture

`assay lab torture --changes` starts on one host. Between its usual storms it grows the grid, retires two coordinators and two notaries at random, rotates each
secret, and edits the grid key by hand, which must be refused. Its operator is careless: it restarts nodes in any order, waits for none, and asks for the second half of a change
before each restart. Meanwhile nodes are killed, cut off, wiped and restored, from backups that may date from a smaller grid. The moment that a removal is
accepted, it wipes one more notary, so a drain that ended too soon loses results. After a rotation, one node comes back with its old settings.

| `--seconds` | Seed | Changes | Jobs | Faults | Longest wait for a change's second half | Promises broken |
|---|---|---|---|---|---|---|
| 480 | 2 | 8 | 417 | 480 | 20 s | 0 |
| 420 | 3 | 8 | 406 | 423 | 4 s | 0 |
| 0, with no storms and smaller jobs | 1, 4, 5, 6, 7 | 30 | 471 | 507 | 19 s | 0 |
| The same, where a draining notary still owns its share | 1 | 6 | 67 | 104 | 8 s | **result-kept** |

These are all the runs that were made, apart from the test suite's and one with [a planted bug in the tallies](rotation.md#the-tally-secret). That is only seven retirements, of megabytes.
The torture's grid has no relay, which would get around its partitions, so its workers are given new invitations as it grows. Finding the grid through the relay is tested without faults.

In virtual time, `nothing_is_lost_while_the_members_change_under_faults` takes whole members from one to three, five, three, four and three. Seeds 0 to 59 acknowledged
36,273 commands and lost none.
