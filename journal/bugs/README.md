# Bugs

Release 0.3.0 passed its 1,306 tests. Independent checks then found over a hundred bugs in an hour, by running its programs as users and operators would. None of those let a lie past
the k-mer seals, but [one that was found later](stale-tally-passes-lie.md) did, after a restore. Each bug has a file here: who found it, how it showed, its cause, its fix, its test and what the fix cost. Those that are still open are the
[known bugs](../../tests/known-bugs/README.md#open-bugs).

## The causes that recurred

| Cause | For example | Why our tests missed it |
|---|---|---|
| We checked the computation, and believed what went into it and came out of it. | [truncated-bam](truncated-bam.md), [damaged-shard-wrong-counts](damaged-shard-wrong-counts.md) | The reference shares the grid's parser, so the two agreed. |
| A fact was established once, and acted on later. | [late-change](late-change.md), [finalizes-without-its-files](finalizes-without-its-files.md), [two-fetches-one-folder](two-fetches-one-folder.md) | Faults were injected at random, and seldom fell between the check and the act. |
| A counter, a name or a date stood in for an identity. | [foreign-disk](foreign-disk.md), [old-folder-revision](old-folder-revision.md), [retention-early](retention-early.md), [stale-tally-passes-lie](stale-tally-passes-lie.md) | Tests had one grid, one history and one clock. |
| Each thing was bounded, but not their sum. | [full-disk-stops-ledger](full-disk-stops-ledger.md), [request-bodies-unbounded](request-bodies-unbounded.md) | Tests ran one job, with the ledger and the store on separate or large disks. |
| A deadline covered the whole, and a retry began from nothing. | [close-never-ends](close-never-ends.md), [import-never-ends](import-never-ends.md) | Tests were small, and their links fast. |
| What was ambiguous was given a meaning in silence. | [unfilled-placeholder](unfilled-placeholder.md), [worker-deletes-own-files](worker-deletes-own-files.md) | Tests were written by those who knew what was meant. |

A limit was also often written into the documents where a few lines would have mended it. And the checks of the fixes found further bugs in most of them, so expect more.

## Every bug, by area

Each bug is listed once. The areas are model-labelled, from the bugs' titles.

- [Lies, seals and audits](#lies-seals-and-audits)
- [Scheduling, and jobs that stall](#scheduling-and-jobs-that-stall)
- [Disk space and quotas](#disk-space-and-quotas)
- [Notaries and their copies](#notaries-and-their-copies)
- [A store in a bucket](#a-store-in-a-bucket)
- [Coordinators and the ledger](#coordinators-and-the-ledger)
- [Backups and restores](#backups-and-restores)
- [Deletion, expiry, and commands that arrive late](#deletion-expiry-and-commands-that-arrive-late)
- [Changing hosts and secrets](#changing-hosts-and-secrets)
- [Upgrades and older releases](#upgrades-and-older-releases)
- [Floods and hostile users](#floods-and-hostile-users)
- [Reading input files](#reading-input-files)
- [Repeated files and repeated submissions](#repeated-files-and-repeated-submissions)
- [Uploads and imports](#uploads-and-imports)
- [Sample sheets, studies and datasets](#sample-sheets-studies-and-datasets)
- [Pipelines and ported programs](#pipelines-and-ported-programs)
- [Results and receipts](#results-and-receipts)
- [Python and the examples](#python-and-the-examples)
- [Statuses, the dashboard and the public page](#statuses-the-dashboard-and-the-public-page)
- [Volunteers' PCs](#volunteers-pcs)
- [Tests and documents](#tests-and-documents)

### Lies, seals and audits

| | |
|---|---|
| [declared-fuel-inflates-credit](declared-fuel-inflates-credit.md) | A stage that declares more fuel than it uses overpays whoever runs it |
| [draws-after-an-election](draws-after-an-election.md) | Just after an election, auditors could be drawn among those who were first back |
| [draws-wait-for-ever](draws-wait-for-ever.md) | While leaders changed quickly, one volunteer who had left put off every full audit |
| [false-piece-stops-job](false-piece-stops-job.md) | One false piece of a mapper's stops a job |
| [false-shard-stops-job](false-shard-stops-job.md) | One false shard stops a job |
| [false-table-blocks-its-own-seal](false-table-blocks-its-own-seal.md) | Nothing checked a table whose graph task could not finish |
| [false-table-fills-notary-disk](false-table-fills-notary-disk.md) | One liar made a notary download a false table of any size |
| [false-table-stops-job](false-table-stops-job.md) | One false table stops a job |
| [inflated-size-returns](inflated-size-returns.md) | A liar's size came back with each inventory |
| [joint-seal-of-any-width](joint-seal-of-any-width.md) | A submitter could ask for a joint seal of any width |
| [liar-fails-job](liar-fails-job.md) | One lying mapper failed a user's job, and the failure blamed the kernel |
| [lie-fails-job-with-large-output](lie-fails-job-with-large-output.md) | One lie failed an audited pipeline that honest workers finish |
| [many-liars-stop-sealing](many-liars-stop-sealing.md) | With hundreds of liars, no table was proven for an hour |
| [mapper-foresees-spot-check](mapper-foresees-spot-check.md) | A mapper in passes knew where its spot check would not look |
| [one-lie-fails-scratch-job](one-lie-fails-scratch-job.md) | One lie fails a job whose scratch files fit on no notary (open) |
| [stale-tally-passes-lie](stale-tally-passes-lie.md) | After a restore, a liar's output for an upload's earlier closing passed its seal |
| [unread-lie-unpunished](unread-lie-unpunished.md) | A liar whose answer came too late was not convicted |
| [witness-panics-spot-check](witness-panics-spot-check.md) | A mapper with a witness made the notary's spot check panic |

### Scheduling, and jobs that stall

| | |
|---|---|
| [adopted-mapper-of-an-earlier-pass](adopted-mapper-of-an-earlier-pass.md) | A mapper that was adopted from an earlier pass got its honest worker put on probation |
| [carrier-nat](carrier-nat.md) | Volunteers behind one carrier's NAT make a job of seconds take minutes |
| [cut-off-notary-keeps-its-run](cut-off-notary-keeps-its-run.md) | A notary that workers could not reach kept its run, and every mapper was made five times over |
| [cut-off-pc-stops-job-in-passes](cut-off-pc-stops-job-in-passes.md) | One PC that is partly cut off stops a job in passes |
| [elections-restart-deadlines](elections-restart-deadlines.md) | A job that only the backstop could end never ended, if leaders changed often |
| [every-pc-is-firewalled](every-pc-is-firewalled.md) | A job stood still when every PC was firewalled |
| [few-accounts-slow-a-job](few-accounts-slow-a-job.md) | A few hostile accounts made a job six or seven times as slow |
| [honest-pipeline-spends-its-caps](honest-pipeline-spends-its-caps.md) | An honest pipeline spends every account's cap on passed pieces |
| [hung-notary-costs-outputs](hung-notary-costs-outputs.md) | Beside a notary whose disk hung, honest workers' outputs were made again without need |
| [idle-upload-holds-next-back](idle-upload-holds-next-back.md) | An idle open upload kept the fleet from the next one |
| [inventory-misses-deadline-on-slow-line](inventory-misses-deadline-on-slow-line.md) | A long inventory could never arrive on the slowest line |
| [j2-lost-piece-tables](j2-lost-piece-tables.md) | After its piece tables were lost, a job made every mapper five times over |
| [jobs-wait-for-new-hosts](jobs-wait-for-new-hosts.md) | Jobs were thought to wait for new hosts, and for a leader with closed ports |
| [large-inventory-locks-worker-out](large-inventory-locks-worker-out.md) | A worker with over 186,000 outputs could never join again |
| [large-task-tours-the-fleet](large-task-tours-the-fleet.md) | A task that fits no worker's disk visits them all |
| [last-reducers-are-not-believed](last-reducers-are-not-believed.md) | The last reducers wait long for a holder that withholds many outputs |
| [last-tables-wait-for-forwarding](last-tables-wait-for-forwarding.md) | A large job's last tables stood still while one mapper was forwarded |
| [later-jobs-starve-one-that-fits-no-worker](later-jobs-starve-one-that-fits-no-worker.md) | Later jobs starved one whose mappers fitted on no worker |
| [lone-claim-slows-a-job](lone-claim-slows-a-job.md) | One hostile worker can make a job of seconds take minutes, if it gets a stage's only task |
| [mappers-one-at-a-time](mappers-one-at-a-time.md) | In a large fleet, mappers ran one at a time |
| [needless-copies](needless-copies.md) | Near a large job's end, thousands of outputs were made again without need |
| [nested-passes-multiply](nested-passes-multiply.md) | The passes of successive shuffles multiplied |
| [nested-passes-on-small-notaries](nested-passes-on-small-notaries.md) | Passes still multiply where the notaries have no room either |
| [new-gateway-throttles-busy-worker](new-gateway-throttles-busy-worker.md) | A new gateway read a busy worker's answers too slowly |
| [notary-without-coordinators](notary-without-coordinators.md) | Mappers waited at notaries that could not reach the coordinators |
| [one-job-stops-every-leader](one-job-stops-every-leader.md) | A panic while one job was scheduled would have stopped every leader in turn |
| [one-large-piece-stops-its-reader](one-large-piece-stops-its-reader.md) | One mapper's large piece got its honest readers stopped |
| [one-reducer-forwards-the-shuffle](one-reducer-forwards-the-shuffle.md) | One PC that loses UDP has the whole shuffle forwarded |
| [open-at-the-limits](open-at-the-limits.md) | Bugs at the limits that are still open |
| [open-upload-takes-all-disks](open-upload-takes-all-disks.md) | An upload that was never closed filled the volunteers' disks, and stopped other jobs |
| [outage-covers-withholder](outage-covers-withholder.md) | After an outage of the notaries, a job waited a minute for a worker that withheld |
| [outage-fails-lied-to-job](outage-fails-lied-to-job.md) | An outage of three notaries of six failed a job in which a mapper had lied |
| [outgrown-task-retries-without-pause](outgrown-task-retries-without-pause.md) | A task that fitted nowhere was retried without a pause |
| [oversized-mappers-run-alone](oversized-mappers-run-alone.md) | Mappers that seemed too large for the disks ran one at a time |
| [reader-voids-a-pass](reader-voids-a-pass.md) | Any reducer could make a holder discard its output |
| [readers-put-off-the-first-step](readers-put-off-the-first-step.md) | Readers' word can put off the rule of progress eightfold |
| [relay-cap-stops-honest-workers](relay-cap-stops-honest-workers.md) | The cap on passed pieces stops honest workers in a small grid |
| [restart-bars-honest-pcs](restart-bars-honest-pcs.md) | After a restart, notaries barred honest PCs as over their cap |
| [returned-pc-seems-slow](returned-pc-seems-slow.md) | A PC that was back from a night seemed slow |
| [rivals-take-a-mappers-room](rivals-take-a-mappers-room.md) | Rivals took the room that a mapper with no attempt needed |
| [set-aside-for-a-waiting-job](set-aside-for-a-waiting-job.md) | Jobs that were set aside never went on, beside a job that waited for something else |
| [silent-worker-fails-large-output](silent-worker-fails-large-output.md) | One silent worker failed a job whose output was too large for a notary |
| [silent-workers-on-small-disks](silent-workers-on-small-disks.md) | Two silent workers made a job of seconds take minutes on small disks |
| [slow-after-overload](slow-after-overload.md) | Jobs stay slow after a minute of overloaded notaries |
| [small-job-waits-beside-a-batch](small-job-waits-beside-a-batch.md) | Beside a batch on starved notaries, a job of a second can take a minute |
| [small-job-waits-for-overflowing-job](small-job-waits-for-overflowing-job.md) | A job of seconds waited for the end of one that overflowed the volunteers' disks |
| [small-source-fixes-reducers](small-source-fixes-reducers.md) | A small source that ends first fixes the number of a large job's reducers |
| [small-splits-hide-the-shuffle](small-splits-hide-the-shuffle.md) | An upload's small first splits made its shuffle seem small |
| [source-not-mapped-early](source-not-mapped-early.md) | A source's parts were sometimes not mapped until the close |
| [spot-checks-hide-standstill](spot-checks-hide-standstill.md) | Spot checks hid a standstill when each PC could reach only one notary |
| [standstill-evicts-honest-sender](standstill-evicts-honest-sender.md) | The rule of progress took an honest sender for a withholder |
| [stuck-job-keeps-the-disks](stuck-job-keeps-the-disks.md) | A job that waited for its input kept the volunteers' disks from other jobs |
| [stuck-job-starves-others](stuck-job-starves-others.md) | A job that waited for one part of its input kept every other job from its reducers |
| [stuck-jobs-lengthen-each-others-wait](stuck-jobs-lengthen-each-others-wait.md) | A worker that withheld outputs was waited for longer with each job that it held up |
| [tables-are-proven-in-bursts](tables-are-proven-in-bursts.md) | After a wave of repairs, few tables are proven for about ten minutes |
| [twenty-terabytes-stall](twenty-terabytes-stall.md) | 20 TB stalled with a hundredth of its mappers left |
| [twins-wait-for-deleted-input](twins-wait-for-deleted-input.md) | Second runs of mappers wait for deleted input |
| [two-firewalled-pcs-stop-shuffle](two-firewalled-pcs-stop-shuffle.md) | Two firewalled PCs of eight stop a shuffle |
| [uploads-block-jobs](uploads-block-jobs.md) | An upload under way stopped its submitter's jobs on an idle grid |
| [withheld-seals-stop-job-in-passes](withheld-seals-stop-job-in-passes.md) | One withholding worker of three stops a job in passes |
| [withholder-gets-readers-blamed](withholder-gets-readers-blamed.md) | A worker that withheld an input got its honest readers put on probation |

### Disk space and quotas

| | |
|---|---|
| [absent-notary-fails-job](absent-notary-fails-job.md) | A job failed for want of disk while the notaries that had room were down |
| [blocks-look-like-an-outage](blocks-look-like-an-outage.md) | A job's own files made the disk seem to shrink, so it waited for the operator |
| [claim-is-not-there](claim-is-not-there.md) | Ways in which a job within its claim lacked room |
| [claim-outlives-its-disk](claim-outlives-its-disk.md) | A job could be acknowledged on a claim whose room had gone |
| [claims-escape-quota](claims-escape-quota.md) | A submitter's jobs together could claim more room than their quota |
| [dead-disk-limits-bucket](dead-disk-limits-bucket.md) | A dead notary's disk limits a bucket |
| [disputed-seal-keeps-hope-of-room](disputed-seal-keeps-hope-of-room.md) | A notary's run waited for ever for the room of the seal that it was to settle |
| [earlier-upload-stalls-jobs](earlier-upload-stalls-jobs.md) | An upload that came first keeps a job with a large result waiting |
| [early-work-blocks-uploads](early-work-blocks-uploads.md) | An open upload's early work kept other uploads' parts from the store |
| [empty-jobs-fill-store-in-backup](empty-jobs-fill-store-in-backup.md) | During a backup, jobs that wrote nothing filled the store |
| [endless-output-never-fails](endless-output-never-fails.md) | A kernel that wrote without end never failed its job on well filled disks |
| [estimate-fails-job-on-shrunken-disk](estimate-fails-job-on-shrunken-disk.md) | An estimate can fail a job on a disk that has shrunk a little |
| [failed-statfs-invents-room](failed-statfs-invents-room.md) | A failed `statfs` gave the store 9 EB of room |
| [few-parts-grant-too-much](few-parts-grant-too-much.md) | An input of few parts deadlocks its job |
| [filled-disk-fails-job-that-fits](filled-disk-fails-job-that-fits.md) | A job that fitted failed when another program filled the disks |
| [freed-room-refused](freed-room-refused.md) | A job was refused just after the operator had made room |
| [full-disks-fail-sealed-job](full-disks-fail-sealed-job.md) | Disks that are full for minutes fail an honest pipeline |
| [full-notary-gets-work](full-notary-gets-work.md) | A notary whose disk was full went on getting work, and several could cut a job into passes |
| [full-owner-keeps-surplus](full-owner-keeps-surplus.md) | With small notaries, a reboot's surplus was never shed |
| [grown-disk-needs-restart](grown-disk-needs-restart.md) | A notary does not use a disk that was grown under it for its runs |
| [growth-keeps-dataset-copies](growth-keeps-dataset-copies.md) | After `add-host`, a dataset's surplus copies deadlock a job |
| [jobs-collide-on-disks](jobs-collide-on-disks.md) | Jobs that did not fit on the volunteers' disks together redid their work, and disk was set aside too sparingly |
| [jobs-deadlock-on-disks](jobs-deadlock-on-disks.md) | Jobs that each fitted on the volunteers' disks stood still when they ran together |
| [jobs-deadlock-on-notaries](jobs-deadlock-on-notaries.md) | Jobs that ran together deadlocked on the notaries' disks |
| [large-output-grants-too-much](large-output-grants-too-much.md) | On five notaries, one large result file made the ledger grant too much |
| [large-output-never-fails](large-output-never-fails.md) | A job whose output no notary could hold waited, if the store was full too |
| [no-inodes-fail-job](no-inodes-fail-job.md) | Another program's use of inodes failed a job within its claim |
| [notary-run-has-no-room](notary-run-has-no-room.md) | A job waited for ever for a notary's run that had no room |
| [open-backup-grants-held-room](open-backup-grants-held-room.md) | Room that an open backup holds is granted again |
| [output-fills-notaries](output-fills-notaries.md) | A kernel that wrote without end filled the notaries' disks again and again |
| [paused-pipe-refused-for-quota](paused-pipe-refused-for-quota.md) | A pipe that paused for 100 s was refused for its quota |
| [quota-fails-small-pipeline](quota-fails-small-pipeline.md) | A small pipeline was failed for another job's result |
| [restarting-client-keeps-claim](restarting-client-keeps-claim.md) | A client that restarted every minute kept all others out |
| [room-kept-twice](room-kept-twice.md) | The room followed the last notary's settings, and grew when a job ended |
| [saved-copy-refused-as-full](saved-copy-refused-as-full.md) | A job waited for room for a result that was saved already |
| [second-round-grant-refuses-job](second-round-grant-refuses-job.md) | Room for a second round of tallies got a job refused that fits |
| [set-aside-stream-takes-granted-room](set-aside-stream-takes-granted-room.md) | A download that an import set aside took room that was granted to others |
| [small-declared-size-refused-late](small-declared-size-refused-late.md) | Far too small an `--input-size` was refused only after the upload |
| [small-jobs-starve-large-one](small-jobs-starve-large-one.md) | Small jobs could keep a large one at the door for ever |
| [small-log-deadlocks-jobs](small-log-deadlocks-jobs.md) | A job that had stored a small log deadlocked with a later one |
| [small-outputs-fill-notary](small-outputs-fill-notary.md) | A notary's own small outputs kept a job that fitted from ending |
| [spool-takes-granted-room](spool-takes-granted-room.md) | An import's spool took the room of its parts, which cost a download |
| [stand-in-copies-deadlock-job](stand-in-copies-deadlock-job.md) | A notary's reboot deadlocks a job that is within its claim |
| [two-sites-grant-too-much](two-sites-grant-too-much.md) | Two sites of unequal size deadlock a job |
| [two-uploads-wait-for-each-other](two-uploads-wait-for-each-other.md) | Two uploads wait for each other for a minute, on an idle grid with room |
| [unmeasured-disk-seems-endless](unmeasured-disk-seems-endless.md) | A notary's disk seemed endless if it could not be measured at the start |
| [upload-fills-disks](upload-fills-disks.md) | An upload that had filled the disks kept running jobs waiting until it was deleted |
| [upload-still-stalls-jobs](upload-still-stalls-jobs.md) | An upload took the room that a running job needed for its result |
| [wide-draft-takes-room](wide-draft-takes-room.md) | An upload from sources was refused for tables that it would never have |

### Notaries and their copies

| | |
|---|---|
| [all-copies-said-of-damaged-file](all-copies-said-of-damaged-file.md) | "All its copies" is said of a file that was damaged since it was last read |
| [all-copies-without-majority](all-copies-without-majority.md) | The status said "all its copies" with no majority |
| [bad-folder-keeps-notary-down](bad-folder-keeps-notary-down.md) | One folder that could not be read kept a notary from starting |
| [bad-sector-stops-running-job](bad-sector-stops-running-job.md) | One bad sector under an intermediate output stopped its job |
| [cache-confuses-result-with-part](cache-confuses-result-with-part.md) | A notary could take a result's file for an equal part that was deleted |
| [confirmation-waits-on-dropped-connections](confirmation-waits-on-dropped-connections.md) | A seal waited on a dropped connection |
| [cut-off-notary-shows-as-ready](cut-off-notary-shows-as-ready.md) | A notary that workers could not reach showed as ready, and made jobs several times slower |
| [damaged-copy-streamed-as-input](damaged-copy-streamed-as-input.md) | One damaged copy of a result was read as input |
| [damaged-stamp-looks-newer](damaged-stamp-looks-newer.md) | A damaged `FORMAT` file passed for a later release's |
| [downloads-crowd-out-sessions](downloads-crowd-out-sessions.md) | Thousands of downloads crowded the sessions off a site's link |
| [emptied-store-all-copies](emptied-store-all-copies.md) | A notary that found its copies gone told nobody |
| [failed-compaction-keeps-surplus](failed-compaction-keeps-surplus.md) | A compaction that met a full disk is never tried again |
| [few-notaries-make-all-withdraw](few-notaries-make-all-withdraw.md) | A few starved notaries made all the others withdraw |
| [finalizes-without-its-files](finalizes-without-its-files.md) | A job was finalized although some of its files were gone, and its input was then deleted |
| [firewalled-notaries-win](firewalled-notaries-win.md) | Healthy notaries withdrew in favour of those whose ports were closed |
| [full-disk-empties-mounted-scratch](full-disk-empties-mounted-scratch.md) | One fix deleted the files that another had saved |
| [full-disk-keeps-moved-copies](full-disk-keeps-moved-copies.md) | A full disk did not give up the copies that had moved |
| [full-disk-never-freed](full-disk-never-freed.md) | A full notary never freed an ended job's input |
| [input-deleted-beside-partial-result](input-deleted-beside-partial-result.md) | Notaries deleted a job's input although its result was not whole |
| [json-says-settled-while-data-is-lost](json-says-settled-while-data-is-lost.md) | The JSON and the gauge said "all copies" while data was lost |
| [late-mount](late-mount.md) | After a disk was mounted late, the status counted the copies that it hid |
| [late-write-never-freed](late-write-never-freed.md) | A copy that landed after its sender had given up was never freed |
| [limited-notaries-send-no-pieces](limited-notaries-send-no-pieces.md) | With `notary_link_mbit`, no notary ever sent another a piece of an output |
| [link-limit-ignored](link-limit-ignored.md) | `notary_link_mbit` does not hold uploads, downloads or copies between notaries |
| [linked-store-is-not-watched](linked-store-is-not-watched.md) | A store on a disk of its own was neither probed nor measured |
| [lost-and-found-stops-notary](lost-and-found-stops-notary.md) | A notary did not start if its store was the root of a disk |
| [lost-published-sample-blocks-backups](lost-published-sample-blocks-backups.md) | One lost file of a published study blocked every backup |
| [moved-copies-stay](moved-copies-stay.md) | Old notaries kept the copies that had moved to new ones |
| [new-disk-ready-after-restart](new-disk-ready-after-restart.md) | A notary on a new disk was ready without its share if it restarted |
| [notaries-written-off](notaries-written-off.md) | A notary that restarted beside a dead one stayed unready for ten minutes |
| [notary-foreign-folder](notary-foreign-folder.md) | A notary took another grid's folder for its own |
| [notary-stays-with-withdrawn-side](notary-stays-with-withdrawn-side.md) | A notary stayed at work alone among others that had withdrawn |
| [old-settings-say-data-lost](old-settings-say-data-lost.md) | A notary that had missed the growth of its grid called intact results lost |
| [one-way-split](one-way-split.md) | Jobs were slow while one site's notaries could not dial the other's |
| [packed-surplus-is-never-shed](packed-surplus-is-never-shed.md) | Surplus copies in a pack were never shed from a well-filled disk |
| [passing-read-error-called-loss](passing-read-error-called-loss.md) | A read error that had passed was called a loss for as long as anybody asked |
| [passing-read-error-erases-pack](passing-read-error-erases-pack.md) | A read error that passed made a notary delete a good pack |
| [read-ahead-blocks-link](read-ahead-blocks-link.md) | With `notary_link_mbit`, one download could stop all that a notary takes in for 30 s |
| [read-error-called-loss](read-error-called-loss.md) | A read error that passed was called a loss |
| [replaced-disk-had-last-good-copy](replaced-disk-had-last-good-copy.md) | Replacing a disk loses a file whose other copies have rotted unnoticed, though each chunk is still good on one of them (open) |
| [request-hangs-on-live-notary](request-hangs-on-live-notary.md) | A request could wait for ever on a notary that answered its probes |
| [result-checked-by-length](result-checked-by-length.md) | A job could be finalized on copies of its result that had rotted |
| [shared-folder-counts-twice](shared-folder-counts-twice.md) | Two notaries with one store counted each file as two copies |
| [shared-folder-sheds-only-copy](shared-folder-sheds-only-copy.md) | Notaries whose stores were one folder deleted all input |
| [short-copy-counted](short-copy-counted.md) | A copy of the wrong length counted as good, so replacing another disk lost input |
| [silent-half-outnumbers](silent-half-outnumbers.md) | When two of four notaries fell silent, the other two withdrew |
| [site-firewall-wins](site-firewall-wins.md) | Healthy notaries withdrew in favour of a whole site whose ports were closed |
| [slow-listing-blocks-repair](slow-listing-blocks-repair.md) | A replaced disk got no copies while another notary was slow to list its files |
| [slow-notary-stays-out](slow-notary-stays-out.md) | A notary that was slow for seconds stays out for as long as the grid is busy |
| [slow-receivers-blame-senders](slow-receivers-blame-senders.md) | Notaries that were slow to take in copies made a healthy one withdraw |
| [split-during-a-drain](split-during-a-drain.md) | Both sides of a split could go on, or both withdraw, during a rolling install |
| [split-favours-draining](split-favours-draining.md) | In a split, draining notaries outvoted those that stay |
| [stale-loss-believed](stale-loss-believed.md) | A part that had been sent again was still called lost, and `job close` waited in silence |
| [stand-in-copies-not-restored](stand-in-copies-not-restored.md) | Replacing disks in turn beside absent notaries lost a result |
| [stand-in-for-full-notary](stand-in-for-full-notary.md) | Replacing disks in turn beside a full notary lost an input or a result |
| [survey-repeats-copies](survey-repeats-copies.md) | During an upload over a limited link, notaries are not ready, and copy parts twice |
| [third-copy-in-flight](third-copy-in-flight.md) | "Every object has all its copies" was said while third copies were still on their way |
| [three-notaries-split-the-store](three-notaries-split-the-store.md) | Three notaries that were cut off from the rest stopped every job and fetch |
| [two-laggards-withdraw-in-step](two-laggards-withdraw-in-step.md) | Two slow notaries withdrew and returned together, every two seconds |
| [unchecked-deletions-and-reads](unchecked-deletions-and-reads.md) | Four smaller places took "cannot tell" for an answer |
| [unread-pack-taken-in](unread-pack-taken-in.md) | A store was deleted as "taken in" although part of a pack could not be read |
| [unread-record-erases-result](unread-record-erases-result.md) | A finalization record that could not be read let its result be erased |
| [unreadable-folder-keeps-peer-unready](unreadable-folder-keeps-peer-unready.md) | One notary's unreadable folder kept another unready |
| [unreadable-pack-loops-job](unreadable-pack-loops-job.md) | A pack that could not be read made a job loop, and filled the disk |
| [upgrade-stalls-beside-dead-host](upgrade-stalls-beside-dead-host.md) | A job that had lost its tallies stood still while any notary was down |
| [whole-output-called-damaged](whole-output-called-damaged.md) | A notary logged damage to its disk when a table was sealed again |
| [withdrawn-side-rejoins-at-failover](withdrawn-side-rejoins-at-failover.md) | In a split, a change of leader brought the withdrawn side back for a moment |
| [write-waits-on-dropped-connections](write-waits-on-dropped-connections.md) | A write waited on a dropped connection |

### A store in a bucket

| | |
|---|---|
| [bucket-404-is-a-loss](bucket-404-is-a-loss.md) | A bucket that answered 404 for a while was taken to have lost everything |
| [bucket-backup-skips-404](bucket-backup-skips-404.md) | One 404 from a proxy left a result's file out of a backup |
| [bucket-blip-says-data-lost](bucket-blip-says-data-lost.md) | A short outage of the bucket made the grid call an intact result lost |
| [bucket-copied-back-is-erased](bucket-copied-back-is-erased.md) | A restore lost results that were in the bucket's copy |
| [bucket-cut-slows-jobs](bucket-cut-slows-jobs.md) | A notary that was cut off from the bucket went on taking work |
| [bucket-keeps-broken-uploads](bucket-keeps-broken-uploads.md) | An interrupted upload left multipart uploads in the bucket |
| [bucket-loses-some-writes](bucket-loses-some-writes.md) | Each write that a fast bucket lost held its job up for longer than the last |
| [bucket-replies](bucket-replies.md) | A notary did not start on a server without `DeleteObjects` |
| [bucket-stays-lost](bucket-stays-lost.md) | A job that was put back into the bucket was called lost for up to an hour more |
| [bucket-tls-error-hides-cause](bucket-tls-error-hides-cause.md) | A bucket's bad certificate was reported as an outage with no cause |
| [environment-overrides-bucket](environment-overrides-bucket.md) | The environment replaced a bucket's endpoint, and added to its keys |
| [error-page-ends-listing](error-page-ends-listing.md) | One error page ended a bucket's listing |
| [full-bucket-stops-notaries](full-bucket-stops-notaries.md) | No notary started on a full bucket |
| [linked-store-never-freed](linked-store-never-freed.md) | A linked store that moved to a bucket stayed on its disk |
| [listed-lost-object-hangs-job](listed-lost-object-hangs-job.md) | An object that a bucket listed, but had lost, kept its job waiting for ever |
| [lost-large-writes](lost-large-writes.md) | Large writes whose answers a bucket had lost were waited for long after it was well again |
| [maintenance-page-fails-job](maintenance-page-fails-job.md) | Ten minutes of a bucket's maintenance page failed a job, and erased its input |
| [maintenance-page-passes-for-write](maintenance-page-passes-for-write.md) | A maintenance page with an ETag passed for a write |
| [moved-store-unreadable](moved-store-unreadable.md) | `reconfigure` offered to move the store to a bucket, where it could not be read |
| [odd-key-stops-notaries](odd-key-stops-notaries.md) | One object with `//` in its key spoiled every listing of its bucket |
| [old-notary-fills-old-bucket](old-notary-fills-old-bucket.md) | A notary that missed a move of the store called every new result lost |
| [old-settings-delete-store](old-settings-delete-store.md) | A notary with old settings moved the live store into a bucket that the grid had left |
| [others-serve-during-take-in](others-serve-during-take-in.md) | Data was called lost while a notary was putting it back into the bucket |
| [read-error-in-move-called-loss](read-error-in-move-called-loss.md) | A read error during a store's move passed for a loss |
| [reboot-eats-bucket-copy](reboot-eats-bucket-copy.md) | A reboot during a move to disks deleted the bucket's copy |
| [slow-bucket](slow-bucket.md) | With a bucket behind a slow line, an upload never got anywhere |
| [slow-bucket-small-writes](slow-bucket-small-writes.md) | Hundreds of small shards were never saved to a bucket behind a slow line |
| [stat-error-erases-moved-job](stat-error-erases-moved-job.md) | One read error while the store moved erased a finalized result |
| [two-grids-share-bucket](two-grids-share-bucket.md) | A grid started on another grid's bucket, and advised deleting that one's results |
| [unmarked-take-in](unmarked-take-in.md) | What only an absent notary had yet to put into the bucket was called lost |
| [upload-notes-never-deleted](upload-notes-never-deleted.md) | On a server without DeleteObjects, the notes of uploads stayed for ever |
| [v1-bucket-stops-notaries](v1-bucket-stops-notaries.md) | No notary started on a large store whose server has only the first ListObjects |

### Coordinators and the ledger

| | |
|---|---|
| [activation-on-full-disk-stops-coordinator](activation-on-full-disk-stops-coordinator.md) | `cluster activate` stopped a coordinator whose disk was full |
| [ballast-let-go-too-late](ballast-let-go-too-late.md) | A coordinator exited on a full disk before it let go of its ballast |
| [ballast-not-retaken](ballast-not-retaken.md) | A coordinator's ballast was not taken again after it was spent |
| [changing-leaders-demote-nobody](changing-leaders-demote-nobody.md) | Four of five coordinators waited for one that had long been dead |
| [clock-put-right](clock-put-right.md) | After a coordinator's clock was put right, no worker could run a task |
| [coordinator-hangs-at-sigint](coordinator-hangs-at-sigint.md) | A coordinator whose log was stalled did not stop at SIGINT |
| [damaged-snapshot-blocks-catch-up](damaged-snapshot-blocks-catch-up.md) | A running coordinator never noticed damage to its snapshot |
| [force-hides-damage](force-hides-damage.md) | The status advised a forced recovery though a coordinator knew that its ledger was gone |
| [foreign-disk](foreign-disk.md) | A new host with another grid's leftover data replaced the whole ledger |
| [full-disk-stops-coordinator](full-disk-stops-coordinator.md) | A quick copy of a file stopped a coordinator |
| [full-disk-stops-ledger](full-disk-stops-ledger.md) | One upload that was too large crashed every coordinator, for good |
| [histories-look-alike](histories-look-alike.md) | A coordinator could take another history for its own in silence |
| [hung-leader-grows-log](hung-leader-grows-log.md) | A leader whose disk hung grew its log without bound |
| [leader-loses-large-packets](leader-loses-large-packets.md) | A leader whose large packets were lost stayed leader, and no job ended |
| [node-ends-in-silence](node-ends-in-silence.md) | A node could end with no line in its log |
| [places-kept-for-nobody](places-kept-for-nobody.md) | A restarted coordinator kept places for nobody |
| [sleeping-pc-crashes-leader](sleeping-pc-crashes-leader.md) | One PC slept, another hung up, and the leader exited |
| [slow-disks-elect-nobody](slow-disks-elect-nobody.md) | With one slow disk among three, a leader that restarted was never replaced |
| [sticky-force](sticky-force.md) | A forced recovery that did nothing stayed armed, and later lost a finalized job |
| [unmigrated-coordinator-hides-standing](unmigrated-coordinator-hides-standing.md) | A coordinator that stayed out could not say so, and a deleted result was erased |
| [unreachable-leader](unreachable-leader.md) | A leader that nobody could connect to stayed leader, and the grid stopped |
| [unreadable-ledger](unreadable-ledger.md) | A bad sector in its log kept a coordinator down |

### Backups and restores

| | |
|---|---|
| [abandoned-backup-wins](abandoned-backup-wins.md) | One host's backup from a history that had been given up replaced the others' ledger |
| [answer-from-before-a-restore](answer-from-before-a-restore.md) | An answer from before a restore could convict its honest signer |
| [backup-across-activation](backup-across-activation.md) | A backup of a store that was being migrated lacked files |
| [backup-from-before-a-move](backup-from-before-a-move.md) | A backup from before a move to a bucket was restored as lost data |
| [backup-lacks-ledgers-stamp](backup-lacks-ledgers-stamp.md) | A backup succeeded, and could not be restored |
| [backup-leaves-incoming-out](backup-leaves-incoming-out.md) | A backup during a move of the store lacked results |
| [backup-misses-new-hosts](backup-misses-new-hosts.md) | A backup was called complete without the hosts that had been added last |
| [backup-of-a-cold-restored-store](backup-of-a-cold-restored-store.md) | A store from a plain copy was saved before it had caught up |
| [backup-of-a-restored-store](backup-of-a-restored-store.md) | A restored store was saved before it had caught up |
| [backup-of-an-empty-disk](backup-of-an-empty-disk.md) | A backup was "complete" with a notary that had nothing yet |
| [backup-outlasts-two-stores](backup-outlasts-two-stores.md) | Disks that were replaced during a backup did not get back what it needed |
| [backup-saves-damaged-file](backup-saves-damaged-file.md) | A backup of disks saved a damaged file, and was called complete |
| [backup-saves-damaged-ledger](backup-saves-damaged-ledger.md) | A backup with a damaged ledger was called complete |
| [backup-saves-damaged-object](backup-saves-damaged-object.md) | A backup of a bucket was called complete with a damaged object in it |
| [backup-saves-the-left-bucket](backup-saves-the-left-bucket.md) | A host that had missed a move backed up the old bucket |
| [backup-without-bucket-is-complete](backup-without-bucket-is-complete.md) | A backup with no copy of the bucket ended with success |
| [bucket-restore-erases-result](bucket-restore-erases-result.md) | Restoring the hosts of a grid with a bucket made the notaries erase a finalized result |
| [bucket-restore-needs-stamp](bucket-restore-needs-stamp.md) | No notary started after a restore, if the bucket had lost its stamp |
| [cold-backup-unpack](cold-backup-unpack.md) | The runbook's steps found nothing in its own cold backup, and no ledger once every host had retired |
| [complete-backup-has-no-ledger](complete-backup-has-no-ledger.md) | A complete backup has no ledger |
| [complete-backup-has-one-copy](complete-backup-has-one-copy.md) | A backup is called complete with a single good copy of a file, and says nothing of the damaged ones that it read (open) |
| [complete-backup-lacks-open-upload](complete-backup-lacks-open-upload.md) | A complete backup lacked a source that `job add` had confirmed |
| [container-cannot-restore-bucket](container-cannot-restore-bucket.md) | On a host with containers, a backup of the bucket was restored as root's files |
| [damaged-incarnation-keeps-host-out](damaged-incarnation-keeps-host-out.md) | One damaged byte in `INCARNATION` kept a coordinator out |
| [deleted-file-still-counts](deleted-file-still-counts.md) | A backup counted a file that its operator was told to delete |
| [deleted-study-is-public-after-restore](deleted-study-is-public-after-restore.md) | A study that was withdrawn and deleted was public again after a restore |
| [deleted-upload-keeps-result](deleted-upload-keeps-result.md) | Deleting an upload that a restore had reopened freed no result |
| [earlier-file-wins-beside-replacement](earlier-file-wins-beside-replacement.md) | A whole restore went back to an earlier day if it began on a replacement |
| [earlier-files-stop-restore](earlier-files-stop-restore.md) | A whole restore does not start if most files are of an earlier incarnation |
| [error-page-empties-backup](error-page-empties-backup.md) | One error page left results out of a "complete" backup |
| [failed-backup-restores-as-whole](failed-backup-restores-as-whole.md) | The output of a `backup-host -` that had failed was a well-formed backup |
| [finalized-without-shards](finalized-without-shards.md) | After a restore, a job was finalized without its shards, or stalled |
| [forgotten-job-keeps-files](forgotten-job-keeps-files.md) | The files of a job that a restore had forgotten could not be freed |
| [four-hosts-restore-forks](four-hosts-restore-forks.md) | Of four restored coordinators, the last to start could stay out |
| [full-bucket-stops-restored-notary](full-bucket-stops-restored-notary.md) | A restored notary exited at each start if the bucket was full |
| [full-hosts-restored-in-one-backup](full-hosts-restored-in-one-backup.md) | A backup was called complete, and lacked a result, if full notaries were restored during it |
| [incoming-on-another-disk](incoming-on-another-disk.md) | A notary exited at each start if `incoming` was another disk |
| [interrupted-restore-bars-notary](interrupted-restore-bars-notary.md) | An interrupted restore kept a notary from starting |
| [interrupted-restore-stalls-job](interrupted-restore-stalls-job.md) | An interrupted restore's draft is granted to jobs |
| [last-revocation-lost-in-restore](last-revocation-lost-in-restore.md) | A revocation just before a restore was lost, with every disk intact |
| [later-file-undoes-restore](later-file-undoes-restore.md) | One host's file of a later day undid a whole restore |
| [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md) | Restoring a grid's only coordinator made the other notaries erase a finalized result |
| [missing-incarnation-keeps-host-out](missing-incarnation-keeps-host-out.md) | A host that had lost the file `INCARNATION` took itself for the original grid |
| [new-disk-serves-before-recall](new-disk-serves-before-recall.md) | A host with a new disk briefly served a withdrawn result after a whole restore |
| [old-image-starts-second-grid](old-image-starts-second-grid.md) | A host that starts from an image of the one-host grid that it once was acknowledges jobs, and they are lost (open) |
| [old-list-undoes-pardon](old-list-undoes-pardon.md) | A restore suspended an account that had been pardoned |
| [paused-notary-erases-dataset](paused-notary-erases-dataset.md) | A notary that was paused while the ledger went back erased a dataset |
| [plain-copies-lose-job](plain-copies-lose-job.md) | Restoring plain copies of running hosts loses a job whose whole input has survived (open) |
| [read-only-incoming](read-only-incoming.md) | A notary did not start if a store in `incoming` was on a disk that it could not write to |
| [reopened-upload-erases-dataset](reopened-upload-erases-dataset.md) | Closing an upload that a restore had reopened erased its earlier dataset |
| [reopened-upload-hides-result](reopened-upload-hides-result.md) | After a restore, a reopened upload's result was granted again, and later counted twice |
| [reopened-upload-shares-a-grant](reopened-upload-shares-a-grant.md) | A reopened upload shares one grant between two results |
| [repeated-restore-revives-tokens](repeated-restore-revives-tokens.md) | Restoring a cold backup twice revived a revoked token |
| [replacement-stops-restore](replacement-stops-restore.md) | After one host was replaced, a whole restore did not start |
| [restart-in-backup-splits-ledger](restart-in-backup-splits-ledger.md) | A restart during a backup made the replicas differ |
| [restore-after-growing](restore-after-growing.md) | A backup from before the grid grew did not take the grid back |
| [restore-after-retirement](restore-after-retirement.md) | Backups from before a host was retired restored to a grid that waited for that host |
| [restore-after-shrinking](restore-after-shrinking.md) | A backup from before notaries were retired lacked results when it was restored |
| [restore-applies-old-retention](restore-applies-old-retention.md) | A restored grid deleted results by its backup's retention period |
| [restore-begun-on-draining-host](restore-begun-on-draining-host.md) | A restore that begins on a draining host takes a later day's file |
| [restore-convicts-honest-workers](restore-convicts-honest-workers.md) | After a restore, honest workers were convicted for outputs of the forgotten plan |
| [restore-ends-open-backup](restore-ends-open-backup.md) | Restoring one host from the backup that was still open ended that backup |
| [restore-forgets-later-job](restore-forgets-later-job.md) | A whole restore on intact disks forgets a later job without a word (open) |
| [restore-keeps-bad-object](restore-keeps-bad-object.md) | A restore kept a bucket's damaged object, and deleted the good copy |
| [restore-leftovers-granted](restore-leftovers-granted.md) | After a restore, the room of the replaced files was granted again |
| [restore-order](restore-order.md) | The newest backup's ledger was overwritten in silence if its host started last |
| [restore-publishes-again](restore-publishes-again.md) | A whole restore makes an unpublished result public again |
| [restore-replaces-live-store](restore-replaces-live-store.md) | A restore, or a move to a bucket, took a store in which another notary was at work |
| [restore-revives-revoked-pass](restore-revives-revoked-pass.md) | A restore revived the capability of a revoked token |
| [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md) | A restore let revoked tokens work again |
| [restore-shows-anonymous-volunteer](restore-shows-anonymous-volunteer.md) | A restore shows the name of an anonymous volunteer (open) |
| [restore-skips-linked-job](restore-skips-linked-job.md) | A restore skipped a job's folder that was a link in a linked store |
| [restore-skips-mounted-job-folder](restore-skips-mounted-job-folder.md) | A restore discarded a job's files if its folder was a mount point |
| [restore-starts-without-added-host](restore-starts-without-added-host.md) | A whole restore went back to an earlier day if its first host started last |
| [restore-takes-damaged-ledger](restore-takes-damaged-ledger.md) | `restore` put a damaged ledger in the place of a sound one |
| [restore-takes-other-files](restore-takes-other-files.md) | A restore took back other people's files on a store's disk |
| [restored-backup-never-ends](restored-backup-never-ends.md) | A restored ledger's own backup stayed open, so nothing was freed |
| [restored-beside-a-silent-notary](restored-beside-a-silent-notary.md) | A restored notary was saved without its share while another was down |
| [restored-host-never-catches-up](restored-host-never-catches-up.md) | `restore --this-host` relabelled an abandoned history |
| [restored-result-called-lost](restored-result-called-lost.md) | A result that was finalized again was called lost for some seconds |
| [reused-incarnation-undoes-restore](reused-incarnation-undoes-restore.md) | A whole restore took the name of the incarnation in use |
| [rolling-backup-loses-job](rolling-backup-loses-job.md) | Restoring five hosts lost a job that was finalized between their backups |
| [runbook-copies-overwrite-packs](runbook-copies-overwrite-packs.md) | The runbook's steps for lost data and for a retired host did not fit every backup |
| [second-restore-lifts-suspension](second-restore-lifts-suspension.md) | A second restore lifted a confirmed suspension |
| [second-restore-mixes-folders](second-restore-mixes-folders.md) | The runbook's restore unpacked over the live folders the second time |
| [second-restore-relabels-abandoned-ledger](second-restore-relabels-abandoned-ledger.md) | A repeated `restore --this-host` relabelled an abandoned ledger |
| [second-restore-revives-tokens](second-restore-revives-tokens.md) | Restoring an older backup and then a newer one revived a revoked token |
| [small-new-disk-blocks-backups](small-new-disk-blocks-backups.md) | No backup could be completed once a new disk was too small for its share |
| [snapshot-convicts-honest](snapshot-convicts-honest.md) | After snapshots of whole disks were put back, an honest volunteer was convicted |
| [snapshots-beside-a-cut-off-host](snapshots-beside-a-cut-off-host.md) | Snapshots of most coordinators let results expire by a forgotten period |
| [snapshots-forget-job](snapshots-forget-job.md) | A grid whose coordinators start from old snapshots forgets a finalized job and takes new ones, though the notaries know better (open) |
| [staggered-backups](staggered-backups.md) | The runbook's backups, all restored, lost a result from before the newest of them |
| [stale-list-vouches-for-unpublished](stale-list-vouches-for-unpublished.md) | The list of a coordinator that had been down made an unpublished result public again |
| [stand-ins-replaced-in-one-backup](stand-ins-replaced-in-one-backup.md) | A complete backup lacked a result, if the stand-ins of full notaries got new disks during it |
| [store-unmounted-during-backup](store-unmounted-during-backup.md) | A backup was "complete" without a store that was unmounted under its notary |
| [suspension-lost-across-formats](suspension-lost-across-formats.md) | Two restores lifted a suspension, if the first went back to format 5 |
| [this-host-restore-while-growing](this-host-restore-while-growing.md) | `restore --this-host` took back a grid of one that was growing |
| [unpublished-before-activate-returns](unpublished-before-activate-returns.md) | A result that was unpublished before format 6 is public again after a whole restore |
| [unpublished-on-full-disks-returns](unpublished-on-full-disks-returns.md) | A result that was unpublished on full disks was public again after a restore |
| [upload-across-restore](upload-across-restore.md) | An upload that waited out a restore was acknowledged without some of its parts |

### Deletion, expiry, and commands that arrive late

| | |
|---|---|
| [active-upload-expires](active-upload-expires.md) | An upload was deleted a week after it was opened, while it was in use |
| [dataset-deleted-by-one-digit](dataset-deleted-by-one-digit.md) | A dataset could be deleted by one digit of its id |
| [dataset-expires-at-the-door](dataset-expires-at-the-door.md) | A dataset expired while its job waited for room |
| [dataset-expires-under-its-job](dataset-expires-under-its-job.md) | A dataset that a pipeline read beside other input expired early |
| [deleted-dataset-stays-on-disks](deleted-dataset-stays-on-disks.md) | A deleted dataset stayed on the disks while its job's result lacked a file |
| [deletes-wrong-job](deletes-wrong-job.md) | `job delete` with one character, or with another owner's name, deleted a result |
| [deletion-outlives-confirmation](deletion-outlives-confirmation.md) | A deletion of unknown age outlived a cold start's confirmation |
| [deletion-waits-for-long-collection](deletion-waits-for-long-collection.md) | A deleted result stayed for minutes on a notary that had many jobs to look through |
| [expired-upload-erases-dataset](expired-upload-erases-dataset.md) | A reopened upload that expired erased a failed job's dataset |
| [fast-clock-drops-uploads](fast-clock-drops-uploads.md) | A date that was a week ahead for one minute discarded open uploads |
| [held-up-delete-takes-counted-sample](held-up-delete-takes-counted-sample.md) | A deletion that was held up destroyed a sample that a later sheet had confirmed |
| [late-change](late-change.md) | An old `retention set` or `job publish` took effect after its correction |
| [late-command-unpauses-retention](late-command-unpauses-retention.md) | A held-up command ended the pause of retention after a restore |
| [late-delete-after-close](late-delete-after-close.md) | A late deletion erased a result whose job had been closed again since |
| [late-delete-discards-source](late-delete-discards-source.md) | An interrupted `job delete` discarded a source that was saved after it |
| [late-delete-during-add](late-delete-during-add.md) | A held-up `job delete` discarded an upload to which a `job add` had since begun |
| [late-delete-undoes-keep-input](late-delete-undoes-keep-input.md) | A held-up `dataset delete` undid a later `--keep-input` |
| [late-request-across-restore](late-request-across-restore.md) | A command that was held up across a whole restore undid later ones |
| [late-retention](late-retention.md) | A `retention set` was applied a second time, after a later one |
| [overtaken-command-retries](overtaken-command-retries.md) | A held-up `retention set` was refused, and its client then made it win |
| [quota-set-loses-a-limit](quota-set-loses-a-limit.md) | Of two `quota set` commands at once, one was confirmed and lost |
| [quota-sets-at-once-fail](quota-sets-at-once-fail.md) | One of two changes to a quota was refused, or a late one undid a later one |
| [republished-study-loses-cited-version](republished-study-loses-cited-version.md) | Publishing one version after a restore deleted the other cited versions |
| [retention-early](retention-early.md) | A clock that was slow at an election made results expire early |
| [retention-set-trusts-clock](retention-set-trusts-clock.md) | Lengthening the retention period under a fast clock deleted results |
| [stays-out-obeys-deletions](stays-out-obeys-deletions.md) | Results were erased while the operator could still choose a ledger that had them |
| [stranger-deletes-kept-input](stranger-deletes-kept-input.md) | Another submitter could delete a kept input |
| [taking-back-a-sample-deletes-study](taking-back-a-sample-deletes-study.md) | Taking one sample back from a published study deleted all the others |
| [untagged-command](untagged-command.md) | A held-up command without `Assay-Edit` undid a later one |

### Changing hosts and secrets

| | |
|---|---|
| [another-hosts-folder-installs](another-hosts-folder-installs.md) | `install.sh` took another host's folder |
| [authority-replaced-by-older-release-returns](authority-replaced-by-older-release-returns.md) | An older operator's folder brings back an authority that an earlier release replaced |
| [authority-signs-any-site](authority-signs-any-site.md) | The certificate that operators imported into browsers could vouch for any site |
| [break-in-outlasts-rotation](break-in-outlasts-rotation.md) | A thief kept workers and users after the host was replaced |
| [dir-edit](dir-edit.md) | Pointing the notaries at a larger disk lost every result |
| [drain-ends-on-unread-copies](drain-ends-on-unread-copies.md) | A drain could end while the only good copy was on the disk that left |
| [drain-leaves-one-voter](drain-leaves-one-voter.md) | Draining hosts could leave one voter, whose lost disk ended the grid for good |
| [failed-look-passes-install](failed-look-passes-install.md) | Guards of `install.sh` and `restore` took a failed look for a missing file |
| [forged-first-key](forged-first-key.md) | A thief could make workers take their own grid for another |
| [half-written-folder](half-written-folder.md) | A command that ran out of room had half changed the grid, and could not be run again |
| [linked-store-read-only](linked-store-read-only.md) | Under systemd, a data folder on another disk was read-only |
| [lost-folder-forgets-store-moves](lost-folder-forgets-store-moves.md) | Every notary withdrew after the operator's folder was rebuilt |
| [lost-folder-undoes-new-authority](lost-folder-undoes-new-authority.md) | A mended copy of the operator's folder undid `replace-authority` |
| [mended-folder-retires-live-key](mended-folder-retires-live-key.md) | After a lost folder was mended, `finish-rotation` retired the key in use |
| [mended-folder-splits-grid](mended-folder-splits-grid.md) | After a lost folder was mended, `replace-host` gave out a member id again |
| [misled-worker-never-returns](misled-worker-never-returns.md) | A worker that a thief had sent to wrong addresses came back only at its next start |
| [moved-host-freezes-trust](moved-host-freezes-trust.md) | A worker's list of trusted coordinators could stop following the grid |
| [new-machine-formatted](new-machine-formatted.md) | A new machine of an old grid was formatted while no other coordinator answered |
| [new-token-forgets-hosts](new-token-forgets-hosts.md) | A client with a new token forgot the hosts that it had learned |
| [notary-only-host-cannot-begin-again](notary-only-host-cannot-begin-again.md) | A host with only a notary cannot be installed in a new grid |
| [old-folder-revision](old-folder-revision.md) | With an old copy of the operator's folder, a drain that never began was said to have ended |
| [old-key-at-stale-notary](old-key-at-stale-notary.md) | A notary that missed a rotation accepted the old signing key |
| [old-root-token-alone](old-root-token-alone.md) | With no majority, a coordinator that had missed a rotation took the old root token |
| [old-root-token-host](old-root-token-host.md) | A host that missed a new root token locked every client out, and still accepted the old one |
| [old-root-token-ready](old-root-token-ready.md) | A coordinator with an old root token said that it was ready, and served no client |
| [old-tally-secret](old-tally-secret.md) | A host that missed a rotation gave new jobs the stolen tally secret |
| [own-certificate-refused](own-certificate-refused.md) | `install.sh` refused a certificate that the operator had brought |
| [power-cut-empties-settings](power-cut-empties-settings.md) | A power cut after `install.sh` left a host with empty settings |
| [proxy-sees-token](proxy-sees-token.md) | With `http_proxy` set, the demo hung and sent its token to the proxy |
| [public-certificates](public-certificates.md) | With public certificates, no rotation or drain could be finished |
| [remove-drained-with-lost-data](remove-drained-with-lost-data.md) | `remove-drained` told the operator to wipe disks while data was lost |
| [replace-host-drops-site](replace-host-drops-site.md) | `replace-host` forgot the host's site |
| [replace-live-leader](replace-live-leader.md) | The steps of `replace-host` never ended if the replaced host still led |
| [replace-only-host](replace-only-host.md) | The steps for replacing a host wiped a grid of one |
| [replaced-host-splits-grid](replaced-host-splits-grid.md) | After `replace-host` the old and the new host shared one vote, and the grid split in two |
| [replaced-hosts-take-workers-back](replaced-hosts-take-workers-back.md) | The thief of two replaced hosts took a worker that knew their successors |
| [replaced-notary-locks-workers-out](replaced-notary-locks-workers-out.md) | After `replace-host`, honest workers were thrown out of every session |
| [replaced-root-token-keeps-passes](replaced-root-token-keeps-passes.md) | A replaced root token's uploads and downloads went on for 15 minutes |
| [restart-confirms-thief](restart-confirms-thief.md) | A worker that a thief misled just before a restart, or while the other coordinators were silent, stayed with the thief |
| [retired-site-blocks-replace-host](retired-site-blocks-replace-host.md) | The link of a retired site stopped `replace-host` |
| [returning-site-loses-link](returning-site-loses-link.md) | A retired site that was added again lost its link |
| [revocation-stops-nothing](revocation-stops-nothing.md) | Revoking a token stopped nothing that was under way |
| [revoked-token-finishes-request](revoked-token-finishes-request.md) | A revoked admin token issued a new one |
| [rotation-finished-beside-old-certificates](rotation-finished-beside-old-certificates.md) | After `replace-authority`, hosts that were not yet installed passed for hosts that were down |
| [rotation-finished-too-soon](rotation-finished-too-soon.md) | `finish-rotation` took a coordinator that was up, but not ready, for one that was down |
| [second-new-grid](second-new-grid.md) | `install.sh --new-grid` on a replaced disk made it pass for a whole one |
| [stale-roster-stalls-jobs](stale-roster-stalls-jobs.md) | Jobs stood still beside a coordinator that had missed a rotation |
| [stolen-acme-account](stolen-acme-account.md) | The thief of a host kept the grid's account with the certificate authority |
| [stolen-release-key](stolen-release-key.md) | One stolen release key signs updates for every volunteer |
| [thief-hides-moved-host](thief-hides-moved-host.md) | A thief kept a worker by hiding another host's new address |
| [tokens-under-the-public-name](tokens-under-the-public-name.md) | Whoever took over the public page's domain got users' tokens |
| [two-dead-hosts-one-at-a-time](two-dead-hosts-one-at-a-time.md) | The runbook's "one host at a time" stopped a grid of five with two dead hosts |
| [two-keys-one-name](two-keys-one-name.md) | The private and the public key were both called `grid_key` |
| [voided-token-keeps-access](voided-token-keeps-access.md) | A token that a new root token had voided still reached the notaries |
| [wiped-grid-cannot-begin-again](wiped-grid-cannot-begin-again.md) | A grid that had lost every ledger could not begin again |

### Upgrades and older releases

| | |
|---|---|
| [activate-hides-published-result](activate-hides-published-result.md) | `cluster activate` hides a result that was published since a restore |
| [client-of-0-6-finds-misread-job](client-of-0-6-finds-misread-job.md) | A client of 0.6.0 still got the job that 0.5.0 had miscounted |
| [client-of-0-7-finds-misread-job](client-of-0-7-finds-misread-job.md) | A client of 0.7.0 still got a misread job |
| [doubted-count-of-result-refused](doubted-count-of-result-refused.md) | A sound count of a result's files was refused with other widths |
| [doubted-input-silent-on-old-grid](doubted-input-silent-on-old-grid.md) | A new client said nothing of doubted input on a grid of 0.8.0 |
| [doubted-sample-second-job](doubted-sample-second-job.md) | A doubted sample got a second job |
| [key-lost-in-upgrade](key-lost-in-upgrade.md) | After the client was upgraded, a pipeline's key did not find its job |
| [no-way-back-with-a-bucket](no-way-back-with-a-bucket.md) | With a bucket, an upgrade that was given up could not be undone |
| [old-backup-replaces-majority](old-backup-replaces-majority.md) | A disk that 0.3.0 had written could still replace the majority's ledger |
| [old-client-doubts-receipt](old-client-doubts-receipt.md) | A client of 0.8.0 took an honest receipt for a forgery |
| [old-client-ends-unchecked-backup](old-client-ends-unchecked-backup.md) | A client of 0.8.0 called a backup complete that lacked a result |
| [old-dataset-gives-old-wrong-root](old-dataset-gives-old-wrong-root.md) | A dataset that 0.5.0 kept still has the comments of its FASTA as bases |
| [old-key-finds-misread-job](old-key-finds-misread-job.md) | A key of 0.5.0 found a job that had read its files otherwise |
| [old-key-finds-wrong-import](old-key-finds-wrong-import.md) | A key of 0.5.0 still finds its miscounted import |
| [old-newest-backup-overwritten](old-newest-backup-overwritten.md) | The newest backup was still overwritten in silence if 0.3.0 had written it |
| [old-receipt-published](old-receipt-published.md) | Publishing a job of 0.3.0 gave away the secret in its URL |
| [old-release-ignores-quality-offset](old-release-ignores-quality-offset.md) | 0.5.0 ignored a stated encoding |
| [old-release-masks-all-of-bam](old-release-masks-all-of-bam.md) | 0.5.0 masked a whole BAM file in a job with `--quality-offset 64` |
| [old-release-unchecked](old-release-unchecked.md) | Folders of 0.3.0 passed every check |
| [old-worker-cannot-read-roster](old-worker-cannot-read-roster.md) | A worker of 0.3.0 could not find a grid whose coordinators had changed |
| [older-reader-unmentioned](older-reader-unmentioned.md) | Sources and pipelines' datasets that 0.5.0 had misread drew no warning |
| [second-reading-needs-quota](second-reading-needs-quota.md) | A repeat of an older import is refused if a second copy would not fit |
| [sheet-doubled-during-upgrade](sheet-doubled-during-upgrade.md) | A repeated sheet made second jobs while one coordinator was not yet upgraded |
| [sound-old-job-refused](sound-old-job-refused.md) | A sound job of an earlier release is refused if its input was cut otherwise |
| [superseded-updates-stay](superseded-updates-stay.md) | Under an installed 0.3.0, superseded updates stayed on a volunteer's disk |
| [two-repeats-share-second-reading](two-repeats-share-second-reading.md) | Of two overlapping repeats of an older import, one failed |
| [update-drops-relay-only](update-drops-relay-only.md) | An update from 0.3.0 dropped `--relay-only` |
| [upgrade-refuses-chained-key](upgrade-refuses-chained-key.md) | After the upgrade, the key of a job on `job:ID` did not find it |
| [upgrade-refuses-repeated-add](upgrade-refuses-repeated-add.md) | After the upgrade, `job add` refused the files that it had been given before |
| [upgraded-host-formatted](upgraded-host-formatted.md) | A host that came from 0.3.0 could be formatted a second time |
| [upgraded-host-has-no-spare](upgraded-host-has-no-spare.md) | A host that an earlier release restored has no spare of its `INCARNATION` |
| [upgraded-job-fails-for-filled-disk](upgraded-job-fails-for-filled-disk.md) | A job from 0.4.0 fails when other files fill the disk |
| [upgraded-job-shuts-the-door](upgraded-job-shuts-the-door.md) | A job from 0.4.0 that could never fit kept everybody out |
| [upgraded-upload-deadlocks-job](upgraded-upload-deadlocks-job.md) | An upload from 0.4.0 counts as empty |
| [upload-across-program-versions](upload-across-program-versions.md) | An upload could not be resumed by its key once its program had a new version |

### Floods and hostile users

| | |
|---|---|
| [acknowledgement-frequency](acknowledgement-frequency.md) | Could a hostile peer crash a worker through QUIC's request for fewer acknowledgements? |
| [advice-runs-users-text](advice-runs-users-text.md) | An advised command could run a sheet's text |
| [closing-connections-exhaust-memory](closing-connections-exhaust-memory.md) | A stranger could fill a worker's memory with connections that were closing |
| [cut-off-notary-serves-revoked-token](cut-off-notary-serves-revoked-token.md) | A notary that was cut off went on serving a revoked token |
| [dataset-list-freezes-coordinators](dataset-list-freezes-coordinators.md) | Listing datasets took every coordinator down |
| [file-name-fills-ledger](file-name-fills-ledger.md) | Each deleted job could keep 12 MB in the ledger |
| [list-flood-deposes-leader](list-flood-deposes-leader.md) | Many `job list` requests at once cost the grid its leader |
| [many-pieces-crash-workers](many-pieces-crash-workers.md) | One tiny job with 65,536 reducers put every worker into a loop of restarts |
| [metrics-need-no-token](metrics-need-no-token.md) | Strangers could read the metrics |
| [module-cache-pins-memory](module-cache-pins-memory.md) | Modules of 70 bytes pinned 2.2 GB on a worker |
| [one-address-stalls-published-results](one-address-stalls-published-results.md) | One address stalled every published result for everybody |
| [orphaned-imports](orphaned-imports.md) | Imports whose clients had gone read on, and exhausted a notary's memory |
| [parents-fill-ledger](parents-fill-ledger.md) | Records of parents counted against no bound |
| [proxy-opens-metrics](proxy-opens-metrics.md) | A proxy on a host opened its metrics to everybody |
| [request-bodies-unbounded](request-bodies-unbounded.md) | One token could fill a coordinator's memory with unfinished requests |
| [revoked-token-keeps-replies](revoked-token-keeps-replies.md) | A revoked token kept its unread lists, and locked its successor out |
| [search-reads-whole-result](search-reads-whole-result.md) | One public search made a notary read the whole result |
| [short-of-files-exits](short-of-files-exits.md) | A stranger's idle connections made coordinators exit |
| [slow-imports-keep-others-waiting](slow-imports-keep-others-waiting.md) | Two slow imports keep a third waiting |
| [slow-seals-restarted](slow-seals-restarted.md) | Seven tokens together can keep restarting another's slow seal |
| [stalled-downloads-exhaust-memory](stalled-downloads-exhaust-memory.md) | Downloads that were never read took a notary past its 2 GB |
| [status-erased](status-erased.md) | A submitter erased others' failed jobs and their keys |
| [statuses-keep-pipelines](statuses-keep-pipelines.md) | A submitter could make the ledger keep 100 kB for each failed or deleted job |
| [stranger-fills-worker](stranger-fills-worker.md) | A stranger could fill a worker's connections |
| [sweep-exhausts-coordinators](sweep-exhausts-coordinators.md) | A few large sweeps exhausted each leader's memory |
| [three-tokens](three-tokens.md) | Three tokens stopped every other sealed pipeline |
| [tokens-keep-others-out](tokens-keep-others-out.md) | A few tokens together kept others from importing, downloading or submitting |
| [transfers-drip-for-ever](transfers-drip-for-ever.md) | A transfer that only dripped kept a coordinator's memory for ever |
| [twenty-addresses-delay-clients](twenty-addresses-delay-clients.md) | Twenty addresses could delay every client's new connections |
| [unread-lists-exhaust-memory](unread-lists-exhaust-memory.md) | Lists that were never read could fill a coordinator's memory |
| [wide-jobs-exhaust-coordinators](wide-jobs-exhaust-coordinators.md) | A few tiny jobs with millions of tasks made every coordinator run out of memory |
| [wide-mapper-hashers-escape-budget](wide-mapper-hashers-escape-budget.md) | A wide mapper's hashers were under no budget |
| [wide-shuffle-restarts-workers](wide-shuffle-restarts-workers.md) | A wide shuffle of tiny pieces sent workers into a loop of restarts |

### Reading input files

| | |
|---|---|
| [advised-commands-hide-damage](advised-commands-hide-damage.md) | Commands that we advised made results of damaged files |
| [advised-pipe-hides-failure](advised-pipe-hides-failure.md) | The pipes that our refusals advised hid their program's failure |
| [bam-loses-mates](bam-loses-mates.md) | A pipeline that read pairs from BAM could not tell a read from its mate |
| [bam-masked-as-phred-64](bam-masked-as-phred-64.md) | BAM was masked as Phred+64 |
| [bam-refused-by-quota](bam-refused-by-quota.md) | A BAM file with large tags was refused for a quota that it fitted |
| [bam-repeated-names](bam-repeated-names.md) | A read with several primary alignments in a BAM file was counted for each |
| [blanks-at-line-ends-lose-kmers](blanks-at-line-ends-lose-kmers.md) | Blanks at the ends of lines lost k-mers |
| [broken-fasta-pipe](broken-fasta-pipe.md) | A FASTA pipe that broke off in mid-line gave a short result |
| [comment-swallows-header](comment-swallows-header.md) | A FASTA comment swallowed the next record's header |
| [cut-file-beside-its-mate](cut-file-beside-its-mate.md) | A cut file was counted, though its mate or its checksum showed the cut |
| [cut-mate-of-kept-file-passes](cut-mate-of-kept-file-passes.md) | A cut mate is counted beside one that a study has kept (open) |
| [empty-mate-passes](empty-mate-passes.md) | An empty mate, or a cut one beside index reads, was counted |
| [fasta-comments-read-as-bases](fasta-comments-read-as-bases.md) | The letters of a FASTA comment were counted as bases |
| [fasta-with-zeros](fasta-with-zeros.md) | A FASTA file of which a third was zeros was counted as whole |
| [fastq-after-fasta](fastq-after-fasta.md) | FASTQ that followed FASTA in one stream had its qualities counted as bases |
| [file-replaced](file-replaced.md) | A file that was replaced during its upload gave a mixture of both versions |
| [huge-input-parts-refused](huge-input-parts-refused.md) | 20 TB of gzip was cut into parts that no notary takes |
| [joined-phred-64-passes-unmasked](joined-phred-64-passes-unmasked.md) | Trimmed Phred+64 reads passed behind Phred+33 ones |
| [killed-samtools-passes-for-whole](killed-samtools-passes-for-whole.md) | Bgzip FASTQ that a killed `samtools` had left could pass for whole |
| [lines-pass-unread-encodings](lines-pass-unread-encodings.md) | `split = "lines"` took UTF-16, and data that was gzipped twice, for text |
| [linked-txt-reads-left-out](linked-txt-reads-left-out.md) | A link to reads was left out of an archive as a note |
| [list-beside-result-drops-files](list-beside-result-drops-files.md) | Beside `job:ID`, a list within a list or a sheet dropped files |
| [long-window-called-corrupt](long-window-called-corrupt.md) | A file from `zstd --long=30` was called corrupt |
| [paired-pipes-deadlock](paired-pipes-deadlock.md) | Reads and their much longer mates, from one program through two pipes, hung for ever |
| [phred-64-passes-unmasked](phred-64-passes-unmasked.md) | Some Phred+64 files passed `--min-quality` unmasked |
| [phred-64-reads-among-others-go-unmasked](phred-64-reads-among-others-go-unmasked.md) | A few Phred+64 reads in a Phred+33 file went unmasked |
| [pipe-cut-between-records](pipe-cut-between-records.md) | A pipe whose writer dies between two records is counted as whole |
| [pipeline-dry-pipe](pipeline-dry-pipe.md) | A pipeline took a pipe whose download had failed for an empty file |
| [report-counted-as-reads](report-counted-as-reads.md) | A report in an archive was counted as reads |
| [sound-archives-called-damaged](sound-archives-called-damaged.md) | Four kinds of sound archive were refused |
| [stdin-file-changes](stdin-file-changes.md) | A file on the standard input that was overwritten was counted as a mixture |
| [tagged-fastq-refused-by-quota](tagged-fastq-refused-by-quota.md) | A FASTQ file that is mostly tags was refused for a quota that it fitted |
| [too-many-threads-abort](too-many-threads-abort.md) | `--threads 65535` used up a machine's threads, and aborted |
| [truncated-bam](truncated-bam.md) | A BAM or bgzip file whose writer was killed was counted as whole |
| [unfinished-tar-loses-members](unfinished-tar-loses-members.md) | A tar that ended in zeros lost its last members in silence |
| [whole-compressed-files-refused](whole-compressed-files-refused.md) | Whole compressed files were called corrupt or cut short |
| [zip-name-hides-reads](zip-name-hides-reads.md) | One flipped bit in a zip's directory left a member's reads out |
| [zlib-called-not-fasta](zlib-called-not-fasta.md) | Zlib and unusual LZMA were refused with a false cause |

### Repeated files and repeated submissions

| | |
|---|---|
| [amplicon-copy-counts-twice](amplicon-copy-counts-twice.md) | An amplicon counted twice beside its copy without primers |
| [amplicon-mates-taken-for-copies](amplicon-mates-taken-for-copies.md) | An amplicon's honest mates were refused as copies |
| [bam-counts-twice-by-order](bam-counts-twice-by-order.md) | A BAM counted twice unless its two FASTQ files stood side by side, outside an archive |
| [checksums-overrule-other-parts](checksums-overrule-other-parts.md) | Equal checksums overruled other parts, and a key found its misread job |
| [comments-make-second-job](comments-make-second-job.md) | A repeat of FASTA with comments is refused, or makes a second job |
| [compressed-copy-counted-twice](compressed-copy-counted-twice.md) | A file and its compressed copy were both counted |
| [copy-beside-old-dataset-counts-twice](copy-beside-old-dataset-counts-twice.md) | A renamed copy counted twice beside a dataset or a result of 0.8.0 |
| [copy-hidden-by-its-name](copy-hidden-by-its-name.md) | A compressed copy was counted twice unless it was named as usual |
| [counted-twice](counted-twice.md) | A file that two sources or two patterns named was counted twice in silence |
| [declared-size-hides-job](declared-size-hides-job.md) | Without checksums, a job that declared a size is found only with that size |
| [empty-pipes-taken-for-repeats](empty-pipes-taken-for-repeats.md) | Two pipes that brought empty gzips were refused as one file |
| [failed-pipeline-loses-key](failed-pipeline-loses-key.md) | The key of a failed pipeline no longer found its job |
| [identical-files-both-count](identical-files-both-count.md) | Two files with the same bytes both counted |
| [joined-gzips-counted-twice](joined-gzips-counted-twice.md) | Two joined gzips of one file were counted twice |
| [joined-run-counts-twice](joined-run-counts-twice.md) | A file that joined thousands of others counted twice beside them |
| [other-url-same-key](other-url-same-key.md) | Another URL under a used key was given the first one's job |
| [reads-twice-in-one-file-count-twice](reads-twice-in-one-file-count-twice.md) | Reads that are in one file twice count twice (open) |
| [related-samples-taken-for-copies](related-samples-taken-for-copies.md) | Two isolates' consensus in FASTQ was refused as a copy |
| [renamed-copy-counts-twice](renamed-copy-counts-twice.md) | A run counted twice beside its download from SRA, and within one file |
| [renamed-part-counts-twice](renamed-part-counts-twice.md) | Open: a renamed part of a file, without its qualities, counts twice |
| [repacked-copy-counts-twice](repacked-copy-counts-twice.md) | A repacked copy counted twice beside a URL, a pipe or a dataset |
| [repeat-known-only-by-fingerprint](repeat-known-only-by-fingerprint.md) | A repeat on URLs, without checksums, or with a kept input, could miss its job |
| [repeated-dataset-false-advice](repeated-dataset-false-advice.md) | A dataset that was given twice was told to use `--allow-repeats`, and then refused |
| [repeats-unseen-without-checksums](repeats-unseen-without-checksums.md) | One file counted twice, as a pipe without checksums, or under two URLs |
| [resubmit-acknowledges-cancelled](resubmit-acknowledges-cancelled.md) | A repeated submission said that the grid had the input of a cancelled job |
| [shared-reads-count-twice](shared-reads-count-twice.md) | A trimmed, filtered or renamed copy counted twice |
| [sum-counts-trimmed-copy](sum-counts-trimmed-copy.md) | Open: a sum of fetched results counts a partial copy twice |
| [two-gzips-counted-twice](two-gzips-counted-twice.md) | Two gzips of one file were counted twice |
| [two-spellings-in-two-samples](two-spellings-in-two-samples.md) | One object passed in two samples under two URLs |
| [two-urls-pass-without-checksums](two-urls-pass-without-checksums.md) | Without checksums, one object under two URLs was counted twice |
| [unfingerprinted-copy-counts-twice](unfingerprinted-copy-counts-twice.md) | Two kinds of copy counted twice in spite of fingerprints |
| [unrelated-queries-hide-repeat](unrelated-queries-hide-repeat.md) | Without checksums, two unrelated queries hid one object |
| [urls-differ-in-query](urls-differ-in-query.md) | Two files whose URLs differed only in their queries were refused as one |

### Uploads and imports

| | |
|---|---|
| [accented-metadata-hangs-import](accented-metadata-hangs-import.md) | An accented letter in an object's metadata kept its import waiting for ever |
| [add-after-close](add-after-close.md) | `job add` after the close advised making a second job |
| [archive-blip-discards-upload](archive-blip-discards-upload.md) | An archive's maintenance page made the client throw away all that was imported |
| [archive-file-rewritten](archive-file-rewritten.md) | A file that was overwritten while an archive sent it was imported as a mixture |
| [archive-limits-connections](archive-limits-connections.md) | An import from an archive that limits connections never ended |
| [archive-without-ranges](archive-without-ranges.md) | A large gzip file could not be imported from a server that knows no ranges |
| [bucket-object-changes](bucket-object-changes.md) | An object that was replaced during its import gave a mixed result |
| [changed-while-signature-expires](changed-while-signature-expires.md) | A file that changed while its URL's signature expired drew only a warning |
| [client-blip-restarts-import](client-blip-restarts-import.md) | A pause of a few seconds on the client's line began every transfer again |
| [close-never-ends](close-never-ends.md) | `job close` could never succeed on a store of ordinary speed |
| [close-waits-for-notary](close-waits-for-notary.md) | `job close` waited ten minutes when one notary was down |
| [early-outage-ends-import](early-outage-ends-import.md) | An archive's outage ended an import that had saved no part yet |
| [empty-reply-drops-file](empty-reply-drops-file.md) | A file that an archive sent empty was left out of the job |
| [empty-source-takes-other-file](empty-source-takes-other-file.md) | A finished source with no k-mer took another file |
| [error-page-becomes-input](error-page-becomes-input.md) | A server's error page became a pipeline's input |
| [error-page-taken-for-file](error-page-taken-for-file.md) | An error page was taken for a bucket's object, or discarded an upload |
| [folder-marker-is-a-file](folder-marker-is-a-file.md) | The empty object that stands for a folder was imported as a file |
| [full-store-downloads-again](full-store-downloads-again.md) | An import that waited for a full store downloaded its input again and again |
| [glob-picks-wrong-objects](glob-picks-wrong-objects.md) | A pattern for a bucket counted the wrong objects |
| [grown-folder-cannot-resume](grown-folder-cannot-resume.md) | An import ended when its folder gained an object |
| [import-bucket-stops-notaries](import-bucket-stops-notaries.md) | No notary started while a bucket for imports was down |
| [import-forbidden-object](import-forbidden-object.md) | One object that could not be read made an import wait for ever |
| [import-memory](import-memory.md) | An import of `zstd --long` files took a notary well beyond 3 GB |
| [import-never-ends](import-never-ends.md) | An import from a slightly flaky archive never ended |
| [import-of-long-records-memory](import-of-long-records-memory.md) | One import task took 1.1 GB in plain use, and 3 GB on request |
| [import-records-escape-quota](import-records-escape-quota.md) | Import records filled the notaries' disks, past any quota |
| [import-resumed-after-growth](import-resumed-after-growth.md) | After a notary was added, the same import gave other parts |
| [import-takes-flipped-bit](import-takes-flipped-bit.md) | An import took a flipped bit, though the server stated the true checksum |
| [import-waits-for-dead-server](import-waits-for-dead-server.md) | An import waited for ever for a server that stayed down |
| [late-refusal-discards-import](late-refusal-discards-import.md) | An import of too many files was read to its end, refused, and discarded |
| [listed-size-zero-drops-object](listed-size-zero-drops-object.md) | An object that was listed with the size 0 was never asked for |
| [listing-cut-short](listing-cut-short.md) | A folder's import had only its first 1,000 objects |
| [long-url-list-refused](long-url-list-refused.md) | A list of 22,000 URLs or more could not be imported |
| [longer-stream-cut-to-size](longer-stream-cut-to-size.md) | A reply that was longer than its listed size was cut off, and counted |
| [missing-file-waits-for-ever](missing-file-waits-for-ever.md) | A 404 with `Retry-After` was waited out for ever, and so was a busy archive |
| [mistyped-url-shows-password](mistyped-url-shows-password.md) | A message showed the password of a mistyped URL |
| [old-acknowledgement](old-acknowledgement.md) | A job was acknowledged although its input was lost during the upload |
| [open-uploads-count-as-wide](open-uploads-count-as-wide.md) | An idle grid refused a submitter's 531st `job open` |
| [overtaken-add-finds-no-job](overtaken-add-finds-no-job.md) | A `job add` that a close overtook said that there was no such job |
| [pairs-wait-for-own-connection](pairs-wait-for-own-connection.md) | An import of pairs waits for a connection that it holds itself |
| [plain-archive-skips-proxy](plain-archive-skips-proxy.md) | An `http://` archive was never reached through the proxy |
| [presigned-url-refused](presigned-url-refused.md) | No presigned S3 URL could be imported |
| [redirect-blames-allowed-site](redirect-blames-allowed-site.md) | A redirect within an allowed site was blamed on the site |
| [retry-reads-rest-of-pipe](retry-reads-rest-of-pipe.md) | `job submit` began again in the middle of a pipe |
| [rolling-restarts-end-import](rolling-restarts-end-import.md) | Rolling restarts ended an import, though most notaries were always up |
| [secret-in-referer](secret-in-referer.md) | A redirect took a URL's secret to another server |
| [signature-expires-with-400](signature-expires-with-400.md) | A signature that expired with 400 made the import wait for ever |
| [signature-names](signature-names.md) | A parameter that is named like a signature's is taken for one |
| [signed-import-never-ends](signed-import-never-ends.md) | An import that took longer than a signature lasts could not be finished by resuming it |
| [signed-url-expires](signed-url-expires.md) | An import failed when its URL's signature expired, and could not be resumed with a new one |
| [signed-url-of-damaged-object-hangs](signed-url-of-damaged-object-hangs.md) | A presigned URL of a damaged object kept its import waiting for ever |
| [slow-confirmation-never-ends](slow-confirmation-never-ends.md) | No job was acknowledged if confirming its input took over 7 s |
| [slow-line-times-out](slow-line-times-out.md) | On a slow line, a job with many input files could be neither submitted nor fetched |
| [small-import-skips-servers-checksum](small-import-skips-servers-checksum.md) | A small import is not held to its server's checksum (open) |
| [too-many-files-refused-late](too-many-files-refused-late.md) | Too many files over several sources were refused only when a source finished |
| [twice-cut-reply-passes](twice-cut-reply-passes.md) | A reply that was cut twice at one place passed as whole |
| [two-imports-at-once](two-imports-at-once.md) | The second of two imports at once failed |
| [unescaped-password-is-echoed](unescaped-password-is-echoed.md) | A URL's password with `/` or `#` was shown in an error |
| [unversioned-file-stays-stale](unversioned-file-stays-stale.md) | A resumed import kept the old reads of a replaced file that has no version |
| [url-password-refused](url-password-refused.md) | A URL with a user and password was refused, with false advice |
| [url-secret-in-refusal](url-secret-in-refusal.md) | A URL's password and token were printed, and stored in the ledger |

### Sample sheets, studies and datasets

| | |
|---|---|
| [archived-url-fails-sheet](archived-url-fails-sheet.md) | A counted URL that was gone failed every later sheet |
| [cancelled-lane-is-counted](cancelled-lane-is-counted.md) | A lane whose job was cancelled was counted by the sample's next sheet |
| [changed-url-refused-for-good](changed-url-refused-for-good.md) | A URL whose contents changed, and whose size did not, was refused until a job was deleted |
| [column-of-reads-not-counted](column-of-reads-not-counted.md) | A sheet named reads that were not counted |
| [corrected-quality-offset-ignored](corrected-quality-offset-ignored.md) | A sheet with a corrected `--quality-offset` changed nothing |
| [counted-file-checksum-not-compared](counted-file-checksum-not-compared.md) | A checksum that was added for a counted file was not compared |
| [dataset-and-files-other-root](dataset-and-files-other-root.md) | A pipeline on a dataset and more files did not give the root of its files |
| [dataset-changes-pipeline-answer](dataset-changes-pipeline-answer.md) | A pipeline answered differently for a dataset than for its files |
| [dataset-ignores-quality-offset](dataset-ignores-quality-offset.md) | A dataset that was masked in one encoding was counted in the other |
| [dataset-job-key-refused](dataset-job-key-refused.md) | The key of a job on a dataset was refused once the dataset's own job had ended |
| [dataset-of-samples-unreadable](dataset-of-samples-unreadable.md) | A dataset with samples could never be read |
| [dataset-read-out-of-order](dataset-read-out-of-order.md) | A pipeline read `dataset:ID` first, wherever it was given |
| [dataset-refuses-own-sheet](dataset-refuses-own-sheet.md) | A dataset refused the sheet that it was kept with |
| [dataset-unreadable-once-parent-forgotten](dataset-unreadable-once-parent-forgotten.md) | A dataset could not be read once its parent's status was forgotten |
| [deleted-dataset-said-kept](deleted-dataset-said-kept.md) | A deleted dataset was still said to be kept |
| [deleted-study-comes-back](deleted-study-comes-back.md) | A study that was deleted during a sheet came back with only its new samples |
| [earlier-version-shows-deleted-result](earlier-version-shows-deleted-result.md) | An earlier version of a study showed a deleted result as counted |
| [empty-study-passes-wait](empty-study-passes-wait.md) | `study wait` succeeded for a study whose first sheet had not ended |
| [fields-taken-for-paths](fields-taken-for-paths.md) | Fields with a slash vanished, and real paths were published |
| [first-rules-for-sheets](first-rules-for-sheets.md) | The first rules for a sheet's cells had gaps, and refused honest sheets |
| [forgotten-keep-input-blames-a-key](forgotten-keep-input-blames-a-key.md) | A sheet that was repeated with `--keep-input` blamed a key that nobody had given |
| [further-lane-spoils-name](further-lane-spoils-name.md) | A further lane left two jobs of one name |
| [killed-sheet-leaves-datasets](killed-sheet-leaves-datasets.md) | `study delete --with-inputs` missed what a killed sheet had made |
| [lacking-sample-signed-with-one-lane](lacking-sample-signed-with-one-lane.md) | A sample whose first lane was refused was later signed with its second alone |
| [lane-changes-after-check](lane-changes-after-check.md) | A lane that was overwritten during a sheet took the counted one's place |
| [lane-known-by-name](lane-known-by-name.md) | A study took one file for another by its name or size |
| [lane-repeats-itself](lane-repeats-itself.md) | A lane that was sent again was refused as a repeat of itself |
| [large-dataset-refused-in-outage](large-dataset-refused-in-outage.md) | A job on a large dataset was refused while one notary of three was down |
| [list-in-sheet-counts-other-file](list-in-sheet-counts-other-file.md) | A list in a sheet for k-mers named files in the working folder |
| [list-key-takes-query-or-pipe](list-key-takes-query-or-pipe.md) | Another study's list took the key of a sample with a query or a pipe |
| [lost-dataset-blames-result](lost-dataset-blames-result.md) | A lost dataset was reported as a lost result |
| [lost-dataset-said-kept](lost-dataset-said-kept.md) | A lost dataset was said to be kept |
| [lost-reads-pass-for-kept](lost-reads-pass-for-kept.md) | A sample's lost reads passed for kept |
| [lost-sample-still-counted](lost-sample-still-counted.md) | A sample whose result was lost was still called counted |
| [mixed-quality-study-cannot-be-pooled](mixed-quality-study-cannot-be-pooled.md) | Open: a study with samples in both encodings of qualities cannot be pooled |
| [name-picks-one-of-several](name-picks-one-of-several.md) | A name picks one of several jobs or studies |
| [next-sheets-lane-becomes-a-sample](next-sheets-lane-becomes-a-sample.md) | A later sheet's lane became a second sample that looked the same |
| [offset-advice-doubles-sheet](offset-advice-doubles-sheet.md) | Giving `--quality-offset`, as advised, counted a sheet's earlier samples again |
| [old-list-sheet-second-job](old-list-sheet-second-job.md) | A sample with a list got a second job when its sheet was repeated from another folder |
| [one-file-becomes-two-samples](one-file-becomes-two-samples.md) | One file was signed as two samples of a study |
| [one-file-stops-a-sheet](one-file-stops-a-sheet.md) | One truncated file stopped a sheet |
| [ordinary-sheets-refused](ordinary-sheets-refused.md) | Sheets of ENA and nf-core were refused |
| [other-studys-list-takes-sample](other-studys-list-takes-sample.md) | Another study's list took a sample's key |
| [patients-pooled](patients-pooled.md) | Rows of two patients or replicates became one sample |
| [pattern-names-the-sample](pattern-names-the-sample.md) | A sample was named after a bucket's pattern, and not after its object |
| [pool-leaves-out-kept-reads](pool-leaves-out-kept-reads.md) | A pooled count left out a sample whose result was gone |
| [quote-swallows-rows](quote-swallows-rows.md) | A stray quotation mark dropped samples, or gave one the reads of another |
| [refused-row-changes-columns](refused-row-changes-columns.md) | A row that was refused or not reached still changed its sample's columns |
| [resorted-sheet-counts-again](resorted-sheet-counts-again.md) | Sorting a sheet counted a sample again |
| [restarted-coordinator-seems-old](restarted-coordinator-seems-old.md) | A sheet was left out of its study after a coordinator's restart |
| [sample-name-makes-study-unfetchable](sample-name-makes-study-unfetchable.md) | A sample's name could make its study impossible to fetch |
| [samples-demands-files](samples-demands-files.md) | `job submit --samples` demanded the files that it replaces |
| [samples-sorted-sheet-second-job](samples-sorted-sheet-second-job.md) | Sorting a sheet made a second job for a sample |
| [saved-lists-and-sheets-refused](saved-lists-and-sheets-refused.md) | Lists, sheets and mates in their ordinary forms were refused |
| [sheet-drops-a-column](sheet-drops-a-column.md) | A sheet with two columns for files lost the second's reads |
| [sheet-drops-stated-offset](sheet-drops-stated-offset.md) | A sheet's stated encoding was dropped, and then asked for |
| [sheet-fits-other-contents](sheet-fits-other-contents.md) | A dataset was read with another study's sheet |
| [sheet-ignores-mates](sheet-ignores-mates.md) | A sheet whose column of mates was misspelt lost half of its reads |
| [sheet-is-refused-late](sheet-is-refused-late.md) | Without a majority, a sheet with no `--name` was refused only after 14 s |
| [sheet-list-depends-on-spelling](sheet-list-depends-on-spelling.md) | A list in a sheet's cell worked only if the sheet was named without its folder |
| [sheet-order-hides-repeat](sheet-order-hides-repeat.md) | A copy of an earlier sample's reads passed if its row stood above that sample's |
| [sheet-pipe-repeats-file](sheet-pipe-repeats-file.md) | A sample that was a pipe could bring another sample's file |
| [sheet-pipe-repeats-url](sheet-pipe-repeats-url.md) | A sample that is a pipe may bring another sample's URL |
| [sheet-recounts-after-dataset-delete](sheet-recounts-after-dataset-delete.md) | A sheet counted a sample again once its dataset was deleted |
| [sheet-sample-stuck-behind-upload](sheet-sample-stuck-behind-upload.md) | A sample with no job was said to have been submitted |
| [sheet-url-in-two-samples](sheet-url-in-two-samples.md) | A URL that a sheet gave to two samples was counted in both |
| [sheets-checksum-passed-over](sheets-checksum-passed-over.md) | A sheet's checksum was not compared |
| [slow-sheet-undoes-later-commands](slow-sheet-undoes-later-commands.md) | A sheet that was still uploading undid later commands |
| [study-fetch-gives-up](study-fetch-gives-up.md) | `study fetch` gave up in an outage after it had begun |
| [study-in-a-list-is-refused](study-in-a-list-is-refused.md) | `study:STUDY` in a list was taken for a missing file |
| [study-parameter-forges-rows](study-parameter-forges-rows.md) | A line end in a parameter's name forged rows of `study list` |
| [study-status-shows-folders](study-status-shows-folders.md) | A study's status showed a missing file's local path to every token |
| [tools-sheets-refused](tools-sheets-refused.md) | The sheets of nf-core and ENA were refused, with wrong advice |
| [two-sheets-share-a-key](two-sheets-share-a-key.md) | Two sheets at once shared a key, and one was refused |
| [two-study-fetches-one-folder](two-study-fetches-one-folder.md) | Two fetches of studies into one folder both succeeded |
| [unread-columns-reach-volunteers](unread-columns-reach-volunteers.md) | Volunteers got every column of a sheet |
| [unversioned-sheet-cannot-go-on](unversioned-sheet-cannot-go-on.md) | A sheet of URLs with no version could be neither resumed nor extended |
| [wrapped-header](wrapped-header.md) | A heading of two lines failed a study after its upload |

### Pipelines and ported programs

| | |
|---|---|
| [address-limit](address-limit.md) | Under `ulimit -v`, no pipeline ran |
| [ansi-c-does-not-compile](ansi-c-does-not-compile.md) | No program compiled with `-ansi` |
| [append-flag-lost](append-flag-lost.md) | A command gets other answers than natively about an output that it appends to |
| [arenas-fill-address-limit](arenas-fill-address-limit.md) | Under `ulimit -v`, a pipeline failed now and then on a machine with many cores |
| [compile-bomb](compile-bomb.md) | A module of 6 kB took 2.8 GB to compile |
| [compiling-cannot-be-stopped](compiling-cannot-be-stopped.md) | A compilation went on after its job was cancelled, and its memory had no limit |
| [compiling-is-free](compiling-is-free.md) | Compiling on a notary was charged to nobody |
| [cpp-sprintf](cpp-sprintf.md) | A C++ command lost text when `sprintf` appended to its own buffer |
| [damaged-scratch-blames-program](damaged-scratch-blames-program.md) | A damaged scratch file counted as the program's fault |
| [deleted-upload-still-compiles](deleted-upload-still-compiles.md) | A deleted upload's seal was compiled to its end |
| [getopt-unlike-glibc](getopt-unlike-glibc.md) | The SDK's `getopt` scrambled a ported tool's arguments |
| [greedy-kernel-fails-slowly](greedy-kernel-fails-slowly.md) | A module over the limit of memory was compiled again for every attempt |
| [greedy-seal-upload-never-ends](greedy-seal-upload-never-ends.md) | An upload never ended if its seal took too much memory to compile |
| [header-written-twice](header-written-twice.md) | A command that appends to an output wrote its header twice |
| [kernel-named-log](kernel-named-log.md) | A Rust kernel named `log` built an invalid module |
| [late-options-ignored](late-options-ignored.md) | A ported command ignored the options that followed a file's name |
| [out-in-a-path-mixes-samples](out-in-a-path-mixes-samples.md) | Any path with "/out" in it let a command give all records to the first sample |
| [output-exists-and-reads-empty](output-exists-and-reads-empty.md) | A command that looked for its output found it there, and empty |
| [outputs-still-differ](outputs-still-differ.md) | A command that treated an output as a file still wrote other bytes than natively |
| [packed-input-refused-late](packed-input-refused-late.md) | A pipeline's compressed input was uploaded before it proved too large |
| [ported-mmap-has-no-zero-tail](ported-mmap-has-no-zero-tail.md) | A ported program saw old heap bytes after a mapped file's end |
| [ported-mmap-is-unaligned](ported-mmap-is-unaligned.md) | A ported program's `mmap` did not begin at a page |
| [ported-mutex-ignored](ported-mutex-ignored.md) | A ported thread passed a mutex that its creator held |
| [ported-programs-draw-and-sort-otherwise](ported-programs-draw-and-sort-otherwise.md) | A ported program had other random numbers, and another order of ties |
| [ported-random-after-initstate](ported-random-after-initstate.md) | A port that called `initstate` drew other numbers than with glibc |
| [printing-kernel-mixes-samples](printing-kernel-mixes-samples.md) | A kernel that printed could give all records to the first sample |
| [pthread-exit](pthread-exit.md) | A thread went on after `pthread_exit` in an inner function |
| [pthread-exit-beside-computed-goto](pthread-exit-beside-computed-goto.md) | A function with a computed `goto` did not compile if it called `pthread_exit` |
| [pthread-exit-same-name](pthread-exit-same-name.md) | A method with the name of a thread's function got past the check on `pthread_exit` |
| [pthread-exit-too-complex](pthread-exit-too-complex.md) | A large function that called `pthread_exit` was refused as too complex |
| [pthread-exit-typed-start](pthread-exit-typed-start.md) | A C++ thread whose function was cast could not call `pthread_exit` |
| [quoted-out-refused](quoted-out-refused.md) | A command that named `/out/` inside a script was refused |
| [reactor-kernel-loses-output](reactor-kernel-loses-output.md) | A kernel linked as a WASI reactor lost its output after the first line |
| [rewritten-output](rewritten-output.md) | A command that emptied or rewound an output appended to it instead |
| [rust-seal-unread-bytes](rust-seal-unread-bytes.md) | A Rust seal accepted up to 64 KiB that it never read |
| [sealed-module-refused](sealed-module-refused.md) | A sealed module of 2 MiB was refused as heavy, though anybody may send 7 |
| [second-file-mixes-samples](second-file-mixes-samples.md) | A command with a second file could still give all records to the first sample |
| [side-folder-not-decompressed](side-folder-not-decompressed.md) | In a folder that was a side input, compressed files after a plain one stayed compressed |
| [side-input-interrupted](side-input-interrupted.md) | A side input that was slow to come failed with "operation interrupted" |
| [side-input-upload](side-input-upload.md) | A side input's upload neither outlasted an outage nor resumed |
| [stdout-passes-for-a-file](stdout-passes-for-a-file.md) | A command's standard output said that it was a file, and behaved as a pipe |
| [task-outgrows-notaries](task-outgrows-notaries.md) | A task that the notaries had no memory for was retried, and nobody was told why |
| [unfilled-placeholder](unfilled-placeholder.md) | A sweep was finalized without its parameters |
| [work-after-pthread-exit](work-after-pthread-exit.md) | A ported thread can still work on after `pthread_exit` |
| [wrong-sample-after-fan-in](wrong-sample-after-fan-in.md) | A later stage by sample was given other samples' records |

### Results and receipts

| | |
|---|---|
| [chained-risk](chained-risk.md) | A job that read a weakly proven result reported no risk |
| [claimed-checksums](claimed-checksums.md) | A receipt's readers showed a submitter's claims about files as if the grid had checked them |
| [damaged-shard-wrong-counts](damaged-shard-wrong-counts.md) | `result query` and `export` gave wrong counts from a damaged shard |
| [dead-row-names-reader-empties-matrix](dead-row-names-reader-empties-matrix.md) | An export exited with 0 and no matrix if the reader of its row names died |
| [failed-move-blocks-folder](failed-move-blocks-folder.md) | A fetch that failed while it moved its files could not be repeated |
| [fetch-discards-all-at-short-outage](fetch-discards-all-at-short-outage.md) | A fetch gave up in an outage of 20 s, and kept nothing |
| [fetch-gives-up-at-cold-start](fetch-gives-up-at-cold-start.md) | A fetch gave up while a grid waited for its last host |
| [fetch-not-synced](fetch-not-synced.md) | A power cut after a successful fetch left empty files |
| [fetch-waits-on-dropped-connections](fetch-waits-on-dropped-connections.md) | A fetch took 30 s after the notaries' connections had been dropped in silence |
| [file-name-forges-lines](file-name-forges-lines.md) | A file name with line breaks forged lines in `result verify` and `job list` |
| [gene-names-break-table](gene-names-break-table.md) | A quotation mark in a name broke a table |
| [intersection-goes-into-sum](intersection-goes-into-sum.md) | An intersection that lacked rare k-mers could go into a sum |
| [killed-fetch-blocks-folder](killed-fetch-blocks-folder.md) | A fetch that was killed while it moved its files could not be repeated |
| [later-parent-unknown-in-receipt](later-parent-unknown-in-receipt.md) | A receipt lost a parent that ran during its child's upload |
| [look-up-refuses-redirects](look-up-refuses-redirects.md) | A look-up failed at a page that redirects |
| [many-fetches-fail](many-fetches-fail.md) | Fetches failed when many shared a slow line |
| [matrix-mixes-thresholds](matrix-mixes-thresholds.md) | A matrix mixed thresholds in silence |
| [mean-abundance-differs-from-bcalm](mean-abundance-differs-from-bcalm.md) | Some mean abundances differed from BCALM's in the last digit |
| [merge-counts-shared-file-twice](merge-counts-shared-file-twice.md) | `result merge` counted a file twice that two results had read |
| [merge-hides-risk](merge-hides-risk.md) | A merged result did not show its parents' risk |
| [merge-misses-shared-file](merge-misses-shared-file.md) | A sum counted a shared file twice, if one copy was compressed or 0.5.0 had recorded none |
| [merge-of-references-counts-twice](merge-of-references-counts-twice.md) | A sum of local results counted a shared file twice |
| [merge-refuses-equal-results](merge-refuses-equal-results.md) | `result merge --allow-repeats` refused equal results |
| [n-ends-query](n-ends-query.md) | One `N` ended a whole query |
| [no-receipt-no-check](no-receipt-no-check.md) | A result without its receipt was read in silence, although a key was pinned |
| [older-merge-forgets-trimming](older-merge-forgets-trimming.md) | Release 0.8.0 added a trimmed result to an untrimmed one |
| [passes-for-kmers](passes-for-kmers.md) | `result query` answered from a pipeline's made-up k-mer result |
| [paused-notary-drops-streamed-bytes](paused-notary-drops-streamed-bytes.md) | A paused notary made the client drop bytes of a result |
| [protein-reads-as-absent](protein-reads-as-absent.md) | A protein, or a primer shorter than k, was reported as absent |
| [query-drops-input-warnings](query-drops-input-warnings.md) | `query --fasta` called a gene absent if its lines had spaces |
| [query-fails-on-full-store](query-fails-on-full-store.md) | On a full store, a result could not be queried |
| [query-waits-on-hung-index](query-waits-on-hung-index.md) | A query waited for ever on a notary whose reads hung |
| [readers-only-warn](readers-only-warn.md) | `query`, `export` and `merge` only warned of counts that were partial or unchecked |
| [receipt-names-are-submitters-word](receipt-names-are-submitters-word.md) | A receipt's file names and sums are the submitter's word |
| [reference-limits](reference-limits.md) | `assay reference` passes its limits on memory and scratch space |
| [reference-overwrites](reference-overwrites.md) | `assay reference` overwrote a fetched result |
| [result-name-too-long](result-name-too-long.md) | A result was finalized with a file name that no disk can hold |
| [risk-underflows-to-none](risk-underflows-to-none.md) | A tiny risk was stated as none |
| [search-gives-zero-for-a-primer](search-gives-zero-for-a-primer.md) | The API's search gave 0 for a sequence that cannot be looked up |
| [short-copy-blocks-fetch](short-copy-blocks-fetch.md) | One truncated copy made `job fetch` fail, though two good ones existed |
| [subtract-takes-other-trimming](subtract-takes-other-trimming.md) | `merge` subtracted and intersected results that were trimmed differently |
| [two-fetches-one-folder](two-fetches-one-folder.md) | Two fetches into one folder both succeeded, and one replaced the other's result |
| [unitigs-need-far-more-scratch](unitigs-need-far-more-scratch.md) | At a small k, unitigs needed many times the stated scratch room |
| [url-secret](url-secret.md) | The secret in an imported URL was signed into the receipt, and shown to strangers |
| [verify-accepts-any-signer](verify-accepts-any-signer.md) | `verify` and `query` accepted anybody's signature |

### Python and the examples

| | |
|---|---|
| [distances-number-of-tasks](distances-number-of-tasks.md) | The distances template refused the number of tasks that it offers |
| [examples-take-joined-files](examples-take-joined-files.md) | Two examples took files that had been joined wrongly |
| [kinship-counts-sex-chromosomes](kinship-counts-sex-chromosomes.md) | The kinship example counted variants that PLINK leaves out |
| [kinship-drops-last-sample](kinship-drops-last-sample.md) | The kinship example dropped the last sample of a file with no last line end |
| [numeric-sample-name](numeric-sample-name.md) | The Snakemake example failed for a sample named 1001 |
| [python-export-overwrites-result](python-export-overwrites-result.md) | Python's export could overwrite a file of its own result |
| [python-forgets-pinned-key](python-forgets-pinned-key.md) | Python's `verify` accepted a stranger's receipt although a key was pinned |
| [python-keeps-deleted-dataset](python-keeps-deleted-dataset.md) | Python's `Job.dataset` gave a dataset that was deleted |
| [python-many-files](python-many-files.md) | Python's `submit` raised `OSError` for a long list of files |
| [python-path-read-as-list](python-path-read-as-list.md) | Python read the file `Path("./@x.fq")` as a list |
| [python-query-misaligned](python-query-misaligned.md) | Python's `query` gave counts to the wrong k-mers after an empty entry |
| [python-refuses-wide-spaces](python-refuses-wide-spaces.md) | Python refused many files whose names have a wide space |
| [python-samples-pipeline-crashes](python-samples-pipeline-crashes.md) | `submit_samples` with a pipeline made its job, and then raised `TypeError` |
| [python-submit-samples-crashes](python-submit-samples-crashes.md) | Python's `submit(samples=...)` made its jobs, and then raised `TypeError` |
| [python-wait-hangs](python-wait-hangs.md) | Python's `wait` never returned if connecting took over 2 s |
| [screen-index-misreads-fasta](screen-index-misreads-fasta.md) | The screening example gave one sequence's reads to another |
| [screen-refuses-short-last-part](screen-refuses-short-last-part.md) | `examples/screen` refused reads whose last part was short |
| [snakemake-attempt](snakemake-attempt.md) | Retrying one sample in the Snakemake example ran every sample again |
| [snakemake-drops-a-sample](snakemake-drops-a-sample.md) | The Snakemake example took the samples 1.1 and 1.10 for one |
| [snakemake-merges-a-sample](snakemake-merges-a-sample.md) | The Snakemake example missed a sample that was repeated through a merge key |
| [snakemake-refuses-json-config](snakemake-refuses-json-config.md) | The Snakemake example refused some legal configurations |
| [template-misreads-barcodes](template-misreads-barcodes.md) | The template of `pipeline new` misread its list of barcodes |

### Statuses, the dashboard and the public page

| | |
|---|---|
| [closed-pipe-hides-failure](closed-pipe-hides-failure.md) | A closed standard output turned a failed job into exit 0 |
| [cover-has-wrong-schema](cover-has-wrong-schema.md) | The OpenAPI document gave a receipt's `cover` the wrong type |
| [cut-off-host-serves-unpublished](cut-off-host-serves-unpublished.md) | A coordinator that was cut off went on sending an unpublished result |
| [dashboard-calls-stale-fleet-live](dashboard-calls-stale-fleet-live.md) | After a leader died, the dashboard called an empty fleet live |
| [dashboard-hides-rows-and-outages](dashboard-hides-rows-and-outages.md) | The dashboard's lists ended in silence, and a dead coordinator stayed "ready" |
| [dashboard-shows-wrong-job](dashboard-shows-wrong-job.md) | The dashboard showed another job, and wrong states |
| [eta-is-rough](eta-is-rough.md) | The estimate of a job's end is often off by more than a quarter |
| [explain-names-another-notary](explain-names-another-notary.md) | With one notary, `job explain` spoke of another |
| [later-version-changes-citation](later-version-changes-citation.md) | Publishing a later version changed how the earlier ones were cited |
| [long-suffix-range-refused](long-suffix-range-refused.md) | A request for more last bytes than a download has got 416 |
| [name-like-an-id](name-like-an-id.md) | A job whose name was 16 hexadecimal digits could not be fetched by it |
| [pages-lesser-faults](pages-lesser-faults.md) | Six lesser faults of the web pages |
| [pasted-sequence-loses-kmers](pasted-sequence-loses-kmers.md) | The search box lost k-mers of a pasted sequence |
| [pipeline-shows-one-sample](pipeline-shows-one-sample.md) | A pipeline's page said "samples = 1" |
| [private-name-on-public-page](private-name-on-public-page.md) | A private version's name for a sample reached a public page |
| [published-page-shows-folders](published-page-shows-folders.md) | A published result showed its submitter's folders |
| [published-receipt-shows-folder](published-receipt-shows-folder.md) | The warning of a receipt's local folders came after they were public |
| [search-joins-kmers](search-joins-kmers.md) | The public search joined a list of k-mers into one sequence |
| [search-joins-labelled-kmers](search-joins-labelled-kmers.md) | The search box joined labelled k-mers into one sequence |
| [search-limit-counts-layout](search-limit-counts-layout.md) | The public search counted spaces and numbers as letters |
| [share-done-too-early](share-done-too-early.md) | The share of work done read 98% far too early |
| [slow-public-download-cut](slow-public-download-cut.md) | A slow reader's download of a published result was cut off |
| [status-from-stale-coordinator](status-from-stale-coordinator.md) | `cluster status` gave a stale coordinator's figures as the grid's |
| [status-hides-repeated-runs](status-hides-repeated-runs.md) | A status hid the runs that gave no answer |
| [store-bar-half-empty](store-bar-half-empty.md) | The dashboard's bar showed a store of 90% as half full |
| [stranger-shares-account](stranger-shares-account.md) | A stranger who signed up under a name first got its real owner suspended |
| [stuck-jobs-wait-in-silence](stuck-jobs-wait-in-silence.md) | A job waited behind its submitter's 256 stuck jobs, and its status did not say so |
| [wait-denies-finalized](wait-denies-finalized.md) | A short `job wait --timeout` said that a finalized job had not ended |
| [withdrawn-description-returns](withdrawn-description-returns.md) | A withdrawn description became public again with the next version |

### Volunteers' PCs

| | |
|---|---|
| [busy-worker-locked-out](busy-worker-locked-out.md) | A busy worker could never join again |
| [copied-folder-takes-session](copied-folder-takes-session.md) | PCs with copies of one worker's folder took each other's session |
| [damaged-settings-raise-limits](damaged-settings-raise-limits.md) | An empty or cut-off settings file removed a volunteer's limits |
| [download-limit-passed](download-limit-passed.md) | A volunteer's download limit could be passed, and a lower one held fully only after a restart |
| [fetched-pieces-outlive-job](fetched-pieces-outlive-job.md) | Fetched pieces stay on a PC after their job is deleted |
| [full-disk-blocks-running-worker](full-disk-blocks-running-worker.md) | A running worker left its owner's disk full for an hour |
| [full-disk-strands-capped-worker](full-disk-strands-capped-worker.md) | A worker with a data cap filled its owner's disk, and never freed it |
| [governor-with-one-server](governor-with-one-server.md) | A worker kept its owner's line full while two notaries were down |
| [junk-spends-cap](junk-spends-cap.md) | Junk datagrams took a volunteer's PC out for the month |
| [killed-worker-counts-too-little](killed-worker-counts-too-little.md) | A worker that was killed three times counted 6% too little |
| [left-upload-stays](left-upload-stays.md) | A PC that was off keeps an abandoned upload's reads for up to a week |
| [linked-scratch-is-emptied](linked-scratch-is-emptied.md) | A worker deleted everything in the folder that `scratch` was a link to |
| [log-write-panics](log-write-panics.md) | After a full disk a worker never rejoined, and said that it was connected |
| [moved-folder-unpauses-worker](moved-folder-unpauses-worker.md) | Moving a running worker's folder ended its pause |
| [new-code-refused-as-revoked](new-code-refused-as-revoked.md) | After a revocation, a valid new code was refused as revoked for ever |
| [new-key-starts-beside-old-kernels](new-key-starts-beside-old-kernels.md) | A worker that took a new key started before its old kernels had ended |
| [no-udp-no-start](no-udp-no-start.md) | Under Wine, the Windows worker started only with --relay-only |
| [other-accounts-code-ignored](other-accounts-code-ignored.md) | A worker that was given another account's code went on working for its first account |
| [page-held-by-another-user](page-held-by-another-user.md) | Another user of a PC could keep the worker's page from answering |
| [page-uninstall-keeps-updates](page-uninstall-keeps-updates.md) | The page's Uninstall button left downloaded updates behind |
| [planted-update](planted-update.md) | Another user of a PC could have their program run as a worker's update |
| [plugged-in-laptop](plugged-in-laptop.md) | A laptop on the mains paused for its battery |
| [proxy-password-signs](proxy-password-signs.md) | A worker could not use a proxy whose password had `@`, `#` or `/` |
| [relay-only-claimed-early](relay-only-claimed-early.md) | A running worker said that it was hidden before it was |
| [relay-only-forgotten](relay-only-forgotten.md) | `--relay-only` was dropped when the worker started at login |
| [shelf-file-outlives-its-job](shelf-file-outlives-its-job.md) | A cached output outlived its job after a disk error |
| [side-inputs-escape-limits](side-inputs-escape-limits.md) | Side inputs took a worker past its disk and memory limits |
| [start-hides-linked-shelf](start-hides-linked-shelf.md) | `worker start` said that a worker ran, though its `shelf` was a link |
| [status-stale-on-full-disk](status-stale-on-full-disk.md) | On a full disk, `worker status` printed an old status as the present one |
| [stop-leaves-a-worker](stop-leaves-a-worker.md) | `worker stop` could leave a worker running |
| [suspended-worker-fetches-on](suspended-worker-fetches-on.md) | A suspended worker can fetch for 15 minutes more |
| [suspended-worker-keeps-job-data](suspended-worker-keeps-job-data.md) | A suspended worker kept the data of ended jobs |
| [token-in-open-folder](token-in-open-folder.md) | On Windows another user could read the page's token |
| [uninstall-loses-its-answer](uninstall-loses-its-answer.md) | The page could miss that its worker was uninstalled |
| [uninstall-misses-worker](uninstall-misses-worker.md) | `worker uninstall` and `worker set` reported success in a folder that was not the installed worker's |
| [uninstall-other-spelling](uninstall-other-spelling.md) | `worker uninstall` left the login entry if the folder was spelt in another way |
| [waiting-twin-ends-tasks](waiting-twin-ends-tasks.md) | Each try of a waiting copy ended the working PC's tasks |
| [worker-deletes-own-files](worker-deletes-own-files.md) | The worker deleted its owner's files in a folder that was in use |
| [worker-ignores-proxy](worker-ignores-proxy.md) | A worker behind a proxy blamed the grid |
| [worker-page-misleads](worker-page-misleads.md) | The worker's page asked a suspended PC for a code, and had TLS errors in its headline |
| [worker-told-to-update-in-vain](worker-told-to-update-in-vain.md) | A worker was told to update to its own release, and lost a working code to an expired one |

### Tests and documents

| | |
|---|---|
| [claimed-cores-overflow](claimed-cores-overflow.md) | A claim of billions of cores overflowed in the simulator |
| [contradictions](contradictions.md) | The documents contradicted each other, or the requirements, in 21 places |
| [cut-loses-its-mark](cut-loses-its-mark.md) | A cut of the torture let one packet through |
| [cut-witness-races](cut-witness-races.md) | The torture gave up on a cut that had held |
| [eased-tests-of-reach-and-silence](eased-tests-of-reach-and-silence.md) | Tests of unreachable and silent workers proved less than they had |
| [hedged-read-misses-rot](hedged-read-misses-rot.md) | A test of the store took every read for one of its own disk |
| [long-cut-seems-to-leak](long-cut-seems-to-leak.md) | The torture gave up on a cut that had lasted 50 s |
| [newcomers-trial](newcomers-trial.md) | Small surprises from a newcomer's trial |
| [no-liar-was-asked](no-liar-was-asked.md) | A test of hostile holders reached none of them |
| [notary-tests-share-ports](notary-tests-share-ports.md) | The notary's tests failed now and then |
| [planted-bugs-uncaught](planted-bugs-uncaught.md) | Four planted bugs were not caught |
| [stalled-tables-hold-up-wide-jobs](stalled-tables-hold-up-wide-jobs.md) | The threat model said that hostile workers could hold up a job of over 3,000 reducers |
| [torture-awaits-forgotten-jobs](torture-awaits-forgotten-jobs.md) | The torture waited for repairs of jobs that a restore had forgotten |
| [weak-tests](weak-tests.md) | Some fixes had no test, and some tests were eased, could hardly fail, or failed now and then |
