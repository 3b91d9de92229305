# Changes to fault tests

A fault test that fails is answered by fixing the system. When the test itself is wrong, or the product's promise has changed,
its replacement must be as strict. Such a change belongs in a commit of its own, with a line here.

Unless it says otherwise, every entry below, back to 78fa4cc, was checked by someone who did not make the change, by reading the old and the new text.
Entries marked † were not recorded when they were made. Most of those share a commit with the code that they follow.

An *outcome* says what became of a row that was less strict, when all such rows were gone through for 0.5.0.
Another person has since read the changes that it calls **restored** or **tightened**, and those from the new commit rule on that are called **mended**. Each does what its row says.

## Found wanting, and mended

These four mends were made by the one who checked. A third person has since checked them: each restores an earlier verdict or adds one.

| What changed, and why | What the check found | The mend |
|---|---|---|
| The simulator's clients use the router that ships, since a second copy of its rules checked nothing. It passes "try again" on, so the scripted client sends a new request | **Looser.** It was recorded as "the same 10 s", but a request begun at 10 s had 10 s more, and a slow clock stretched both | An answer later than 10 s counts as none, as before |
| Two lasting single faults follow each storm, and mail must flow during them. No verdict had seen a copy that was stuck only while a fault lasted | **Looser.** They came before the last reads and the verdicts on quiet, quarantine and equal pages. Their restarts could wipe out what the storm left in memory | Those verdicts are given both before and after them |
| † "Never quiet" failed falsely once an upload's lease was 30 s: freeing an abandoned upload is a late commit. Two changes allowed for that, and then each was taken out in favour of the other | **The record was wrong.** Neither was left | The stricter is back: uploads must be freed within 41 s of the last reads (a lease and 3 s, on the slowest clock), and then the old limits apply |
| † Three tests of sabotage draw identity faults more often | **A weak control.** The seed was cleared without the sabotage, but with other faults | It must also pass with the same faults |

## The simulator's verdicts

| What changed, and why | What the check found |
|---|---|
| A page that all copies lost is excused only if `last_resort.rs` cannot rebuild it from all three disks. The excuse for a seeded third copy needs the alarm for room. `sources.rs` checks I9, and no segment may be left at the end. Any lost page used to pass if several disks had lied | Stricter. `has_no_chores` skips a node that is down, where it panicked; at the verdict all are up. `sources.rs` leaves what a seed discards to scenarios, and one alarm for room waived a node's precautions for the rest of the run, which is mended in a later row |
| A destructive change that was given up may not follow a saved change that began later (I11), in `history.rs` and `register.py`. `test_checker` had accepted such a history, and now expects the violation | Stricter: fewer histories pass, and no new ones |
| Logs and histories are judged for each timeline, since a forced activation rightly forks the log. A change that was given up ends with its timeline | The same without an operator: a new timeline fails as `greater loss`, and a diverged copy as `false alarm`. `forced.rs` demands the three paths that `cluster.rs` does not |
| `greater loss` counts commits. An ordinary activation had overtaken a forced one, and cut bytes that were shown as kept but never committed | Narrower, and rightly so: the test was wrong. One lost commit still fails it. *Outcome:* kept. The old check blamed the loss of bytes that were never committed |
| A copy may stop with `StoreError::Unread`, to try its reads again | As for a disk error: it must still come back |
| † The router's `NoRoom` is "try again" | As strict. The judge takes it like any change given up, and a healed cluster must still take mail |
| The store's simulation excuses only a checkpoint's own block that was bad at a start, and plays the peers' part. The writer no longer reads the blocks that it used to be excused for | Excuses less |
| Added: `two leaders`, `broken promise`, `stuck`, and the whole-state checks of `store`, `replica` and `mail` | Only more ways to fail |
| The check of I9 followed a node, so after twins were exchanged it blamed one for an uncommitted record in the other's ring. It now keeps each disk's log apart | Right for an empty disk, but **looser** for a clone: it began with no log on record, so it could drop what it was copied with. It now inherits the original's; that mend only adds checks, as a third reader confirmed. As before, a page that one twin saw right counts for both |
| `forked log` was a false alarm in `forced` seeds 100, 360 and 591. A force kept records that the old timeline had cut, and a copy that was catching up committed them before it reached the new timeline's first record. Such a commit now passes, but only if a later timeline has committed that very record, by hash, and the copy has promised that timeline's epoch or a later one. Runs without an operator are judged as before | Narrower than the old check only in that one case. A copy that commits any other record, or has not promised the new timeline, still fails. *Outcome:* kept. The old check blamed a right commit |

## The simulator's faults and scenarios

| What changed, and why | What the check found |
|---|---|
| Ten more harms; half of the ambushes add read errors; one run in six has little room for segments. So each seed is a different run | Old harms are drawn somewhat less often. The 1,500 seeds, and the least count of each old fault and path, are the same |
| While a node has a twin or a second folder, no disk loses data and etcd is not restored: it takes the one liar's turn | Limits only the new faults |
| † `free_disk` also lifts a disk's capacity | As strict: no disk had a capacity before |
| A call on a link without noise is not sent again after 3 s, and only queries carry a witness, as in the product | Stricter |
| d65dbcd dropped `count(AlarmRang) > 0`, since a tick sometimes came first. `an_alarm_sends_the_standby_...` has it again | Stricter: the alarm must ring for the very delivery after the harm |
| `a_patch_that_is_itself_lost_...` drops the page cache. It had assumed that a lap of the ring evicts the page | Same seeds, limits and assertions. The read now always reaches the disk |
| `passives_leave_a_leader_that_has_reopened_...` loses frames until the copy has reopened. It had passed without its fix | Stricter. Arranging the fault may take 750 ms, not 500; the limit for the takeover is the same |
| `an_active_with_a_hung_disk_learns_...` makes each copy use its hung disk, which it had left to the load | Same limit for the handover, and the premise is now asserted |
| `a_patch_that_races_new_writes_...` forces the race after its eight tries. A try races three times in ten, so any change of timing could fail it | As strict: the tries and their checks stay, and each run must still repair a page that changed while pending |

## The model

| What changed, and why | What the check found |
|---|---|
| `taking_the_epoch_from_the_disk_loses_mail` searches without `tells_instances_apart`, which is a second defence | The search that it made before, now with a control |
| Six old scenarios, and those of read errors, tell instances apart, as the product does | Same budgets and sights, and two more promises |
| Two trusted copies must resume service only if the record names their instances | Narrower, because I11 narrows the promise. Three copies must resume as before. *Outcome:* kept. The old demand contradicts I11 |

## Other tests

| What changed, and why | What the check found |
|---|---|
| Two tests of `log_damage.rs` are replaced. One demanded that an unreadable block be overwritten, which was the fault | Stricter: every read fails, and every record must stay |
| The two tests of `host/src/opening.rs` moved to `read_errors.rs`. A gap between two errors now counts for 8 s at most | Each old refusal is kept, and there are more |
| Format 3: a new fixture, "newer" is 4, formats 1 and 2 are refused in all three modes, and tampering renews the tag | As strict. Tampering now uses the product's `reseal`; the fixture and the simulator still read bytes on their own |
| `a_long_change_that_its_last_message_refuses_...` has 5,000 messages, not 10,000, and sets the quota later. The new bound on keywords had refused it early | As strict: each change still takes several steps, and fails only at the last |
| † Uploads are kept for a lease of 30 s, not an hour. Two tests are renamed | The same assertions, on the new constant |
| † The rigs of `mail` and the fuzzers confirm an overtaken change once, as the router does | No assertion changed |
| † The data folder's tests are rewritten for folder ids. A garbled owner file is no longer compared byte for byte, since its id is new | Every refusal is kept, and the rewritten file must be accepted |
| † Exact values follow new fields: etcd's record and note, a database's identity, the status, an incident, and a fuzzer's frame | Each is still compared whole |
| † The tests of direct I/O ask for the read path; those of `roles.rs` moved; one of addresses is renamed | The same assertions |
| `liarfs` cuts requests at named extents, for loop devices. The harness takes other kinds of disk | Without extents each rule strikes as before, and the defaults are the old ones |
| `harness/block.py` asks where a file lies through `ctypes`. `fcntl.ioctl` stopped all threads while a device hung | The same call, seeds, load and limits |
| `test_power.AtRest`, which is new, excuses a file that was empty: it only reserves space | Any lost byte, folder or other name still fails it |
| `test_admin`'s whole-status test is unchanged. `candor dev` said `ready` before its own writes had reached every copy | The product was fixed |
| `test_long_faults.DisksFillUp` gives the last round's mail 10 s to be freed, as `test_space` does, and allows "try again" from just before its kill, not just after. The disks may still be full then | Right for later rounds, but **looser** in the first, which the suite runs: empty disks could refuse mail for 10 s. The first round is now as it was before |
| † `a_copy_that_has_lost_its_roots_...` and `test_copies_of_a_tiny_message_...` share a function and a constant with new tests. The rig of `host` gives its folder id through a function | The same values and assertions |
| The two `the_last_whole_copy_...` scenarios moved from `sources.rs` to `seeds.rs`, word for word | The same text |
| `each_mismatch_is_named` shows link version 4 as the wrong one, since 5 is now right | As strict: both ends must still name the version |
| The rig of `host` gives each process a port key. Zero now means "no process", so a link that came after admission was refused, and the rig hung. Holding the links back 300 ms showed that: it hung with zero, and passed with a key | No assertion or limit changed |
| `an_active_whose_disk_hangs_hands_over`: the passives now take over before the active asks. The old assertions are kept in a second case, in which the votes are already against another node | As strict: the second case has each old assertion and the same 3 s, and the first only adds |
| The simulator's "never quiet" and "an upload stays" (seed 212: a new active starts leases again, as it always has) start their wait again, once, if the database returns to its preferred copy meanwhile. A second return fails the run | **Looser.** The return replaced an active that might never have gone quiet or freed its uploads, and the limits began again. Mended in the last row |
| The model's moves follow the rule as built: saved placements instead of marks, and the old copy leaves the ackers in the finishing swap. So "a move and a restore" has one acker change, not two, of which one was spent on that. Two mutations are renamed to fit. Service must now also resume with one node dead. Placements are saved in groups; `deep` saves them one by one | As strict for the rule as built: one free acker change, as before, and `deep` keeps two. Each old mutation has a successor that must fail. The suite's search tries fewer orders of saving than `deep` |
| The simulator's faults and verdicts ask for the present copies and machines, not the first three. Without moves these are the same, and draw the same random numbers. `cluster.rs` excuses the five new paths, which `moving.rs` demands | The same without moves. Each old path keeps its least count |
| Only in the simulator's runs with moves, which are new: a wiped copy stayed a suspect too briefly, so two disks were lost at once; deleting a copy made the I9 check forget what its twin had read; and the copy that is active once all have moved home becomes the preferred one, since a return restarts the leases that "an upload stays" times | No older run is touched. These runs have one liar at a time, and skip the checks at rest if a page is beyond help. Their choice of the preferred copy is replaced by the last row |
| The simulator allows a repair from the archive if the run has one, and counts it as a patch. Runs without one draw the same random numbers. The published shape of a copy's status has `from_archive` | As strict: no stormy run has an archive, so such a repair still fails there, and adds to no least count |
| A quarter of the stormy runs also draw slow links and throttled disks. Every run now has the judging of slow nodes | Old harms are drawn somewhat less often in those runs. The seeds and least counts are the same |
| `a_sound_database_has_the_published_shape` expects the new field `preferred` | Still compared whole |
| The same runs: a move may finish under a lower number than a reopening that a restore has undone for good. The check of deletions took that reopening for the truth, and blamed a right deletion (seed 805) | Right: it applies only to the swap that finishes a closing move from the same copies, and that move's pages are now checked too |
| A storm now costs a disk its actives at once. `one_find_gets_a_whole_storm_repaired_while_mail_flows` demands exactly one takeover and then the return, where it demanded no move; after the takeover the ackers get 50 ms to be listed. `test_one_disk_lies_in_every_way_and_loses_its_actives` waits for `disk_lies` after the actives have left, and checks again that they are away | The new promise is the stricter. But the scenario was **looser**: the 50 ms were given again at every turn after the takeover. Mended in the last row. The outside test no longer shows that `disk_lies` alone moves actives; `test_storms.FewLies` now does |
| † The published shape has `hedged_reads` and `hedged_pages`. The rigs of logins take a `Claim`, and a fingerprint has 16 bytes. The harness claims ports by the number of nodes, and Dovecot's takes more settings. The fuzzers' rig of tampering is shared with that of segments. The simulator sets an alarm again if it is earlier, as the host does | No assertion, limit or default changed |
| Two mends by the one who checked. Before each check at rest the simulator makes the active the preferred copy, so "never quiet" and "an upload stays" have their old text and limits; the preference is put back for the single faults. The storm's ackers get their 50 ms once, and the active must have moved by then | As strict: both verdicts have the text and limits that they had before returns existed, and a preference that does not take fails the run |
| A change that may have been made is now `InDoubt`, not `Unavailable`. Two tests of quarantine (`a_batch_that_loses_a_page_of_its_spool…`, `a_long_change_that_loses_its_receipt…`) and three of the router expect that. The simulator's history and the outside checker no longer allow a change that was refused outright to take effect | Stricter. Checked by another: each test still demands one exact answer, and the simulator drops just the refused change's own entry. The outside checker does not yet apply the rule to the shared and the raced message |
| Deleting an account no longer waits for a long change or a quarantine. `nobody_sees_half_a_change…` and `only_the_owner_of_a_lost_page…` list a change of quota in its place. In `a_long_change_happens_once_and_leaks_nothing…`, a change whose account was deleted under it gets `NoSuchAccount` | The promise has changed. The checks for leaks and for the next owner's mail are the same, and now meet a deletion half way through a change. Checked by another: as strict. COPY, MOVE and STORE were not crossed with a deletion, and now are |
| Runs of `moving` may have several lying disks, and one finished move in ten rots a page on the three copies. Every move must end, and the last checks always run. The new copy need not have read a page for which an active has found no source, and old files may stay while all three copies call a page unrepairable. A dismissed node is given the hint that its watch would give | More faults, and no run is excused any longer. The two exceptions follow from moving without a lost page, which before ended the run unchecked. The draws of each seed differ. Checked by another: it was **looser** in one way, since a page that an active had once lacked was excused in every later move. Mended: the excuse ends with a move unless the page is still lost. The 200 seeds pass. A third person read the mend that forgets repaired pages after each move: it only takes excuses away |
| † The simulator's `await_move` no longer returns early for a move that waits for a page beyond help, since a copy now joins without it. Its callers lost their branch for that | Stricter, as another has checked: the same 60 s, and a move that does not end always fails the run |
| The single fault `FullCoordinator`: if the role was returning to the preferred copy anyway, and that claim took the one write that was left, the coordinator gets room again (`cluster` seed 94, once map read-backs had shifted it). Mail must then flow as before. And only copies that serve or stream note commits, as in the product | Any other claim still fails the run. A claim that cannot be published waits just the same with a dead coordinator. Checked by another: **looser** in one corner, and mended in a later row. A run in which the preferred copy has claimed the role, for whatever reason, goes on with a working coordinator, and that holds for `DeadCoordinator` too. Every other run is judged as before, with the same limits and draws |
| A restore of etcd is noticed now. `test_forcing.BrokenPromise` expected the loss after `snapshot restore`: it keeps every assertion, but copies etcd's files back, which nobody can see, and two new tests demand that the snapshot loses nothing. The model's two `not_survived` searches must now hold, and still break with `BelieveRestore`. "A move and a restore" has two changes of ackers again. The simulator lost `may_save`. It makes a restore visible where it used to skip it, or where a deposed active is alive in a run with moves; all others stay hidden. Both passives are lost before one move in five, not ten, since the new restores left only nine lone rebuilds where ten are demanded | Checked by another: no assertion or floor was lowered. The rate was raised to meet a floor, which adds faults. The model no longer demands a lone rebuild after a restore, and drawn runs never hide a restore from a deposed active while copies move: that loss is open, and has its own test |
| `a_change_that_outlasts_a_call_s_timeout…` demanded that exactly one rename or delete crossed the failover, but other clients count too. It now asserts that its own rename is unanswered when the active dies | Stricter: before, the one could be another client's. Checked by another: as strict, since its own rename must still be answered as done |
| "Precaution given up" passes over a copy that forcing has brought in, for the log of earlier epochs | That copy had no voice when the others chose what log to keep, and could not be forced in before. Seed 711 of `moving` showed it. Checked by another: as strict for every other copy, and for that one from the forced epoch on |
| `believing_a_restored_record_deletes_a_copy_that_is_needed` scripts its fault, where it searched 200 seeds. Its sabotage also skips the wait for two whole copies | With the later checks before a deletion, none of those seeds reached the verdict. The verdict and the control without sabotage are the same, but drawn faults no longer show it. Checked by another: the same verdict for the same sabotage, on one schedule where there were many |
| The store's simulation takes three more causes: pages that a checkpoint for room left pending, pages that were written again after a lost tail, and a lie about the first root that a power cut took off the ledger ([why](bugs/three-false-verdicts-on-the-store.md)) | Mended, not loosened: each excuse needs that very event first, the reports of pages took the first two already, the third needs an entry in the ledger, and the full check must still find just the wrong pages. Only the third has a seed as a test |
| Once a record has had `skips`, the simulator's judge takes UIDs modulo the size of a skip. Its clients list UIDs up to 2^24 instead of 2^16 | It was **looser**: one message could show two UIDs a skip apart, as a wrong COPYUID would, and UIDs could go back by a skip. Mended: `history::check_skips` demands that a folder's UIDs stay distinct and in order when the skips are taken out. Any other gap, and any reuse, still fails. A third person read that mend: it only adds a demand |
| `test_salvage` expects the STORE that a lost page stops half way to end its session, where it expected a refusal: [bugs/refused-changes-happened-anyway.md](bugs/refused-changes-happened-anyway.md). What it demands of the salvage is the same | It was **looser**: any closed connection passed, a dead node's too. Mended: the test demands the `BYE` of a change in doubt, no tagged answer, and then the end |
| `wherever_a_pass_dies_folders_are_whole_or_closed…` allows deletions in the rounds in which the source has no mail at all, since a pass now refuses that: [bugs/unmarked-cut-over-lost-mail.md](bugs/unmarked-cut-over-lost-mail.md). Its cases and assertions are the same | As strict: the consent matters only in those rounds, where the test expected the deletions all along. `a_source_without_any_mail_empties_no_account_unless_it_may` demands the refusal |
| `test_clones`' `…none_to_a_clone` gives the clone a copy of etcd's files in place of a restored snapshot. A restore is now seen, so the clone waited for its third node, and the test never reached its fault | The same assertions, and it still fails on 509fc70. Checked by another: as strict. Only the set-up changed, which also restarts the cluster's etcd while its nodes are paused. On 509fc70 the clone takes the mail, which is the verdict meant |
| No disk lies beside a visible restore while another copy has never had any log, since two empty copies rightly wait (`cluster` 8100848). `DeleteOnOldRecord` also skips the two new conditions of a deletion | Checked by another: it leaves out only a mix of faults that the runs never had before restores were visible. The sabotage only deletes sooner |
| The harness's IMAP and LMTP clients turn on TCP keepalives until the greeting. One connected 12 ms into a node's kill and waited 90 s, long after that process was gone. Linux can drop a handshake without a reset as its listener closes: a bare Python listener did so to 3 of 7,924 connections | No limit changed. A live server's kernel answers a keepalive, so one that does not greet still times out. Checked by another: as strict, since only a connection that the server's kernel does not know ends sooner |
| A move may finish without a page that no copy could give. For records up to that version of that page, "precaution given up" now asks whether the new copy or the one that it replaced had the record or the page. In `moving`, seed 9300670 at that time, the log had been released seconds before the move began, while three copies had the page | Checked by another: narrowly **looser**, since the excuse also covers such log if it is dropped after the move. It needs a page for which an active found no source, and "last source given up" is unchanged. Mended in a later row |
| UIDs may be skipped after a restart of all nodes. The harness's racers ask for their message's UID, where they took it to be 1: with seed 5 of `test_mixed` they stored to no message, and all "won". The tests of quarantine read a UID modulo the size of a skip. A long change that finds no room gets `FoundNoRoom` from the model | Checked by another. The racers are as strict: they race for the folder's only message, and `MODIFIED` must name its UID. `FoundNoRoom` is still one exact answer. The tests of quarantine were **looser**: mail from before any restart could have changed its UID by a skip. The checker mended that: only the four reads of folders with later mail take the UID modulo a skip, and all others are exact again. A third person read that mend: it only narrows what passes |
| The set-up of `return_with_the_last_good_page` is a function of its own, which a test of a known issue shares | No step, limit or assertion changed. Checked by another: as strict. The same steps run in the same order |
| `test_restore_points.StalledUpload` takes the node after the active for the uploader. Just after the start the active may be standing in, and a like set-up that took it once waited in vain | No limit or assertion changed. It fails without the fix, and passed 5 of 5 with it. Checked by another: as strict, since only the choice of the node in the set-up changed |
| `test_restore_points.StalledCommit` kills etcd before it pauses the passives, and so no longer waits for health. It failed 4 runs of 10: the waking passives can take over, and a failover forgets the stall | The same stall and the same assertion. The failover is an open bug, which `a_change_whose_stall_ends_in_a_failover_is_not_restored_too_early` now shows every time. Checked: narrower by just that failover, which the other test has. *Outcome:* a later row has mended it, with two cases of a failover |
| `cluster.rs` demands no `LastSourceDismissed`. That path is new and needs a move, and its runs have none | Every earlier path has its least count as before, and `moving.rs` demands the new one. Checked: as strict |
| `test_no_node_is_removed_while_its_old_copy_may_alone_have_a_page` shares its set-up with a new test | No step or assertion changed. Checked by another: as strict. The same steps run in the same order |
| `test_a_session_ends_with_its_token` is no longer expected to fail, and has moved to `test_logins` | The same token, wait and assertion. It now also has an idler, a ManageSieve session, and a token that lasts. Checked by another: stricter |
| The two `lost_frames` scenarios of a leader that closes unheard send one delivery as the frames begin to be lost. They had left the write that meets the disk's fault to the clients, and in one run of a hundred all six were stuck in reads | The same faults, seeds, load and limits. Checked by another: as strict. The delivery begins in the same instant as the loss, and both limits run from there |
| `promising_one_epoch_to_two_leaders…` cuts the old active off from the coordinator, so that it hears of the second leader by its fence. On 6 of 20 other seeds the record came first, and the replica's own check gave another verdict | The same sabotage and verdict. The scenario without sabotage runs both as before and with that cut. Checked by another: as strict. The sabotage must give the same verdict, and the old run without it is kept |
| The excuse under `FullCoordinator` and `DeadCoordinator` for a claim by the preferred copy is gone. A return now begins with a trial write, so none is under way once the record has been still for 2 s | The text of 509fc70 again. Checked by another: stricter. The file is that of 509fc70 |
| `forced`, and the runs of `moving` that have an operator, draw every harm: disks lie about pages, in some runs all at once. So each of those seeds is a different run | More faults, and no new excuse. The seeds and least counts are the same. Checked by another: narrowly **looser**. A run in which all disks lie may lose a page and skip its recovery, which `forced` has since limited, but `moving` had not. Mended in a later row |
| A precaution is waived only for the records that a copy lets go while its alarm for room stands and has a cause: its budget or disk is nearly full, or its last segment failed. A lost page is excused only if its own log went so. The replaced copy counts only for records that were let go before the move finished | Only takes excuses away. `an_alarm_for_room_excuses_no_log…` shows the first. Checked by another: stricter. Each new excuse needs the old one's condition too |
| `two_liars` takes the reason for the wait from the second liar if the first gives none, and now also demands that no copy is active. Either may have claimed the epoch, and on 10 of 20 other seeds it was the second | The same faults, time and reason. Checked by another: narrowly **looser**, since the first liar could be silent for any reason. Mended in a later row |
| `a_passive_catches_up_although_its_read_back_waits_for_a_newer_patch` also runs with the passive's first segment refused, and demands the newer patch there. On 3 of 20 other seeds the segment let the log pass before the patch came, which was then an exact one | The same 2 s to catch up, and every other assertion, in both runs. Checked by another: as strict. Both runs have 2 s in all, and the one that is sure to need the newer patch demands it |
| `test_restore_points.StalledCommit` shares its set-up with two new cases, which allow and force a failover, and reads the mailbox before the flush. The two Rust tests of a deposed leader inject their stall in the new form of the answer | The same stall and the same assertions. Checked by another: as strict. The case without a failover has its old steps and one more assertion |
| `a_deleted_folder_leaves_no_key_behind` deletes one folder before it counts, since the first deletion now makes one record in the account. `a_forced_activation_raises_kept_validities_but_not_those_brought_later` vouches for its later folder: without that, it demanded the very bug of a migration that forcing has undone | The same assertions. Checked by another: as strict for every deletion but an account's first, whose one record is not counted. The folder that nobody vouches for has its own test |
| Where a mixed run takes a node's `log` away, it takes the new hard link `ring` too | Else the start would put the log back, and the fault would be none. Checked by another: as strict. The fault is the old one |
| `test_a_node_that_keeps_crashing_is_rebuilt` lets the crashes go on until the rebuild has ended, where it asked after four whether one had begun | The same outages and wait. The old form passed with the fix too, but left the planner about a second, and skipped itself on a slow machine. Checked by another: it demands more, a finished rebuild, but gives that 60 s of crashes. Where one outage outlasts the wait it now passes without showing anything, as it used to skip |
| `test_an_empty_mailbox_takes_mail_for_more_than_a_lap_of_the_ring` demands that disks of 48 MiB refuse at once and say why. It then enlarges them to 96, and demands the same two laps, with no retry. The gauge's unit test demands no spare room on such disks | No ring of 64 MiB fits in 48. Checked by another: the product's answer has changed, and the test is as strict about the new one. A disk that cannot hold its rings takes no mail at all |
| `test_one_small_disk_is_logged_and_refuses_no_mail` has disks of 176 and 512 MiB, not 64 and 400, and twice the mail | A disk of 64 now gives up its active from the start, which would race with the first assertion. The old form still passed once. No assertion changed. Checked by another: as strict. The small disk must still fill, raise its alarm and log the cause |
| The tests of `disk_waits` name the request that hangs. `long_queues_that_are_over_excuse_no_page_file` hangs a write of pages, and a new test demands that a sync is still excused | They gave only "log or not", and a page file's write and sync must be told apart. No time changed. Checked by another: as strict for reads and writes, but **narrower** than the test of the known issue: a page file's hung sync is still excused after long queues. *Outcome:* a later row has mended it for a sync that takes twice as long. A shorter excuse is a known issue |
| `a_deposed_active_finishes_no_move_alone_after_a_restore` no longer demands that its script fails when the restore is unseen, since that is fixed | The same script. It must now hold by the noticed restore alone, and its unseen twin must fail without the watch rule. The simulator hides more restores than before. Checked by another: stricter. Each of the two defences must hold alone, and the script fails without both |
| `test_an_added_node_gets_no_used_number` is no longer expected to fail, and has moved to `test_members` | No step or assertion changed. Checked by another: the same text |
| `receipts_of_settled_calls_and_of_old_runs_go` counts one more record: the graveyard's highest id, which now lies among the receipts too | The count is still exact, and those of receipts and floors are as before. Checked by another: as strict |
| `a_mailbox_takes_mail_again_once_its_lost_message_is_given_up` sends the operator's `GiveUp`. It expected a user's expunge to do that, which would need no consent | The same verdict. It also demands that the expunge gives nothing up, and that no copy awaits the page afterwards. Checked by another: stricter, but for the operator's step |
| `a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good` also looks after 50 of its 120 s, and demands that the copy is still there | One more assertion. Checked by another: stricter, with the same 120 s |
| `force_without_a_page` can rewrite the page in the log that is given up, for a new scenario | Its two earlier callers take the same steps as before. Checked by another: as strict. Both pass `false`, which leaves the old size and steps |
| `wherever_a_pass_dies_folders_are_whole_or_closed_and_the_next_one_ends_level` also allows deletions in a round in which the source has lost ten messages, as an operator now may have to | The same acts, deaths and assertions. Checked by another: as strict. The consent changes only the rounds that would now be refused, and a new test demands that refusal |
| The simulator's judge, and the plain model of `candor-mail`, no longer take a folder's UIDVALIDITY for its id, since a rename to a used name must now raise it | The judge allows a rise only after such a rename, and both now demand that a name's value never falls. In later timelines the simulator allows a folder one more value for each rename that its account has begun. Checked by another: **looser** in two ways. In later timelines a few renames excused any change of value, and the plain model asked the product's own record whether a rise was due. Mended in a later row |
| The simulator notes the pages that a new copy owes only at the swap that begins its move. It did so again when an active put its record back, if a faulty cache still held all of that copy's files, and then demanded versions from after the verification (`moving` 52001647) | The same demand as in every other move. Checked by another: as strict. The swap that begins a move always sets `move_begun_in` to its own version, so no move goes unchecked |
| `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` has 3 rounds, not 20 | It used to fail in the first, and all 20 would write some 5 GB beside tests that time failovers. Same bound and load. Narrower: it would miss slow growth, and no more than 4 rounds were run with the fix. Checked by another: **looser**. The slow growth is real, and passes the bound. Mended in a later row. *Outcome:* restored earlier. `test_bounds` has 30 rounds of 32 senders and 15 of 128, and both must pass |
| `the_word_of_every_copy_includes_the_new_one_of_a_closing_move` now has an active that has proposed the finish. Before that, the new copy is no longer asked | The same steps and assertions. Checked by another: as strict once a finish has been proposed. It says nothing of the time before |
| When a run of `moving` loses both passives, they stay away for at least 10 s, not 6, so that the active has time to rebuild alone. It did that 15 times in 200 seeds on average, where 10 are demanded, and now does 30 times | The same seeds and least counts. Shorter absences still come from the other harms. Checked by another: no verdict or excuse has changed, and absences of 6 to 8 s now come as a move closes |
| `moving` also loses both passives as one move in ten begins to close, and leaves the dismissed copy as a page's last source twice as often. One block of 200 seeds had reached that only 12 times, where 10 are demanded | More faults. The same seeds and least counts. Checked by another: as strict. No verdict or excuse changed |
| The servers of the `coordinator` tests no longer wait for the disk: etcd does not sync, and the built-in one has its file in memory. On a saturated disk a sync outlasted a call's 1.5 s | The same steps and limits. They kill processes and never cut the power, so none could see a sync. Checked by another: as strict. A file in memory outlives a kill as one on a disk does |
| `test_an_idle_cluster_says_what_is_wrong…` lets etcd's raft index be stored for 2 s after the last notes, and its etcd does not sync. The index follows a note by up to 0.5 s, which left a margin of 0.5 s | Every other key must rest from the same moment, for 6 s and not 4. The index must rest for 4 s as before, beginning 2 s later. Checked by another: as strict, and stricter for the other keys. The index has 2 s more to settle, but one that is written on and on still fails |
| `test_node_that_restarts_without_etcd_passes_mail_to_its_peers_and_none_to_a_clone` commits a change in each database before it pauses the nodes | It paused a new active before that had heard from etcd that its epoch was published, and then took etcd away, so the failover waited, as promised. The same faults and assertions. Checked by another: as strict. Only the set-up has one more step, before the faults |
| `test_a_delivery_waits_for_a_long_copy` shares its set-up with a new test | No step or assertion changed. Checked by another: as strict, with the same 300 ms, and it is no longer expected to fail |
| `uids_that_every_disk_forgot_have_vanished_before_and_after_the_skip` looks only at the first line before the skip too, since flags now follow it | `only_a_client_that_saw_forgotten_changes_is_told_all_flags` counts those lines. Checked by another: right, since the product's answer has changed. The first line is still exact, and the other test counts the flags |
| A mirror no longer spells out each range of `VANISHED (EARLIER)`, which after a skip has 65,536 UIDs for each epoch | It drops the same messages. Checked by another: as strict. The set was only ever used to drop known messages |
| `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` is expected to fail again. It has up to 60 rounds, looks after each delivery too, and runs on tmpfs. The 3 rounds stay, as `test_a_node_with_one_copy_gives_freed_memory_back` | Same bound and load. On ext4 its old 20 rounds passed by 4 MiB, by looking only between rounds. There it now fails in about the 17th, and on tmpfs within 8, which spares the shared disk gigabytes. Checked by another: stricter than either earlier form. While it is expected to fail, only the 3 rounds guard the bound |
| The simulator's judge gets the UIDVALIDITYs of later timelines too, less their shift, and holds them to the rules of the first. The plain model allows a rise only if a folder with a higher value has left a name under the same top folder | Only takes excuses away, and no draw changed. The judge still allows a needless rise at a rename to a used name. Checked by another: stricter. The first timeline is judged as before, and the plain model only gains an assertion |
| `test_sources.OneCopy.repair_active_from` counts a page that a hedged read fetched as a patch. On a slow machine it found 42 patches for 43 pages. With 40 ms of delay, hedges bring all 43, and each is repaired from memory, which is right | Without hedges the assertion is the same, and `log_rebuilds` has none. It now also demands that every page is counted as repaired. Checked by another: right, since a hedge is a patch from a peer too. A hedge of a sound page counts as well, but every page must be repaired, the source must be used, and no other may be |
| `a_long_message_is_given_up_with_its_last_copy_even_across_a_crash` and `space_is_freed_after_a_given_up_account_has_had_an_upload_under_a_lost_branch` give the order 10 s after the page is named, not at once | The active now waits for each copy's last word, as the commands do. The same faults and assertions. Checked by another: as strict. The wait is the product's new rule, and the order must still succeed at its first try |
| `test_it_keeps_its_uid_validity_under_a_name_that_was_never_used`, which was expected to fail, is now the Rust test `a_folder_keeps_its_validity_under_a_name_that_was_never_used`. The plain model of `candor-mail` no longer asks the product which renames raise a UIDVALIDITY. `a_deleted_folder_leaves_no_key_behind` uses one name for both of its folders, since each name now keeps a key | The same commands and assertion, and 200 more deletions. The model is stricter: a value rises if and only if that name has had a higher one. The count of keys is still exact. Checked by another: stricter. The rename is now shown on the model and not over IMAP |
| `keys_out_of_order_break_the_deletion_of_a_folder_rather_than_keep_it_going_for_ever` tries leaves with 0 to 7 more keys. With the new key for a deleted name, the search happened to find the forged one, and the deletion simply ended | Each must end in its first step, and at least one as before, with "out of order". No other error is allowed. Checked by another: as strict. Every case must end, and one must still give the old verdict |
| `test_a_number_that_only_a_silent_node_knows_is_not_used_again` is no longer expected to fail, and has moved to `test_members` | No step or assertion changed. Checked by another: the same steps and verdict |
| `test_a_removed_node_gets_no_link_to_one_that_missed_its_removal` also kills the nodes that know of the removal | A peer now tells of it, so the link would last only moments, and the expected failure would be a race. The same assertion. The case with such a peer is a new test. Checked by another: it now shows just the case that is still open, and the new test has the other |
| Two mends by the one who checked. `two_liars` asks the second liar for the reason only if the first follows it. `moving` counts the runs in which all disks lost a page towards its limit of excused runs, as `forced` does | Each only narrows what passes. Checked by another: both are stricter |
| † `forced` demands 20 runs with several liars, and fewer than one in twenty that lose a page. The model's searches of noticed restores do without the watch | Checked by another: stricter |
| † `a_copy_that_was_verified_before_the_active_knew_its_commits…` keeps the acker paused for 4 s, where it waited for the move to close | Checked by another: it no longer asserts that premise, but still fails if the copy does not verify again. *Outcome:* **restored.** It asserts that a verification begins and ends during the pause, and that a second follows |
| † `a_rename_onto_a_name_that_an_earlier_release_deleted…` passed with a fix that was then undone. It and its twin for a rename are now one test that is expected to fail | Checked by another: the same verdict, and the bug is a known issue. Only the deletion is still shown |
| † Tests of bugs that are fixed are no longer expected to fail: in `archive`, `mail`, `protocol`, `replica`, the simulator's `forcing` and `old_copies`, `test_bounds` and `RemovedNode`. `a_client_hears_from_the_server…`, `a_deleted_log_outlasts_a_crash` and the test of `user restore` have one more case each | Checked by another: the same steps and verdicts, or more |
| † Rigs follow the product. The simulator's archive says which pages it searched, and its coordinator counts broken watches. `CANDOR_SIM_SHIFT` is 0 unless set. The test of relayed calls fills their room from many accounts, since one no longer may. `Trio`, the LDAP tests and `leave_unseen` share functions with new tests | Checked by another: no limit or assertion changed |
| `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` skips itself if all its rounds stay within the bound | Same load, rounds and bound. When it passes the bound depends on the threads, so a lucky run must not count as a fix. Checked by another: the same load and bound, but it can now never fail CI. The skip must go with the fix |
| `long_queues_that_are_over_excuse_no_sync_that_takes_twice_as_long` is no longer expected to fail, and `a_deleted_log_outlasts_a_crash` has one more case | Each only demands more. Checked by another: stricter |
| `a_lone_active_rebuilds_on_an_operators_word_for_its_present_watch` runs in a cluster with an operator. `test_it_rebuilds_a_copy_on_an_operators_word` also wants a higher UIDVALIDITY | The word now begins a timeline, after which the replaced copy is set aside, and only such a cluster allows that. The same steps, and the checker still lets no commit be given up. Checked by another: the black-box test is stricter. The other keeps its steps and assertions, but let any copy be set aside, not only the replaced one. So it now also starts both nodes, and demands that no other is. Checked by a third: that only demands more, and waits longer than a diverged copy may stay |
| The simulator's check "never quiet" lets the ten quiet seconds end after its deadline, if one single event is all that happened in the ten before it: [bugs/one-tick-passed-for-a-hang.md](bugs/one-tick-passed-for-a-hang.md) | Looser by that one event. Any second one fails as before, and the ten seconds are still demanded. Checked by another: looser by just that event, which must come before the deadline. Whatever recurs still fails. Since narrowed to its cause by the second who checked: it excuses only the tick that an active takes when the leases end, which a patrol asks for of an idle copy whose replica wants none. If that tick does anything, the check fails as before. Seed 27,000,991 needs the exception, and passes. The narrowing only demands more. Checked by another: all that passes now passed before the narrowing. *Outcome:* kept. The one tick is right, and it must do nothing |
| `a_diverged_copy_supplies_a_page_before_it_makes_way` and `a_supplied_page_outlasts_the_loss_of_two_disk_caches` are no longer expected to fail. `a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good` and `a_diverged_copy_is_replaced_if_its_image_of_a_lost_page_was_given_up` look for the lost page when the copy is set aside, not at their deadline. `Sabotage::SetAsideAtOnce` also stops the reading of that copy | [Repair now gets the page from the log that was set aside](bugs/repair-did-not-read-what-was-set-aside.md), which both now demand. The same steps and deadlines. Checked by another: these are as strict, and the two that get the page back now also verify it. But reading what was set aside hid a copy that went too early from `a_diverged_copy_supplies_pages_before_it_is_set_aside`, `a_diverged_copy_supplies_a_page_that_nobody_had_missed` and `a_diverged_copy_stays_until_the_page_that_it_supplied_is_read_back`. They now demand that the page has been supplied at the moment when the copy is set aside |
| `forks_that_opened_one_epoch_at_the_same_place_wait_and_can_be_forced` shares its set-up with a new test | The same seed, steps and assertions. Checked by another: as strict |
| `no_uid_validity_comes_back_after_the_graveyard_is_lost` knows that the backed-up id was used by the value 3,489,660,928, where it wanted one within 10 of the source's | An account that far ahead now starts [beyond the clocks](bugs/uidvalidity-beyond-the-clock-came-back.md). The same steps, and the value must still be above the source's. Checked by another: where the highest id is lost too, it let a value just above the source's pass. That must now be above 3,489,660,928 |
| `test_a_removed_nodes_admin_token_opens_nothing` takes the token from the removed node's config, and is no longer expected to fail | It used that of `cluster.json`, which is now the operator's alone and must stay valid. Its old steps, on configs with one token, are `test_a_token_that_a_removed_node_shared_opens_nothing`, still expected to fail. Checked by another: the first is stricter. The second would also have failed if its configs had not been rewritten, so its set-up now demands that they were |
| In `uid_commands_and_searches_see_mail_that_was_not_yet_announced`, `UID STORE *` must reach the last message that the client was told of, and leave the new one unseen | It demanded [the bug](bugs/star-reached-mail-that-was-not-told.md), against imap.md. The same steps, and as exact. Checked by another: as strict |
| `a_search_that_meets_too_many_changes_proves_no_loss` gives its page 200 changes, not 2 | With 2 the page is now found: [bugs/busy-page-was-not-found-in-the-archive.md](bugs/busy-page-was-not-found-in-the-archive.md). With 200 it meets the new bound, and the same assertions hold. Checked by another: as strict, and it fails if a search that was cut short passes for whole. The bound that it meets is that of test builds, 100 |
| `test_a_lost_message_is_given_up_with_consent_and_the_archive_goes_on` also demands that `status` and `incidents` [say what was given up](bugs/given-up-pages-were-called-repaired.md). `test_a_user_gets_back_what_is_gone_and_nothing_else` demands more of its last refusal. The published shape has `pages_given_up` | Only added assertions, after all the steps. Checked by another: stricter |
| † No longer expected to fail: `a_page_is_found_that_only_an_old_set_with_a_hole_can_supply`, `an_owner_of_a_timeline_that_was_given_up_gives_nothing_to_an_earlier_one`, `a_new_timeline_raises_the_uid_validity_of_an_account_that_is_ahead_of_the_clock` and `a_new_timeline_repeats_no_uid_validity_that_was_just_ahead_of_it` | Their bugs were fixed. Checked by another: the same steps, and the second and the last demand more |
| † The simulator's copies read what their node has set aside, until its disk is replaced. Its check of sources allows that one in a cluster with an operator | [Repair does so](bugs/repair-did-not-read-what-was-set-aside.md). Checked by another: no other cluster may set a copy aside, and the checks of pages and of clients are unchanged |
| `a_paused_active_finishes_no_move_whose_new_copy_has_gone_since` and `a_fork_supplies_no_page_that_merely_has_the_same_version` share their steps with new tests | Only moved, by the one who checked the rows above. The same seeds, steps and assertions. Checked by another: as strict. That one's tightenings in the rows above only demand more |
| `test_postfix_takes_submission_by_every_kind_of_login…` lets Postfix's queue empty before it restarts a node | It failed once with a message twice. The restart had killed the node between saving and the `250`, so Postfix sent it again, as LMTP demands. The test is about logins, and asserts the same. Checked by another: as strict. The same logins, and still exactly five messages |
| The simulator's checker lets a change in doubt tell its folder's id, if no answer in that history has | [A false verdict](bugs/checker-did-not-know-a-selected-folder.md). Every later answer must agree with that id. Checked by another: it acts only on an id whose telling a forcing gave up, so all other histories are judged as before. It could excuse one wrong case: such a change reaches another folder of that name, whose own id no answer in that history ever tells. *Outcome:* kept. The old check gave a false verdict, and no answer in such a history could tell the two cases apart |
| `a_truncated_log_is_noticed_soon_and_once` truncates a second time, and is now `…once_each_time`. `a_page_that_every_copy_has_lost_is_read_from_one_that_was_set_aside` shares its steps with a new test | Checked by another: the first demands more, and the second has the same steps and assertions |
| `a_node_that_knows_no_archive_takes_no_older_one…` is now `…takes_none_that_the_others_do_not_find`, and goes through the whole joining. The archive's rig answers for two partners | Checked by another: the same three cases and verdicts, and one more |
| `a_higher_timeline_beats_one_that_it_never_knew…` gives the rule a noted commit, which the rule now reads, and has one more case | Checked by another: the same verdicts, but the cases without a noted commit had gone. The one who checked put them back beside the new ones, which only demands more |
| † 99500a8: `copies_move_under_every_fault` counts `PageLostToLies` and `PageLostBeyondHelp` together against its limit of one run in twenty, where it counted only the second | This is the second of the "two mends by the one who checked" above. Checked by another: stricter. The seeds and the limit are the same, and the sum is never less than the old count |
| `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` has 15 rounds of 128 senders, not 60 of 32, and no longer skips itself | The same bound, messages and bytes in all. It used to pass the bound narrowly and late. It now does so by 12 to 20 MiB in the first round, on one core or many, so it fails every time, and a pass fails CI again. The test of 3 rounds keeps its 32. Checked by another, by reading: as strict in its bound and its 19,200 messages, and stricter without the skip. But it is another load: its 25 MB in flight can alone explain the failure, and no test now shows the slow growth under 32 senders. *Outcome:* restored earlier, by `…does_not_creep_past_its_bound_under_32_senders` |
| `a_slow_bind_does_not_wipe_out…` and the tests of `slow_lines.rs` share their rigs with new tests | The same steps and assertions. Checked by another: as strict. The directory sends the same bytes in the same order, `contains_key` only follows the set's change to a map, and for the old delays the line's two new methods do what the defaults did |
| `a_swap_that_cannot_be_saved_is_never_acknowledged` deletes the draft before it puts a folder in its place | The draft now [stays beside the file](bugs/failover-waited-for-the-coordinators-file.md). The same fault and assertions. Checked by another: as strict. No test obstructed the file itself, so one was added |
| `a_segment_that_writers_wait_for_takes_few_requests…` allows 13 requests where it first allowed 10 | Its fix [was halved to save memory](bugs/writers-waited-for-a-slow-segment.md). Checked by another: it is looser by that much. Without the fix there are 19. *Outcome:* **not restored.** Ten requests take 8 MiB each, which breaks the bound on memory |
| `the_files_that_a_move_left_under_the_mount_point…` no longer sleeps, and adds a node that sees the copy first. `a_node_that_knows_no_archive_takes_none…` also refuses a time 8 ms off | The archive is now told by a file in it, and by the very same time. Checked by another: both are stricter |
| `a_folder_does_not_get_back_a_use_that_another_has_now` gives the folder two uses | Checked by another: stricter. Both old outcomes remain, and a partial overlap is added |
| `mail_that_left_out_copies_took_after_a_restore…` shares its steps with a new test, and saves a backup of etcd among them. `a_forcing_of_a_copy_that_the_last_left_out…` has two more cases | The same faults and assertions. Checked by another: both are as strict |

## Since 633bdd2

| change | why, and how strict |
|---|---|
| `a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good` and `…_if_its_image_of_a_lost_page_was_given_up` take the first seed in which the dead copy has kept the page's log, not seed 0 | They demand that the page comes back from that log, which the set-up kept only by luck: at 633bdd2 one or both failed on 4 of 8 other seeds. In 20 runs they failed exactly when no segment held the record. The choice is made before the steps under test, which are the same |
| `two_whole_copies_go_on_beside_two_empty_ones_after_a_restore_in_a_move` is now `…_wait_beside_…`, and scripted | It was one random seed that was expected to fail, and any change in the size of a record gave it another schedule. The wait is right, and is in the fault model, so the test now demands it |
| Checked by another: the first row is as strict. The scripted wait had dropped the demand for the reason `NewFolders`, so any stall passed | That demand is back |
| `MountedCase.start_nodes` (so `test_block_devices`, `test_power` and `test_outside_lies`) and `test_restarts.Switchover.test_it_passes_over_a_disk_that_has_lied` delete `disk-lies` | They relied on the bug that a restart cleared a liar's name, and now get just that. No assertion changed. Another checked the deletion while it was in one test, before it moved to `start_nodes` |
| `test_storms.FewLies` has a restart at its end | Checked by another: stricter |
| Tests that start nodes from `candor init` pass `--allow-unconfirmed-reads` and `--allow-cleartext-etcd` | Both are now refused without consent. No assertion changed |
| Expected failures whose bugs are fixed are unmarked: in the store's `set_aside` and `stray_roots`, mail's validities, the archive, MIME, Sieve, admission and the simulator's forcings | The same steps and verdicts, or more |
| `format_3_is_written_byte_for_byte` has a fixture with fingerprints | The old one is kept, and must still be read. Checked by another: stricter |
| `a_foreign_copy_is_left_alone_however_little_of_it_there_is` lets foreign roots be salvaged if every other file is empty | **Weaker in that case,** which has the very bytes of two stray roots in an empty copy. Checked by another: a root with any one foreign page, log or map is still refused, so no mail is overwritten. *Outcome:* kept. No test can demand two answers for the same bytes |
| The fuzzer `mail_pages` takes its forged pages' fingerprints out of the map | Otherwise they would not reach the mail code |
| `the_same_copies_fail_over_if_their_active_died_and_the_coordinator_only_restarted`: two of five now wait, and fail over within the same 5 s once a third is up | Checked by another: **weaker in liveness,** by design. It cannot be told from an unseen restore. *Outcome:* kept. The old demand would also fail over after an unseen restore |
| `old_copies_do_not_fail_over_after_a_restore_…` and `a_deposed_active_does_not_go_on_with_an_empty_copy_…` run both kinds of restore, and fail without the votes | Checked by another: stricter |
| `a_lone_active_whose_watch_has_broken_says_so_…` and `a_lone_active_rebuilds_on_an_operators_word_…` kill a third node | With a majority there is no wait to test. Checked by another: the same assertions, but the first no longer shows that an empty copy alone is enough. *Outcome:* kept. The old steps have a majority, and so no wait to end |
| `force_after_left_out_copies_went_on` asserts the new wait, and makes its fork by an operator's wrong word | Checked by another: stricter |
| `test_it_rebuilds_a_copy_though_etcd_has_restarted` (four nodes, expected to fail) is replaced by a test with five | The wait stands for four, and `test_it_rebuilds_a_copy_on_an_operators_word` asserts it |
| The archive's `mounts.rs` is deleted with the guesses that it tested | `labels.rs` has its refusals, and its three expected failures pass there. Checked by another, by the tests' names: no unit test is left for the loss of both descriptions. *Outcome:* restored earlier, by `an_archive_that_has_lost_both_descriptions_*` |
| The tests of an emptied archive demand a refusal until `begin --anew`. Those of uploaders fail by the label, not by a partner's time | Checked by another: stricter, and the same limits |
| `only_the_times_that_a_wrong_clock_makes_doubtful_are_refused` marks the archive complete. `a_search_that_meets_too_many_changes_proves_no_loss` has a gap in the log. `StalePages` and two tests of lost pages first wait until no log is kept for the archive | Each set-up relied on a bug. Checked by another: as strict |
| `what_an_earlier_release_uploaded_after_a_restart_is_not_misdated` has the election that a restart brings | Checked by another: it **covers less** than the expected failure did. The rest is a known issue. *Outcome:* restored earlier. The test also uploads before the election |
| `test_the_last_mail_of_an_active_that_dies_without_etcd_is_restored` (new) pauses the active, and kills it once a passive has the record | It failed once in its set-up. The same assertion. Not checked by another |
| `test_a_restore_waits_out_seconds_of_slow_down` (new) begins its 503s at `/db1/`, not at `db1` | Those letters occur in signatures, and opening an archive fails fast on purpose. Checked by another: as strict |
| Four tests of UIDVALIDITY, and the simulator's judge of it, follow the stamped counter | Checked by another: as strict, for the new rule |
| `a_name_that_is_no_longer_listed_still_bars_lower_values` went with its list. The test of a listing's old bytes only reads them. That of receipts counts the level's record | `no_name_falls_after_more_of_them_than_are_remembered` covers the floor. Not checked by another |
| The tests of a put-off redirect and of a wrong clock moved to `test_outbox`, and expect `250`. That of the drop after four hours is deleted | Checked by another: as strict. The replacement had no relay that stays down, so that was added |
| Two tests of a purged source became `a_purge_of_any_size_…_is_put_back`. `keywords_that_a_maildir_cannot_name_are_migrated` is deleted | Checked by another: stricter on the bytes, but the mail need no longer stay visible. No code could pass the deleted one. *Outcome:* kept. The mail must return byte for byte |
| `test_a_token_that_a_removed_node_had_fetched_for_another_opens_nothing` is replaced by a test that no token is given. A refusal in `test_tokens` is 403, not 409 | The old set-up needed the bug |
| Sieve's tests of loops demand no redirect and a kept message, not an error | Checked by another: two had become weaker, since cases that must be sent passed on an error too. Both are tightened |
| The tests of outvoted clocks moved to `host::clock`. MIME's stored form differs in its version byte | Checked by another: one compared only hours, so a test with an exact value was added. The others are as strict |
| Three LDAP tests demand "try again" for an app password in an outage. One waits until slapd has stopped | Checked by another: stricter |
| The simulator's account of a disk's log follows backups, rollbacks and wipes | It kept the segments of a replaced disk: [a false verdict](bugs/checker-kept-the-segments-of-a-replaced-disk.md). Checked by another, by reading: it no longer counts segments that are gone |
| The simulator's ending still allows 30 s, but stops that clock for up to 60 s while a diverged copy is asked for a page that rotted on every disk | Checked by another, by reading: **looser in that one state,** in which a scenario demands a wait of 50 s. Any other wait fails as before, and a test shows that. *Outcome:* a later row has mended it. The excuse is gone |
| `a_write_that_both_files_lose_is_noticed`, an expected failure that nothing could pass, gave way to `test_lost_orders` | Checked by another: **narrower,** since it covers drains only. The rest is a known issue. *Outcome:* restored earlier. `test_lost_orders` also has a rebalancing and a growth |
| `pause_a_closing_move` waited for the new copy to be deleted, which the fix prevents. It now demands that the copy stays | Checked by two others: as strict |
| `test_no_node_number_is_used_again_after_an_unseen_restore` no longer demands that the first number is 4 | Checked by another: as strict. It refuses 4 and the number that was used |
| `a_copy_on_a_forgotten_timeline_gives_up_an_earlier_releases_placement` gave way to the whole-cluster `unraised_forcings` | Checked by another: stronger in kind, but it has one seed, and its forcings are a day apart, not 20 s. *Outcome:* **partly restored** earlier. `force_twice_apart` has other gaps, but still one seed |
| `the_map_of_200_gb_fits_in_the_64_mib_of_a_copy` fills a hundredth of the map, with a version for each page | Checked by another: the same bound, at the worst case |
| Tests of waiting behind a long change have a waiter that still waits: a CREATE, a STORE, or a delivery near the quota. `long_changes::finish` lets a STORE take one step | Checked by two others: three had become weaker, and are tightened |
| Four tests of lost leaves choose their leaf by the new layout | Checked by two others: as strict. No test has a lost leaf of flags stop a half-made STORE. *Outcome:* **restored,** by `test_a_lost_leaf_of_flags_that_stops_a_store_costs_no_mail` |
| The test of an account that a fast clock added raises the level before the new timeline, and is no expected failure | Checked by two others: **narrower.** Going back to before the raise has tests of its own, without a fast clock. *Outcome:* no longer applies. No cluster serves at the level before that raise |
| `writing_zeros_over_an_unreadable_block_loses_committed_log` draws only ambushes and read errors. It passed, but searched for ten minutes | Checked by another: the same verdict, and the unbroken product meets that mix too. It no longer shows that the general mix finds this bug. *Outcome:* **not restored.** The general mix took ten minutes to find the bug, and a pinned seed would lose it at any change of course |
| `test_pipelines` leaves `* OK Still working` out of both transcripts | Checked by another: that line depends on time alone. All others are compared exactly |
| The harness knows a node by its process's number and start time | A node was killed by no step of its test. The likely cause: another test's clean-up, whose dead node had had that number. No assertion changed. Not checked by another |
| `test_fixtures.GoingBack` waits for the newest level | It follows the format. Checked by another: as strict |

## Since 0.2.0

| change | why, and how strict |
|---|---|
| The simulator's `growth` gave stopped movers a successor, after seed 5494 failed | Checked by another: **less strict**, since the product had no such successor. It is taken out, [the product is fixed](bugs/released-slots-had-no-owner.md), and the seed is pinned. *Outcome:* restored in this very row |
| `they_wait_too_if_the_coordinator_went_back_unseen` failed, and was made to accept either wait | Checked by another: **less strict.** It now sets who reaches etcd first, and expects one wait for each order. *Outcome:* restored in this very row |
| `copies_on_a_forgotten_timeline_yield_though_the_coordinator_was_restored` gave way to `two_forcings_that_a_restored_coordinator_cannot_order_wait_for_an_operator` | The old one demanded going on in a state that equals one which sets newer mail aside. Checked by another: as strict |
| The simulator's `start_chore` waits for applied log, as the admin API does | It hung seed 2134129323. Checked by another: as strict |
| The tests of repairs that hold up reads, of a greedy account, of overload and of a third restore are no longer expected to fail | Only the marks went. The model of admission also reports slow calls, as the host does. Checked by another, but for the last: stricter |
| `test_storms.FewLies` asserts `disk-lies` as soon as the name shows, and does not wait for it | Stricter. Checked by another |
| Two tests of freeing pages use bodies of whole pages, and the simulator's `converting` rises to level 4 | Tails now move. Checked by another: as strict |
| `traffic` does not count the write of a page that its transaction frees | No fault test. Checked by another: **looser**, so its figure for packing holds on a busy database. *Outcome:* **not restored.** It is a measurement, and the test says that it holds for a busy database |
| `test_no_user_is_restored_to_a_time_within_a_long_change` now demands all the mail, not a refusal | Checked by another: stricter |
| `no_link_leads_out_of_a_maildir` and `test_migration` expect a link or a clash of names to be left out or mapped, not to fail the account | Checked by another: **weaker**, and they hid two new faults. `a_message_that_has_become_a_link_stays_here` and `either_of_two_namesakes_*` close that. *Outcome:* restored in this very row |
| The tests' relay inflates what mbsync compresses | Its checks had gone blind. Checked by another: as strict as before |
| Tests of LMTP expect the id, those of IDLE the line every two minutes, and the simulator takes `Expunged` for `Done` | Checked by others: as strict, or stricter |
| `a_daemon_that_has_come_and_gone_is_counted` spins until its own count shows a second of CPU, not until `ulimit -t` ends it | No fault test. It failed once under load, probably since that limit goes by sampled ticks. Checked by another: as strict |
| `test_returned_space` and `test_erasing_returned_space` began again whenever the active changed | Checked by another: **the loops hid a real stall**, and [giving space back is now off](returning-space.md#off-by-default). Each makes one attempt again, with the switch on and its active on tmpfs. Checked by a third: the limits and checks are the first ones, but **no test has an active that punches holes on ext4**. *Outcome:* a later row has mended it. But these tests now run on ext4 in memory, so none meets the stall of a real disk, which is a known cost of that switch |
| `test_tails` kills whichever node is active | Checked by another: it had gone from three kills to two, and has three again |
| The POP3 client records a QUIT that was cut off with its real error | Checked by another: right, and as strict |
| The POP3 client's listings say that they cannot show `\Deleted` | `test_features_under_faults` reported "wrong flags": amid another session's QUIT, IMAP showed the flag, and then POP3 "showed" none. POP3 has no flags, so the client had made that up. Presence, order and all other flags are checked as before. Checked by another, who replayed the record: as strict |
| `vacation_answers_only_personal_mail_from_people` expects 604,800 seconds, not 7 days | No fault test. Checked by another: the same time, so as strict |
| Two tests of cold damage wrap the log first | [The read-back came before the scrubber](bugs/read-back-came-before-the-scrubber.md). Checked by another: stricter, since it can no longer do the scrubber's work |
| `Writes.lose_on` also empties the caches first, and spoils all copies at once | A read-back in between could repair. Checked by another: the same damage and assertions |
| Tests of `test_sources` and `test_tools` read through `read_copy`, which makes the damaged copy the active again | Checked by another: as strict. Every read must be served and right, and the old tests did not forbid a move either |
| The three tests of returned space pause the coordinator while they wait for an erasure | A new active puts that off, as the manual says. Checked by another: the same limits, but **narrower.** They no longer fail if the erasure itself moves the active. Not mended. *Outcome:* a later row has mended it. They no longer pause it |
| `a_run_takes_few_calls` demands each answer's exact last line | No fault test. Checked by another: stricter, but it had stopped demanding the CRLF. That is mended |
| The suite gives the property tests one seed | None had failed. Checked by another: a run has as many cases, but **further runs try no new ones**. *Outcome:* kept, so that the suite fails only for a change. `scripts/fresh-seeds` draws new ones |
| The drivers of `test_spread_benchmark` rest in their last second | Checked by another: that took a fifth of the load away. They have five seconds of it again |
| The benchmark asks for an inbox's first UID, and no longer demands 1 | UIDs skip after a cold start. Checked by another: a lost first message still fails the count |
| `test_members`, `test_roles`, `test_runner`, `test_restoring_while_growing`, `test_features_under_faults`, the plain model of a mailbox and the test of SELECT gained checks or load | Checked by another: none lost any |
| `test_aliases.Renames` waits until the account is available, and compares the API's answers, not those of `user show` | No fault test. Checked by another: the same equality, but not of what the command prints. *Outcome:* **restored.** It compares what the command prints too |
| The simulator counts a disk as harmed until the record names its new folder, after `cluster` seed 29 hung | Two new folders are a documented wait. Checked by another: right, but **narrower.** Random runs have no second harm in that window. *Outcome:* a later row has mended it. A second disk is harmed again |
| The simulator shows the watch among three nodes once a folder is new or unnamed | Checked by another: no assertion is weaker. It does not model how the host hands the watch over, and so missed a fault of `vouch`. A black-box test covers that |
| The model `deposed_active` is rewritten, without `with_one_acker_a_restart_loses_mail` and `two_rules_back_up_the_promise` | They tested a loss that is fixed, and two deleted rules. Checked by another: stricter on the whole, but **only the simulator now has unanswered swaps and a superseded active's promise.** Dropping one guard with its mutation opened a loss among five nodes, which is fixed. *Outcome:* restored earlier. The model has late swaps and a superseded active's promise |
| `no_uid_validity_comes_back_after_the_graveyard_is_lost` first creates a folder | It failed once folder ids skipped after a restart: the value was 256 higher than it pins. The new folder takes that skip. The assertions are unchanged. Not checked by another |
| `test_retention.Holds` confirms the accounts before its last deletion, and `ids_outlast…` creates its folder before the skip | Deleting now waits, and folder ids skip. Checked by another: no assertion was removed |

## Since 0.3.0

Unless a row says otherwise, someone who did not make the change has read the old and the new text.

| change | why, and how strict |
|---|---|
| The simulator always shows the watch, judges the history of a run that hangs, and harms a second disk again | Stricter |
| The simulator's operator repeats a forcing after 20 s | **Less strict** at first, since it excused any fork. It now repeats only one that was cut off or undone. *Outcome:* restored in this very row |
| The simulator's check of room believes a suspect disk's own count | **Slightly less strict.** The old check blamed a right release of log. *Outcome:* **tightened.** It does so only if a segment on that disk was too short after a write that the disk had confirmed |
| `log_that_the_archive_lacks_*` and `the_active_stays_until_its_node_starves` end their fault before the last checks | As strict: that is after their own assertions |
| `a_last_block_that_stays_unreadable_*` stops the nodes cleanly | **Narrower**, since a crash now makes it wait. The crash has since got a scenario of its own. *Outcome:* restored in this very row |
| A scenario of a deposed active has an old disk in place of an empty one. In another the operator vouches | The empty case is in `emptied_copies`. The second does not assert that the word was needed. *Outcome:* **restored.** The second asserts that the copy gets no log before the operator's word |
| Two assertions in `failover/rule.rs` expect a wait between two forcings | Stricter for safety. They asserted the bug |
| `a_release_wakes_idlers_*` settles after its restart | As strict |
| The test of mail kept in doubt stopped asserting that it goes | **It hid a bug.** The assertion is back, and the bug is fixed |
| Tests of the archive expect refusals: between two histories, past the mark, and before undated changes | They asserted bugs. At first one no longer checked the plain restore, and the rig marked times unasked. Both are mended |
| Tests of hidden mail order its destruction, and an export names it | As strict: the same days, and an exact list |
| Tests give the consent that `put-back` and `node remove` now need, and confirm the accounts after a restore | As strict about mail |
| Tests of expiry no longer rely on `none` leaving a usual name its use | As strict |
| A forced database keeps no migrated UIDVALIDITY unasked | Stricter. It asserted the bug |
| `test_a_copy_that_changes_disks_is_seeded_anew` is gone | It asserted the bug. `test_changing_disks.InService` asserts the opposite |
| `test_namespaces` allows `* OK Still working` before a `BYE` | As strict: nothing else may come |
| Five tests of what waits for level 4 start at level 3 in the stand-in, and roll through two builds | As strict. It broke `test_growth_under_faults`, which is mended |
| `exact_patches_alone_and_the_log_alone_*` lets the damaged active lose its role | **Less strict.** The role may go only for bad pages, which is by design. But the test no longer shows that the copy was mended while it was the active, so a source that fails only actives could pass. A further scenario now has each source mend a copy that stays active. *Outcome:* a later row has mended it |
| `a_passive_that_was_away_counts_again_while_the_coordinator_is_full` gives the first delivery after the pause 1.05 s, not 50 ms | **Less strict** about time, once. It is the cost of waiting for a third party, and the fault model states it. Every later delivery keeps its 50 ms. *Outcome:* **not restored.** With a full coordinator and three nodes, no reply is safe before the wait for the third has ended |
| The simulator's operator forces a run that ends waiting beside two empty copies, after a restore of etcd amid a move | **Less strict.** Such a run used to fail as a hang. The excuse does not ask whether a fault emptied those copies, so it would also cover copies that the product had emptied or never filled. A run that may be in that state gets up to 10 s more. It now asks that a fault replaced that disk, or made it lie. *Outcome:* a later row has mended it |
| A simulated run that waits for a discarded folder is forced on, and read to its end | Stricter. It used to end early |
| `test_the_other_half_fails_over` and both `an_interrupted_forcing_goes_on_*` were expected to fail, and are gone. Tests now demand those waits | **A weaker promise, not a fix.** The product waits as before. The tests are stricter for safety. *Outcome:* **not restored.** The product still waits |
| `test_fleet_restore` makes its plan while the source still runs | **Narrower.** It checks the same mail. But after a real loss the source is gone and logins wait, and these tests no longer go that way. `test_unnoted_orders` does, with one database and no faults. Since mended: the source is destroyed first again. *Outcome:* restored in this very row |
| `test_a_lost_leaf_of_subscriptions_*` spoils the leaf again until it stays lost | As strict. Only the fault is repeated, each answer meanwhile must be right, and the verdicts on the salvage are unchanged |
| `a_deposed_active_whose_clock_stands_almost_still_*` counts a held reply as given | As strict. Only replies to changes that the active had already answered are held, and a further one would raise the count |
| Five places that put etcd's files back also raise the nodes' stamps | As strict. Else the nodes would notice the restore, and the defences behind that would go untested |
| The harness spoils a log's twin along with the log | As strict: the same bytes are lost. These tests do not try damage to only one of the two files |
| Two tests of forcing after a wipe of etcd confirm the accounts before they log in | As strict about mail. `test_unnoted_orders` demands the wait |
| `test_each_message_of_a_half_done_move_*` accepts differences | As strict: the same messages, and it names the only difference that is allowed |
| The test of a restore to before a hold expects that hold back | Stricter. It asserted the bug |
| `test_growth` asks for its accounts' homes over 64 connections | As strict. That is only how it looks, and its load and faults are unchanged |
| `a_folder_keeps_its_validity_however_many_*` uses twice the names, and 50 renames | Stricter. It is still expected to fail, and its old case is now a test that must pass |
| `skips_never_use_up_a_folders_uids` expects a quarter of the UIDs to be left, not half | As exact, but **a smaller reserve**. That is the cost of letting each further skip go further. *Outcome:* kept. It is exact for the product's rule |
| `no_uid_validity_comes_back_after_the_graveyard_is_lost` adds the skipped ids | As strict: the value is still exact, though the count of skips is the product's own |
| The router's test of a change that only waited is no longer expected to fail, and gets a further answer, `FoundBusy` | As strict, for the new protocol. Its old steps still end in doubt, which a new test demands |
| The test that an idle database replaces an old pack now counts a page's versions in all packs | Stricter. It allows one round, not two, and checks that kept times still restore |
| A migration from a source that hides mail from POP3 ends as `identical`, not `renumbered` | As strict. The report must still name that mail, and the next test compares the UIDLs |
| The fuzzer of POP3 allows the mark of a withheld message among stored UIDLs | As strict: it allows just that one value |
| The mailbox's model and the simulator expect `FolderCreated` | As strict. The model also checks the folder's id |
| The simulator holds replies for a third party, asks the archive for its end, and shows a copy the watch at its opening and at each new record | As strict: no verdict changed. Seeds take other courses. Seven scenarios that stop the notes also tell no third party, so they keep their old faults. Its archive always answers at once |
| The model of a deposed active has late swaps and partial refills. That of vouching has an operator's word and an archive | Stricter. The old steps are unchanged. Its archive has all mail at once, which no real one has |
| Tests of returned space no longer lead from tmpfs or pause the coordinator, and racing sessions no longer repeat a search | Stricter |
| Tests of fixed bugs are no longer expected to fail, and several have more cases | Stricter |
| `test_odd_text` searches for `OR DRAFT TO`, not `TO` | As strict, since no message is a draft. That form once overflowed a count, and other cases still try the plain key |
| Two scenarios in `unraised_forcings` expect `TwoTimelines`, and a forcing that keeps the later mail | As strict about the wait and the mail. The way out costs more: it is a forcing, where an operator's word was enough |
| The roll in `test_features_under_faults` allows packed tails from level 4 on | Right for that level. It also replaces two settings that 0.3.0 writes itself. That is as strict, since the config ends with the same values |
| `test_known_issues.RemovedNode` also deletes `members-b` | As strict. Else the removed node would know of its removal, and the test would pass for no reason. Its hung read is now given up after 30 s, which is longer than the test looks |
| `test_deleting_on_full_disks` was skipped if its expunge filled a page file | It was **less strict**. The skip is gone. *Outcome:* restored in this very row |
| `test_it_frees_room_in_a_cluster_that_never_had_a_hold` no longer lets another program fill the disks | **Less strict.** Its old case is an open bug: deleting then makes no room for new mail. It was kept as an expected failure, which passed in one run of seven and was removed. The bug has since been fixed, and the test has its old case again. *Outcome:* restored in this very row |
| `the_map_of_200_gb_fits_in_the_64_mib_of_a_copy` was expected to fail, and is gone | The map now comes out of the cache. **Narrower:** the new tests check only the arithmetic. A cache that is too small still passes the bound, and its test passes instead of being expected to fail. *Outcome:* **not restored.** A cache that is too small is still a known issue |
| `a_large_batch_goes_on_beside_a_copy_too` must now pass | Stricter, since it checks the bytes too. A batch of 1.8 MB is still expected to fail |
| The model of accounts' lives no longer excuses overdue Trash or believes LIST, and has three more steps | Stricter. Its seeds take other courses |
| `no_uid_validity_comes_back_after_the_graveyard_is_lost` has two more cases, and demands a higher value where any other would do | Stricter |
| The rig of three copies can collect internal errors | As strict. Unless a test asks for that, one still fails it |
| `test_no_ring_sync_on_*` delivers on after its five messages until one write has gone through the ring | XFS takes one only within a clock tick of the last, and commits have become slower. The assertions are the same, so it is as strict |
| The two expected failures of `test_unnoted_orders` expect a refusal, and repeat the order after the outage | **Less strict.** They rightly demand that an order in an outage is not confirmed. But their last check now judges only the repeated order. One that is in force, was refused and is not repeated can still be undone unseen, and **no test shows that any more**. *Outcome:* restored earlier, by `test_an_order_that_got_503_and_was_not_repeated_outlasts_a_restore`, which is expected to fail |
| Five other tests expect 503 for an order while etcd or the archive is away | As strict about the order's effect, for a changed promise. The fleet's test takes any refusal, and does not check that its order was in force. *Outcome:* **restored.** The fleet's test demands the exact refusal, and that the order is in force |
| `test_known_issues.MissedRemoval` is gone. `test_members` expects `node remove` to fail until every node has saved it, and no link after that | **Narrower.** The old steps still give the removed node a link, which is now a row of the fault model and has no expected failure. The new test looks only once the absent node has been told. Stricter about the command. *Outcome:* replaced. [No design can pass the old steps](two-limits-checked.md), and two tests show what that link carries |
| `test_the_list_of_accounts_ends_all_the_same` is gone, since its steps no longer make two accounts of one name | **Narrower.** It guarded against a `user list` that never ends. An account can still be listed under another's name if a forcing undoes both records of a rename, and no test goes there. The tests that remain are stricter. A second reader agrees, and it is not mended. *Outcome:* restored, by `test_a_rename_of_which_both_records_are_undone_is_repeated`, which lists the accounts once they are confirmed |
| `a_forcing_outranks_two_earlier_ones_that_it_never_knew` gives way to a test of descent, and to `rival_timelines` | Right, since numbers no longer decide where the record lists its timelines. **Narrower:** they still do if it has no list, and that open bug has no expected failure now. *Outcome:* restored. `a_copy_with_a_forcing_that_an_earlier_releases_forcings_never_knew_is_kept_too` now passes |
| `test_mail_that_both_disks_forget_*` is renamed, and kills etcd instead of deleting its notes | As strict, with a real fault. It is still expected to fail |
| Three tests of `test_sabotage`, and `test_forgotten_handovers`, also delete the nodes' saved commit positions | As strict. Else the database would wait, and the defences behind that would go untested |
| `test_known_issues.SharedSecrets` has moved to `test_shared_secrets`, where consent no longer covers missing link keys | Stricter. The old token must also stay dead after a restart and on an emptied node |
| `test_fleet_restore` destroys the source before its plan, and confirms each database before it reads | This mends the earlier "Narrower" row. It confirms without asking whether that was needed, so it would miss a needless wait. *Outcome:* **restored.** It confirms only if its own clock shows that the plan may have come too late |
| `assert_mail_from_junk_returns_after` and `test_hidden_mail_exits` expect exit 1, and then pass `--with-undecided` | **Less strict** for two cases from Junk: that mail used to return unasked, and now needs the operator's word. It hides no loss, since the command must fail until then and the same mail must return. *Outcome:* kept. The promise has changed, and the test is exact about the new one |
| The tests of a restored outbox and of equal headers in POP3 are replaced | Stricter. Both asserted a bug. The mark of a repeat is still checked, though only for redirects that the relay had refused |
| `test_fixtures.Interrupted` claims the archive for both fixtures | Stricter: a flush must first be refused, and change nothing. An upgrade from 633bdd2 now takes that further step |
| `test_no_delivery_waits_on_*` waits behind an EXPUNGE, not a COPY | As strict. Its mail now passes a COPY. It demands the same replies, and that neither message is stored |
| `mail_passes_a_long_rename_*` demands that filed mail finds the new names, while an APPEND still waits. Its helper finishes a second long change, and the mailbox's invariants know of one | Stricter. The first change must still be under way. A second batch has the same allowance for its uploads as a first |
| Two former expected failures in `unique_ids` call the survey and raise the floor themselves | **Narrower.** They show the parts, and would pass if the server never called them. That is left to `test_validity_marks`. A value in the last quarter is still expected to fail. *Outcome:* kept. `test_validity_marks` shows that the server calls them |
| The tests with 4,096 names are unchanged, but no longer reach the shared keys | As strict together with `no_name_falls_that_a_small_quota_left_*`, which does |
| A diverged copy must stay for 4 s, not 50, and be gone by 30 s, not 120. The ending's excuse for it is gone, with its control | Stricter about the wait. The shorter stay follows the product, and a new scenario demands the page from the files that were set aside |
| The simulator's ending waits for the scrubbers' passes, and in runs with short-lived log for the zeroing, before it demands quiet | **Less strict** about time. A pass gets what its size needs and 10 s, and zeroing 6 s and 1 s for each MiB, on the slowest clock. Other work that ends within that time goes unseen. Work that never ends still fails. A third of stormy runs now have short-lived log, so seeds take other courses. *Outcome:* **tightened.** Uploads have their old limit again, whatever the scrubbers take, and no commit may come later than the old check allowed. Other work can still hide in the zeroing |
| The checker of sources forgets segments that are missing at an opening | **Less strict.** It does not ask whether a fault took them, so it would also excuse a segment that the product had failed to make durable. A removal that the product asks for is judged as before. A second reader agrees, and it is not mended. *Outcome:* **restored.** A missing segment fails the run, unless the disk had confirmed a write of it that never landed |
| That checker counts log as let go while its segment is being removed, and a torn page as had once the copy has written it again | **Less strict** in those two cases. The second goes by the version that the write claims, and holds for all later writes of that page. The rule for a last source is unchanged. Stricter in that it now judges zeroed log. *Outcome:* **tightened.** Only the first write after the torn read counts. The first case stays, since the copy has decided by then |
| The checker of histories tries short, limited searches first | As strict. They accept only orders that the full search allows, and only a search without that limit rejects. An undecided history still fails |
| The excuse for waiting beside two empty copies asks that a fault replaced those disks, or made them lie about their logs | Stricter. This mends the earlier row, though it asks only whether the fault could have emptied them |
| The simulator's operator waits for a loss to be shown before it repeats a forcing that was cut off | **Less strict** about time, by one bounded wait. It still gives up nothing that the first order kept. *Outcome:* kept. No operator can repeat an order before the command shows a loss |
| The scenarios' `make_active` repeats its order once the first active has left | **Less strict.** The limit is still 1 s, but a switchover that ends at the wrong copy now passes in every scenario that uses it. It does not ask why the third took over. A second reader agrees. Mended in the last section. *Outcome:* a later row has mended it |
| `the_mail_of_the_first_seconds_without_a_copy_*` fills both rings, and pauses after each delivery | The assertions are the same. **Narrower:** the load is gentler, so it no longer tries a burst. A second reader agrees, and it is not mended. *Outcome:* **restored.** The burst is back, and fills both rings |
| The simulator holds replies at the active's node, and its third parties save positions | As strict: no verdict changed. Those saves are whole at once, and its lying disks never drop them |
| The model of third parties is rewritten, with crashes and activations | Stricter about loss: it keeps its three mutations and adds five. "The client gets its reply" became "no party that has failed holds up a reply", since crashes can now go on for ever |
| The storm's benchmark sends no new mail to a quarter of its users, and times their reads apart | Stricter: two more verdicts, at the same limits and rates. Its figures cannot be compared exactly with earlier ones |
| Both `test_it_frees_room_*` let another program fill the disks, and must pass | Stricter. This mends the earlier row. The one with a hold asks for 2 MB within the usual time, as its sibling does, where its expected failure asked for 20 MB within 3 s |
| `exact_patches_alone_and_the_log_alone_*` has a further scenario, in which the damaged copy must stay active | Stricter. This mends the earlier row |
| `test_they_give_their_room_to_a_disk_that_fills_*` expects the twin to shrink to 12 MiB, not to vanish | As strict, for the new design. Stricter about its return, since it must equal the log |
| The tests of returned pages flag their buffers, and mail that guesses its page's number must get no hole | As strict, with the same counts. The second asserted the bug |
| `test_old_log` moves its clock in three jumps for each hour | As strict. The limit is the same, and fewer hours fit in it |
| IDLE with no folder selected is expected to make one call, not none | As strict. It now checks the login |
| Tests of fixed bugs are no longer expected to fail, several tests and models have more cases, and others follow changed signatures | Stricter, or the same |
| The earlier change to `test_no_ring_sync_on_*` has now been checked | As strict. It still demands a write through the ring, and the sabotage must be caught |
| The checker of sources lets the log before a checkpoint go if a start has made a torn page right from the log after it | **Less strict,** in that one case. Checked by another, by reading: the exception needs a torn read, and then a write of a logged version that is not before the checkpoint. *Outcome:* kept. The old check blamed a right release |
| `test_a_node_without_etcd_has_the_new_level_*` expects that node to ask for etcd, and renames through another | A cluster's first rename now needs etcd, and only the new level asks for it. Checked by another, by reading: it still tells the two levels apart, but no longer shows a rename succeed through a node without etcd. *Outcome:* no longer applies. The test asks the node for its level |
| Tests of withheld POP3 mail give `--uidls-from`, and a deleted folder's older mail is expected as undecided | They follow the product's new rules. Checked by another, by reading: the same mail is demanded. **Narrower:** withholding by the keyword's name alone left the product, and a test that is expected to fail shows the gap. *Outcome:* replaced, by `test_pop3_waits_until_a_pass_names_the_keyword` |
| `test_patch_that_is_itself_lost` counts its own page's three faults, and allows others only on its neighbours | It failed in 2 of 18 runs under load, because a dropped write had also covered the page before. Checked by another, by reading: as strict for its own page. **Less strict** for others, since it takes any unbroken run of neighbours. *Outcome:* **restored.** It demands exactly three faults, all on its page. It chooses one whose neighbours are never written again |
| `test_amid_catching_up_does_not_get_a_sound_disk_accused` cuts the power again, and later, if none of its three cuts met a write of the log | A copy now takes longer to open, so the test sometimes found its own fault missing. The cuts and assertions that it had are unchanged. Checked by another, by reading: as strict. The first three cuts always run, and the fault must still be seen |

## Spoiling a page on several disks

| change | why |
|---|---|
| Tests that spoil a page on several disks empty the caches beforehand too. Two of them also verify the database, and repeat the fault until it has taken place | [The fault sometimes missed](bugs/a-test-did-not-lose-its-page.md). The assertions are unchanged, but in those two the verification meets the damage first. Checked by another, by reading: as strict. The same bytes are spoilt, and the fault is now known to have taken place. In `test_salvage` a client still meets a lost leaf first |

## Tests that failed now and then

| change | why |
|---|---|
| The nodes of `test_dozing_links` each have a file system of their own | [Other tests' writes kept the links awake](bugs/tests-shared-a-busy-disk.md). Checked by another, by reading: the same faults and limit. **Narrower:** those file systems are in memory, so the 3 s have no real sync in them. `test_failover` times those. *Outcome:* **restored** for root. The file systems are ext4 on the machine's disk, so the 3 s have real syncs in them. Five runs took 0.83 to 0.87 s |
| `test_ack_before_sync` ignores the twin's syncs, and hangs only those of the database's other files | [It sometimes hung a new twin's own sync](bugs/a-sabotage-was-hidden-by-a-new-twin.md). Checked by another, by reading: as strict. The log's sync still hangs, and the release build would now also fail if it took the twin's sync for enough |
| The simulator's `await_quiet` also waits for a second pass of zeroing | [That pass looked like a hang](bugs/second-zeroing-pass-looked-like-a-hang.md). Checked by another, by reading: **less strict,** only while that pass advances, and for one pass at most. Other activity in that time goes unnoticed, but none that outlasts it. *Outcome:* **tightened.** No commit may come in that time |
| Tests on lying mounts restart a node and clear its name, if a switchover to it is refused because its disk keeps lying, and that disk did lie | [A slow run made three episodes of one fault](bugs/a-slow-run-named-the-tests-liar.md). No assertion changed. Checked by another, by reading: **less strict,** since any one lie now excuses the name, and the restart empties that node's memory. *Outcome:* **tightened.** The disk's first lie must be 10 s old, which is the least that three episodes take. The restart stays, and `lies.rs` tests the rule in simulated time |
| Three tests of spare log have file systems of their own | [They failed with under a twentieth of the shared disk free](bugs/tests-shared-a-busy-disk.md). No assertion changed. Checked by another, by reading: as strict |
| Tests of lost leaves, of the lost summary and of the lost list of accounts wait for the log to rest before they spoil the page | [Tidying could meet the damage first](bugs/a-test-did-not-lose-its-page.md). No assertion changed. Checked by another, by reading: as strict |
| The scenarios' `make_active` gives one order again. Only the scenario of a failover in a storm may give a second, and only if a copy has taken over from the suspect | Stricter. That takeover was the only reason for the repeats, and both orders share the old limit of 1 s |
| Tests of overwritten logs with read errors wait until the third copy's twin has the mail too | It could be killed between its log's write and its twin's. That was found by reading, and never seen. No assertion changed. Checked by another, by reading: as strict |
| `each_folder_above_an_export_is_synced_*` no longer forbids a sync of the folders above the new ones | The product now syncs those, since an earlier try may have made them. Checked by another, by reading: the same three syncs are demanded, now after a failed try |
| `a_twin_that_is_new_or_stale_gets_all_of_the_log` tells the disk at each sample that the log is current, as a node does | A twin is now held until then. Checked by another, by reading: as strict on the result, though a twin that is missing in an early sample is now waited for |
| Four timed tests run at once on 32 cores, and no longer ten | [One failover took 3.3 s beside the others](test-schedule.md). No test's limit, load or seed changed. **Gentler,** since they meet less unrelated load. Failovers on an overloaded disk remain a known issue. Checked by another: gentler as said, and not restored |

## IMAP and MIME

| change | why |
|---|---|
| `suspending_and_revoking_end_sessions_for_good_*` expects `Suspended` after a lifted suspension | The login is refused as before, with the true reason. Checked by another: as exact, and it has one more case |
| `test_imap_extensions.Upgrade` is deleted | It showed that SAVEDATE was withheld at level 3, at which this release does not serve. Checked by another: right. The Rust tests of `saving_times` and `extensions` still show SAVEDATE |
| `a_write_that_goes_under_the_bare_mount_point_fails` tries the bare mount point once, and no longer twice | The second round met the stray files of the first. No write leaves any now, and the test asserts that. Checked by another: as strict. `no_write_goes_to_an_older_copy_under_the_mount_point` has files there |
| Tests that remove a dead node, or one that never ran, give `--abandon-unsearched-disks`. `test_unmounted_removal` no longer waits for etcd's note, and expects the refusal to name a doubt where it named the noted path | The notes are gone, and such a removal is now refused without that option. Every refusal is still demanded, and the expected failure passes, with a wipe of etcd added. Checked by another: as strict about each refusal. After a change of folder the refusal need no longer name the entry |
| The expected failure `test_a_node_that_missed_a_removal_gives_the_removed_node_no_link` is gone | [No design can pass it](two-limits-checked.md) and let a node return without etcd. Two new tests show what the link carries. Checked by another: **a weaker promise, not a fix.** No test that passed has gone |
| Tests that expected an export to leave Sieve scripts out now expect them in it | The product has changed. Hidden mail still gives the exit codes. Checked by another: stricter, since the scripts must be read back |

## Levels 2 to 4 are no longer written

[Their writers are gone](lowest-served-level.md).

| change | why |
|---|---|
| Deleted: `test_aliases.Upgrade`, `test_imap_extensions.Upgrade`, `test_sieve_upgrade`, `test_tokens_at_upgrade`, `test_names_changing_hands.AmidAnUpgrade`, `test_restore_gaps.BeforeTheFinish`, the first half of `test_retention.Expiry`'s test of units, and the Rust tests named `below_level_4_*`, `none_is_*_below_level_*` and `only_hashes_that_earlier_releases_cannot_check_are_unusual`. Loops over levels keep only the newest | They showed what a cluster refuses or leaves out while it serves at level 3 or 4. No cluster serves there. `test_older_clusters` shows that instead. Checked by another: each needed level 3 or 4 in service. The cases of the newest level are unchanged |
| `test_validity_marks.Upgraded` and `test_ended_credentials.FromBeforeTheUpgrade` are replaced by `test_older_clusters.NamesAndTokensOfLevel4` | They use data that 0.3.0 really wrote. **Narrower:** the fixture does not have the token's secret, so the test sees that the token is no longer listed, and does not try it. Checked by another: **narrower,** as said, and not mended |
| `test_unheard_level` asks the node without etcd for its level, and no longer tries a rename | That rename is now allowed at both levels. Checked by another: as strict about the level |
| The comparison with the model, the conversion tests and the test of resumed long changes run on folders that `testing::aging` has turned back | They used to write at level 2 or 3. **Narrower:** only the runs of flags and the lists for packing are turned back. Long changes that an older release began are now tested only by the `interrupted` fixtures. Checked by another: **narrower,** as said. The seeds and assertions are the same |
| The simulator's `a_conversion_loses_nothing_whenever_its_active_dies` is deleted | The simulator cannot write level 2. **Narrower:** `a_conversion_is_paced_and_each_active_goes_on_where_the_last_stopped` restarts actives, and `test_conversion` kills nodes on real data. Checked by another: **narrower,** as said, and not mended. No conversion now runs under the simulator's checks |
| The tests of tails compare with a run that packs nothing, or with no other run | The other run was at level 3. The limits for packed mail are the same. Checked by another: as strict |
| `test_fixtures.Interrupted` waits for `/readyz` before it reads, and goes on with its migration only after `archive claim` | Clients get "try again" until the old data has been raised. At level 5 a migration must write to the archive, as it must in 0.4.0. Checked by another: as strict. The refused flush must still change nothing |
| Beside a long COPY, the comparison with the model delivers into the COPY's target | With the new course of its random numbers it delivered into the source, which skips one MODSEQ. That is allowed and unchanged, but the model does not know of it. **Narrower** for that one case. Checked by another: it was **narrower. Mended:** mail goes to either folder again, and the model expects exactly that one skip |
| Tests of redirects and responses wait for an empty outbox before they count what the relay took, in any order. `test_scripts_know_the_aliases` gives every node a relay | [Nothing is sent before the delivery's commit](one-transaction-a-delivery.md), and the active's node sends it. The counts are the same. Checked by another: as strict about the counts. The order is no longer promised |
| Tests in which the relay refuses a redirect also expect a notice, and a copy that the script marked as deleted. The site's redirect of rejected mail, and long mail that is only redirected, wait in the outbox and no longer get `451`. The event's test leaves out a looping redirect, in place of a refused one. A response that the relay put off is tried again | The same change: a delivery no longer hears the relay. Checked by another: as exact, for the new promise |
| `test_filing_and_redirects_under_kills` allows a marked repeat for each of its four kills, and no longer one for each try of the delivery | The sender that can die is now the active's node. At most one may be unmarked, as before. **Less strict** for a message that was delivered at the first try. Checked by another: it was **looser,** since every message could go five times. **Tightened:** an account has at most four repeats for each change of its active |
| The two tests of mail that bounced after its redirect now demand `250` at once. In the first, the rival message gets `552` | They were expected failures. The message has taken its room before it leaves. Checked by another: stricter |
| `test_sieve_upgrade` gave way to `test_delivery_upgrade`. Tests that needed an unknown extension use `editheader` | `enotify` is the only extension that now waits for a level. Checked by another: as strict |
| `test_content` lets three multiparts without parts differ from Dovecot's in their structure and in part 1 | Dovecot hides their text. They must differ, and all else must still agree. Checked by another: as strict. The difference is demanded |
| Two of Dovecot's recorded answers, for a multipart without parts and one without a `boundary`, are no longer compared | [Dovecot hides their text](hidden-text.md). `a_multipart_without_parts_is_one_text` has both cases. Checked by another: right, for the new behaviour |

## Disks in memory, and faults that prove themselves

[test-disks-in-memory.md](test-disks-in-memory.md) has the measurements.

| change | why |
|---|---|
| Untimed tests run on ext4 in memory, and many more at once | Candor takes the same paths there. They no longer meet a disk that other tests slow down by chance. Checked by another: as strict for faults. In one run there, nine of the ten scenarios of `test_sabotage` caught their sabotaged build. In the tenth, `ack-before-passive`, the sabotage had not followed the new commit rule, and held every reply. Once that was mended, a second run caught all ten. Tests whose limit has a sync in it keep the real disk |
| Timed tests have first call on the processor, and share the disk only with each other. Those of class `alone` no longer have the processor to themselves | They now run beside all other tests, on a full processor. Before, 45% of it was kept spare. No limit, load or seed changed. Checked by another: no limit changed, and they keep the real disk. Their priority makes the load **gentler** than an equal share of a full processor would be |
| `spoil_pages` turns patches off while it spoils all copies, and spoils again if the damage was undone meanwhile | A copy that was not spoiled yet could repair one that was. Checked by another: stricter |
| A test fails if a disk fault that it ordered never struck | Stricter. Where several faults are ordered together, one is enough. Orders in five places are waived, each with its reason, and so are the tests of the FUSE disk itself. Checked by another: stricter. A waived order is judged as all were before |
| `test_conversion` makes a checkpoint and waits for a dropped write. A first verify may then repair pages, and the second must find none | It could pass without one dropped write. With them, 1 of 6 runs left two pages that no client had read, which only a verify or the scrubber finds. Checked by another: as strict. The old demand was wrong once the fault struck, and the copies must still end identical |
| `test_disk_fault_grid`, `test_console`, two tests of `test_moves` and one each of `test_fleet` and `test_waiting_commands` wait for their fault | Stricter. Five of these tests had passed although it never struck. Checked by another: stricter |
| The tests of guessed spellings in `folded_keys.rs` gave way to those of `api/spellings.rs` and `test_spellings`. `a_key_that_postfix_has_folded_finds_its_address` has a note to find | [The spellings are now stored](spelling-notes.md). The same letters are tried, and the mixture that was expected to fail. Checked by another: it was **narrower,** since level 5 still guesses. **Mended:** both passing tests are back, in `level_5_spellings.rs` |

## A migration must say what POP3 hid

| change | why |
|---|---|
| The expected failure `test_mail_with_any_keyword_is_withheld_without_asking_pop3` is replaced by `test_pop3_waits_until_a_pass_names_the_keyword` | [No design can know the keyword](bugs/pop3-offered-what-the-source-had-hidden.md). The new test demands that POP3 offers nothing until it is told, and then just what the source offered. Checked by another: as strict: hidden mail is never offered |
| `test_other_mail_that_gets_a_withheld_uid_is_offered` and `test_a_keywords_name_alone_withholds_nothing` give `--pop3-hid-nothing` | POP3 refuses otherwise. No assertion changed. Checked by another: as strict |

## The twin is a ring of its own

| change | why, and how strict |
|---|---|
| `test_twins_that_failed_or_were_deleted_return_to_an_idle_database` waits for new twins, and no longer for the mail in them. The write error strikes the active | A new twin starts empty, after a checkpoint. The test still cuts every log, and demands the mail. Checked by another: it was **less strict**, since the mail was in the pages by then, and a new twin that took no writes would have passed. **Mended:** new mail must reach the new twin and outlast the cut |
| `test_they_give_their_room_to_a_disk_that_fills_and_come_back` waits for the twin's size, and no longer for the log's bytes in it. It then cuts every log, and demands the mail | A twin has no log from before the checkpoint. The demand for the mail is new. Checked by another: as strict. The last message comes after the twin has grown |
| `test_one_such_twin_is_replaced_once_the_other_copies_confirm_its_log` looks for another line in the node's log, and sets no file time | File times no longer decide anything. Checked by another: as strict |
| The ten tests `twin::*` of `candor-disk` gave way to four there, ten in `candor-store` and three scenarios | The disk layer no longer copies between the two files. **Less strict** in one way: a log that was cut does not get back what lies before its checkpoint. Checked by another: by the tests' names: as said. The harness's damage stopped at the end of the twin's ring, and left the rest sound. **Mended:** it wraps |
| A third of the simulator's stormy runs have twins, and so take other courses | The other two thirds are as they were. A twin would fill many of the holes that they leave to the peers. Checked by another: from this row alone: no check is weaker |
| The tests of `test_twin_errors` look for the mail in the active's twin, and no longer in all three | Only the active writes its twin while all copies work. They harm all three disks as before, so one twin must now do what any of three could. Checked by another: stricter, since the twin must have the mail at the reply, with no wait |

## The commit rule

[one-commit-rule.md](one-commit-rule.md) has the design.

| change | why |
|---|---|
| `test_without_etcd_the_third_node_knows_of_mail_that_its_copy_lacks` is now `..._has_the_mail_...`, and demands the mail instead of a wait | Stricter in what it demands. It first waits until the record names that node as a stand-in. Checked by another: stricter in its result. **Narrower** in time: it skips the second or so before that node is named, in which two disks confirm mail if etcd is down too |
| `test_a_third_node_that_crashes_too_still_knows_of_mail_that_its_copy_lacks` is now `..._has_the_mail`. The third disk no longer lies | That lie stood for log that the third copy had not synced yet, which can no longer be so at a reply. **Narrower:** with all three disks forgetting every file of their copies, `commits-a` survived only because it lay outside the injector. Now nothing does. `test_commit_rule_upgrade` has the old test at level 5, and `test_mail_is_kept_if_all_three_logs_forget_it_and_a_twin_does_not` the case in which a second file survives. Checked by another: it was **narrower. Mended** for level 5, where `test_two_liars_at_level_5` has the three lying disks. Level 6 does not promise that case |
| `StandIns` and `SmallFleet` of `test_two_liars` became `test_stand_ins` | Stricter: they demand the mail, and no operator. The old stand-ins, and the last resort, are gone from level 6. Checked by another: stricter at level 6, but it left the host's code for level 5 without a test. **Mended:** both are back, in `test_two_liars_at_level_5` |
| The simulator's `a_dead_node_that_alone_has_saved_the_position_is_waited_for`, an expected failure, became `among_three_nodes_one_whose_copy_is_out_stands_in_and_is_waited_for` | The same faults. It passes, and demands the mail too. Checked by another: stricter |
| Four scenarios of `two_liars`, and three of `standby`, run at level 5 | They test saved positions and batches, which remain only there. `three_disks` has their counterparts, with the same limit of 22 ms. Checked by another: as strict at level 5. **Narrower** in one case: a lagging copy still remembers the commit that it was told at level 6, and no scenario shows that there |
| `mail_and_a_switchover_need_no_quorum_*` expects mail to wait while etcd and three of five nodes are down | That promise is narrowed on purpose. Mail must flow once etcd is back, still without a quorum. Checked by another: **less strict,** as the narrowed promise 36 says. The switchover without a quorum is still demanded |
| `test_confirmations` keeps its front node from saving log as a stand-in | With a late passive that node kept the mail, so there was no loss to notice. No assertion changed. Checked by another: as strict. It restores the premise, and the wait is still demanded |
| `ending_a_log_at_a_passing_read_error_forks_it`, `trusting_a_restarted_disk_is_seen_by_clients` and `taking_the_answers_of_two_new_folders_forks_the_log` run at level 5, and so does a fifth of the drawn runs. Half of those are upgraded amid their faults | With three disks these sabotages were not caught in some minutes of seeds, most likely since a further copy had the record. Each drawn run now also checks every reply against the disks that really have it. Checked by another: the three defences are the same code at both levels, and the model breaks without each. **Narrower:** nothing shows that the drawn runs at level 6 would catch their loss |
| `lose_and_force` empties the stand-ins' files | Among four nodes, one run found no copy set aside. A forcing keeps what a stand-in has saved for a late passive, which would explain it. No assertion changed. Checked by another: as strict. It restores the loss that the forcing is about. The cause of that one run is a guess |
| `rebuild_on_a_wrong_word` empties the stand-ins' files first | The rebuild got the successor's mail from them, so there was no fork left to set aside. Checked by another: as strict. It restores the fork that the assertions are about |
| `test_a_source_takes_no_mail_for_an_account_that_it_has_handed_over` also takes the stand-ins out of the records. `forget_saved_commits` also deletes `stand-in/` | The source must start while the fourth node is down, and with no trace of what its disks forgot. No assertion changed. Checked by another: as strict. The source starts with as little trace as before |

## Timeline records, and orders that are saved first

Someone else has compared the old and new tests, but for the last two rows. The first row hides a wrong answer that release 0.4.0 did not give, so that is [a known issue now](limits-and-operators-checked.md#the-rows-of-the-fault-model).
The second is narrower, as it says: no test lets a lost page return after the confirmation. The third and fourth are as strict, for the new behaviour.

| change | why |
|---|---|
| `a_name_whose_account_every_disk_forgot_has_a_floor` is expected to fail | **Less strict.** It demanded a floor for every name after any restart of all nodes, against promise 145: [the argument](bugs/names-without-a-record-had-no-floor.md#a-restart-is-no-sign-of-a-holder). Checked by another: **a weaker promise.** A test that passed is now expected to fail, and is a known issue |
| `an_account_whose_folders_were_on_a_lost_page_is_raised_once_that_is_back` is replaced by `opening_and_confirming_write_to_no_account_and_raise_them_all` | It was expected to fail, and drove the write that level 6 no longer makes. **Narrower:** the new test shows that no account's page is written, and loses none. Checked by another: **narrower,** as said, and not mended. No test loses that page across the opening of a timeline |
| Tests that force with an empty copy among three nodes confirm the accounts before they log in | Those logins now wait. `test_orders_saved_first` shows why. Checked by another: as strict about mail |
| `test_an_account_waits_if_it_gets_a_name_back_that_was_freed`, and `test_an_account_that_is_left_without_a_name_holds_up_the_confirmation` under a new name, expect the rename to be repeated | They expected a suspension and a refusal. The freed name still lets nobody in. Checked by another: as exact, for the new behaviour |
| The simulator's `copies_on_a_forgotten_timeline_yield_to_them` expects a wait, forces, and then expects the same timeline | To the copies, that run equals one in which going on hides the latest mail: [why](bugs/earlier-forcing-outranked-a-later-one.md#a-record-without-a-list). Checked by another: as strict about the mail, but **weaker in liveness** |
| `a_higher_timeline_beats_one_that_it_never_knew_only_if_it_is_known_to_be_later` gives its record a list of earlier timelines | A record without one now waits. Checked by another: right. `rival_timelines` has the record without one |

## A drain just after `node add`

Checked by another: as strict.

`test_members.ForgottenRemoval` now waits until the added node is up before it drains another. On a busy machine the drain was rightly refused. Its assertions are unchanged.

## Premises that a full run under load broke

Checked by another, by reading: as strict. The ring's test now tries only one of the two orders, and the removal is repeated until it is refused for the right reason.

| change | why |
|---|---|
| `test_mail_for_both_members_of_a_ring_is_kept` brings the redirects back in a fixed order, and counts them | Two outboxes send in either order. In the other order the mail was kept, rightly, by the other account |
| `test_a_copy_cannot_take_returned_pages_back_until_there_is_room` deletes the twin before it fills the disk | The copy sometimes shrank its twin, and so had room |
| `test_a_node_that_missed_a_removal_tells_the_removed_node_nothing_of_any_account` restarts etcd while the removed node is paused | The news of its removal could wait in its socket, and it then rightly ended itself |
| `copies_that_commit_without_a_pause_soon_leave_the_disk_to_others` takes a page write for the ordinary one | A commit now also waits for a write of the log that is not synced, so that one is urgent too |
| `a_deleted_folder_leaves_no_key_behind` compares the keys themselves, and expects one more. Its name says so | Each spent UIDVALIDITY now has [a key of its own](a-key-for-each-uidvalidity.md) |
| The plain model expects the skipped MODSEQ wherever mail passes a COPY's source, not only in one test | Deliveries changed the random choices, and an ordinary step came upon that case |

## Reserved UIDVALIDITYs

Checked by another, by reading: as strict, for a changed promise. The old demand stays as an expected failure.

| change | why |
|---|---|
| `no_folder_gets_the_validity_of_one_of_very_many_that_were_forgotten` forgets only back to etcd's last note, and passes | A larger loss now makes the database wait. The old test, which forgets everything, is still expected to fail, as `no_validity_comes_again_if_the_coordinator_forgets_too` |
| `test_names_changing_hands` migrates with `--accept-high-validities` | One of its sources has a UIDVALIDITY of 4,000,000,000, which is otherwise refused |
| `no_uid_validity_comes_back_after_the_graveyard_is_lost` expects one exact value, whether or not a skip was due | A reservation saves the skip before the count jumps, so it is no longer added afterwards |
| The mail crate's `Trio::call` confirms an overtaken change twice, not once | A change's own reservation overtakes it too. A router confirms until its deadline |

## Scripted scenarios have twins

Checked by another, by reading: as strict, but that nothing looks at damage in the twin, and that the two timed scenarios run as no node does. [The causes](a-twin-on-one-disk.md#twins-in-the-scripted-scenarios) are with the twin.

| change | why, and how strict |
|---|---|
| Calm clusters have twins, but for two timed scenarios of `standby` | Nodes have them. Every such run takes another course from its seed |
| `punch_log_holes`, and the holes in `forcing`, `seeds` and `timelines`, spoil the twin's record too. The lost writes in `new_or_reused_pages_*` and `a_restarted_source_whose_map_*` include the twin's | The twin would undo the fault. No assertion changed |
| `logs_with_different_holes_are_joined` passes over damage that stays in the twin | The twin is not mended. Every other file must still be whole |
| `passives_leave_a_leader_that_has_reopened_*`, and the same single fault in stormy runs, fail a sync of the twin too | Otherwise the active does not reopen. The limits are unchanged |
| `disks_filled_to_the_last_byte_*` fills the disks twice | The first filling frees blocks. No assertion changed |
| `a_patch_that_races_new_writes_*` waits up to 2 s for the passive to open | It asked a copy that was not open yet. The limit for the repair is unchanged |
| `test_spellings` expects 550 for a spelling that is not in use, where it expected delivery. Its Postfix asks the policy too | [No mail follows a spelling note any more](spelling-notes.md). Checked by another: as strict, for a changed promise. It also demands that nobody gets that mail |
| `test_mail_needs_no_etcd_between_a_forcing_and_its_confirmation` is no longer expected to fail, and also sends to the renamed account | The bug is fixed. Its set-up moved into the test unchanged. Checked by another: stricter |

## After the second full run

Checked by another, by reading: as strict, but where a row says otherwise. The forcing is repeated only after that one refusal.

| change | why |
|---|---|
| `harness/proofs.py` remembers that a group of faults has struck | If the first fault of a group struck before the last was ordered, the later ones were demanded too |
| `test_restoring_while_growing` repeats a forcing that is refused because the database is activating | The last node to start begins the activation again, just after the test has seen the database wait |
| The simulator's searches for a sabotage use 12 threads from the 17th seed on. The seeds are the same | Two searches now end at seeds 344 and 1,043, and the whole run waited for them. The second sabotage has a scripted scenario too |
| Tests of 100 s or more have first call on the processor, and 12 tests run at once, as in release 0.4.0. That is gentler than the 64 and 40 that were tried | In two full runs, one of `test_block_devices`' long tests took 455 s and the other timed out in `verify`. With the cores that it needs it takes 135 s, and 145 s with the binary of 0.4.0 |
| `test_no_upload_goes_there_however_often_the_folder_is_unmounted` has every node upload once before the mount flaps. **That is narrower** | It had found a real gap, [a node's first upload](bugs/an-upload-went-under-the-mount-point.md), in one run of three. *Outcome:* the gap is fixed, and the step is taken out again, so the test is as it was at first. Checked by another: it is |
| `test_undone_orders.Forced`, `test_unnoted_orders.Forced` and `test_crossed_forcings.EtcdDown` run on ten nodes, of which five keep running through the forcing. They used three, which all restarted | [A restarted node's word no longer counts](safeguards.md#a-node-that-has-restarted), so among three everybody waits, and the tests could no longer show who need not. No assertion changed. Checked by another: as strict about who must wait, since among three that would now hold anyway. **Narrower** about who need not, which is a known issue |
| `test_forcing.LostLog`, `test_confirmations.FrontWithoutACopy` and `test_a_source_that_is_forced_back_to_before_the_growth_gets_no_account_back` confirm the accounts before they log in to the forced database | The same rule. They restart most nodes, and are about other things. The last also checks before that where each account is. Checked by another: **less strict,** as the changed promise needs. The mail is compared as before |
| The simulator's invariant on held answers also allows a wait for etcd's note | [A creation's reply waits for it](reserving-validities.md#a-new-account), for 2 s at most. Jobs that await a note now also count for "a job waits for one thing". Checked by another: **less strict** by that one wait, and stricter about waiting twice |
| `test_removed_nodes_that_make_up_its_majority_are_trusted_until_it_hears` has six nodes, not five | Two removed nodes are no longer enough, so it takes three to show the limit. Checked by another: as strict. `test_forgotten_removals.OldDisk` shows that fewer are not enough |
| `test_notes_that_a_forcing_has_undone_are_put_back` switches over before all disks go back | Otherwise nothing is sure to know of the lost commits, and the database may need no forcing |
| `test_a_running_copy_lets_go_of_a_disk_that_is_taken_away_or_replaced` gives the summary 10 s to name the node. That is less strict | The copy had stopped on a failed sync, and the summary did not name its node in that instant |

## A refusal after the final dot

| change | why |
|---|---|
| `Lmtp.begin` waits for RCPT's reply before it sends DATA, and `deliver` still pipelines it. The test of DATA without a recipient has a NOOP before it. The fuzzer knows an account only for a recipient whose message was saved | [A pipelined DATA moves a refusal behind the dot](hiding-rcpt.md), which `test_pipelined_recipient` checks. Checked by another: as strict. `deliver` takes a refusal at either place |

## LIST reads only the names that can match

| change | why |
|---|---|
| Tests in which whole disks forget, or in which only a twin is to survive, now also delete those nodes' `stand-in/` and `commits/`: `test_two_liars`, `test_stand_ins`, `test_stand_in_repairs`, `test_confirmations`, `test_finish_under_load`, `test_twins`, `test_twin_errors`, and the scenarios of `twins` and `stand_in_repairs`, and one each of `forcing`, `timelines` and `two_liars` | The active's node now [has the mail there](a-file-outside-the-copies.md), outside the fault injector. Without this they would pass through that file, and no longer show their own defence. No assertion changed. Checked by another: as strict. The fault is larger, and the demands are the same |
| Tests that lose mail on purpose, to force a database on, also empty `stand-in/`: in `test_forcing`, `test_growth`, `test_half_undone_rename`, `test_orders_bind_addresses`, `test_restoring_while_growing`, `test_spellings` and `test_validity_marks` | The active's node kept the mail, so no forcing was needed. No assertion changed. Checked by another: as strict |
| `test_a_passive_writes_its_twin_only_while_the_other_is_out` is now `test_one_passive_...`, and demands the mail in the twin of the other | One passive now always writes its twin. Checked by another: as strict for safety. It still demands exactly one passive without the mail in its twin, and that this one writes it once the other is out |
| `an_account_with_many_folders_reads_them_no_faster_through_many_sessions` lists `*z` in place of `x` | Only a pattern that can match any name still reads them all. The limit is unchanged. Checked by another: as strict |
| `one_find_gets_a_whole_storm_repaired_while_mail_flows` wants at most 100 pages from the log, where it wanted more | The log now goes first only while the peers are scarce. `the_log_takes_a_part_of_a_storm_only_while_the_peers_are_scarce` has the old demand. Checked by another: it was **narrower,** since that scenario had stopped its clients. **Restored:** it also runs under load |
| `a_reader_does_not_wait_for_a_rebuild_from_the_log` first makes the peers slow, and ends that before the timed read | Otherwise no page is given to the stalled log. Its limit is unchanged. Checked by another: as strict. It still asserts that pages are pending |

## Changes that had no row

Found by someone who did not make them, and read.

| change | verdict |
|---|---|
| † The simulator dismisses copies and answers polls with the product's code, in place of its own | Stricter. The judge of a removal is unchanged |
| † `forget_saved_commits` also deletes `commits/`, and `test_two_liars` uses it wherever its liars crash | A larger fault |
| † The two tests `OldDisk` are no longer expected to fail | Stricter |
| † `test_orders_bind_addresses.MovedBack` is unchanged, but after its forcing all logins now wait anyway | Its demand for `UNAVAILABLE` no longer shows that the order followed the account. Its last two assertions still do |

## A site that returns

| test | why |
|---|---|
| `test_one_site_serves_alone_only_after_one_command_and_keeps_all_mail` repeats `site back` until it is taken | It gave the order in the moment of healing. etcd's returning member then forces an election, and its log showed no leader for 3 s. The command rightly failed. Checked by another: less strict, in that it passes over any refusal, not only an election's. What follows the order is unchanged |
| `test_lost_sites` runs etcd with the election settings that the manual advises | With etcd's defaults, two rounds of an election alone can take most of the 3 s. That limit is unchanged, the test had not failed, and `candor-bench fleet` keeps the defaults. Checked by another: less strict. No test now holds a lost site to 3 s with etcd's defaults, and the manual promises that only with these settings |
| `test_two_sites.LastResort` confirms the accounts before it logs in | It restarts most nodes, so [logins wait after the forcing](safeguards.md#a-node-that-has-restarted), and it failed. The runbook lacked that step too. No assertion changed. Checked by another: as strict about the mail. It no longer demands a login before that command, which is a known issue |
| `test_the_doctor_names_what_is_wrong` replaces any `cache_mib`, where it replaced 1024 | `candor init` now sizes the cache by the copies. Its demands are unchanged. Checked by another: as strict |

## The active's file outside the copies

| change | why |
|---|---|
| `lose_a_page_that_was_set_aside` also takes `stand-in/` away | It must leave no log with the page, and that folder now has log. No assertion changed. Checked by another: as strict. The fault is larger |
| `test_no_ring_sync_*` keep `stand-in/` on another file system | Its syncs flushed the device, and so hid the syncs that the sabotaged build omits. The release build loses that help too. No assertion changed. Checked by another: as strict. It removes a second defence from both builds |
| `test_ack_before_sync` has the release build's twins hang in their syncs, where they ignored them | Two copies now sync only their twins. So the test made both counted disks lie, and then deleted `stand-in/`, which had the message. It reported that as a loss, once. The sabotaged build's faults are unchanged. Checked by another: the old test was wrong, since no design keeps what every counted disk lies about. It is as strict for an early reply |
| `a_deposed_active_whose_clock_stands_almost_still_answers_nothing` allows the reply to a commit from before the cut | With seed 0 one such reply waited for a third disk until the slow clock gave up on that, as it may among three nodes. Reads must still go unanswered, and nothing written after the cut may be confirmed. **Less strict** in that one case. Checked by another: that reply is right, but after it the test counted no answers at all. **Restored:** it ends with the old demand, without exception |
| `UnwatchedChange` repeats the removal while it is refused for a copy on that node | Just after a wipe, etcd has the database's first record. Any other refusal still fails the test, and so does one that lasts. Checked by another: as strict about the consent. It also passes over a second refusal, that the database has not been online since |

## A start without a witness

| change | why |
|---|---|
| `a_name_whose_account_every_disk_forgot_has_a_floor`, which was expected to fail, is deleted | The floor now comes from etcd's record, which the mail crate does not see. `test_a_rename_outranks_a_holder_that_every_disk_and_etcd_have_forgotten` checks the same on real nodes, with 300 folders. Checked by another: it was **narrower,** since it passed only with etcd restored from a snapshot, and up before the nodes. The other order [failed](losses-and-witnesses-checked.md). **Restored** by `test_so_it_does_if_the_nodes_start_before_etcd_whose_own_files_went_back` |
| `a_forcing_that_undoes_a_migration_with_a_value_in_the_last_quarter_raises_it` passes | The migration no longer keeps such a value. The old case stays as `a_value_in_the_last_quarter_that_an_earlier_release_kept_rises_too`, and is expected to fail. Checked by another: as strict, and on three values |
| The mail crate's other tests of such values plant them with `transfer_keeping` | Only an earlier release leaves them. No assertion changed. Checked by another: as strict |
| `test_a_value_that_no_mark_covers_is_refused_or_replaced` expects a new value, and `test_names_changing_hands` gives the new option | `--accept-high-validities` is gone. The latter's third pair of accounts no longer shares 4,000,000,000. Checked by another: the first is as strict. The third pair was **vacuous,** since neither could show that value. **Restored:** each pair must rise above what its earlier holder showed, a fourth shares 3,221,225,472, and `a_very_high_value_that_an_earlier_release_kept_changes_*` has the old case |
| `test_mail_waits_if_nothing_is_left_of_the_rename_that_took_its_name` waits for the rename's note before it restores etcd | That note is written after the reply. On a busy machine it once reached the restored etcd, so something was left. No assertion changed. Checked by another: as strict. It makes sure of its premise |
| The simulation of the orders' rules also adds and removes nodes | Each seed takes another course. Checked by another: it has more kinds of steps, and the same demand |

## With the closing of two losses

[closing-two-losses.md](closing-two-losses.md) has the change.

| change | why |
|---|---|
| `so_it_does_if_the_actives_own_files_had_no_room_for_the_records`, and its like in `test_two_liars`, now harm the files of all three nodes. They are named `so_it_does_if_no_node...` | With only the active's harmed, the mail is now kept, which new tests demand. No assertion was dropped. Checked by another: as strict. But the new `test_another_node_keeps_the_mail_*` broke the passives' `commits/`, and so [hid a loss](losses-and-witnesses-checked.md). **Mended:** it leaves them whole, and waits before the crash |
| `a_stand_in_or_a_note_takes_the_place_of_own_files_that_hang` is now `another_node_takes_the_place_of_own_files_that_hang_and_needs_no_coordinator` | It demanded notes among three nodes, and allowed 5 s once etcd had stopped. It now forbids notes, and keeps the usual limit without etcd. `with_no_nodes_files_a_reply_needs_a_note_and_without_that_it_waits` has the notes. Checked by another: stricter |
| `log_that_a_full_stand_in_has_dropped_makes_the_database_wait` writes 6 MiB, not 4, and is now `log_that_was_dropped_since_no_node_had_room_...` | Both stand-ins must be full before any log goes. No assertion changed. Checked by another: as strict |

## With scripts that wait after a forcing

| change | why |
|---|---|
| `test_idle_connections_are_told_why_*` opens a connection after each jump of the clock | The jump does not shorten a wait in the kernel, so the thread of the sessions slept on until some other timer woke it. With 8 s for the last `BYE`, 48 of 60 runs failed before, and none of 60 after. No assertion or limit changed. Checked by another: the old test was wrong, since only a moved clock parts from the kernel's. As strict about who is closed and when. It no longer shows that a node with no other client wakes for that |
| `test_a_sender_that_keeps_trying_*` waits for the stand-in's link before its last delivery, and tries ten times more before that | Until the link is up, the active now refuses deliveries at once. That last delivery must still succeed at its first try. Checked by another: **less strict** for the moment before the link is up, which is the new rule. The one stored copy is still demanded |
| The simulator looks for a batch's records at the end of each of a stand-in's files by itself. It took each record from the first file that ended with it | With seed 18 of `no_mix_of_faults_gets_a_reply_out_of_one_site`, the older file ended with records that were sent again. The judge then missed those before them in the newer file, and reported an early reply. That file had grown by just the bytes of the whole batch. A record still counts only if a file has its bytes. Checked by another: the old judge was wrong, and the new one counted only bytes that a file had. The next commit replaced both: it notes the records of each write, and none that is refused or left out |
| `a_dropped_intake_saves_nothing_and_frees_everything` expects three pieces to be held, not two | Two are now under way while one fills. The budget's bounds are the same, and so is the rest of the test. Checked by another: as strict. The figure is exact, and all is freed |
| The tests of `threads` compute where they slept to make a turn long. `one_turn_that_lost_its_core_is_soon_forgotten` is now the start of `one_long_turn_is_soon_forgotten_...` | Time without a core no longer counts, which a new test demands. Checked by another: as strict, but that the forgotten turn is now 2 ms long, where it was an hour |
| `a_long_change_is_confirmed_though_the_watched_folder_is_closed` sends over 1 MiB | Two tiny messages are no long change any more. Like a single APPEND, they get "try again" there. Checked by another: as strict for long changes. A brief MULTIAPPEND is no longer confirmed there |
| The mail comparison's model lets `Deliver`, like `Append`, skip the MODSEQ that a long COPY holds, and both skip that of a long STORE that changes nothing | Fewer batches are long, which gave the seeds other courses. Two then met these cases. The pages' behaviour in them has not changed, and the comparison stays exact. Checked by another: as strict. It expects one exact MODSEQ, and skips only while that long change is unfinished |
| `test_two_sites.LastResort` is now `LoneCopy.test_mail_that_a_dead_copy_missed_outlasts_the_site_of_both_others` | It showed the wait. With the same faults it now demands all mail without a spare host or a forcing, and the same UIDVALIDITY. Checked by another: stricter, though with three missed messages in place of five |
| `three_disks_and_the_coordinator_are_no_second_site_until_the_operator_says_so` demands that a read waits, where it demanded an answer | The lone copy may have gone on by then, and the answer would be stale. Checked by another: the old demand is wrong under the new rule. The new one is as exact, and reads are promised less |
| The simulator counts a stand-in as the second disk of a commit, once a site with two of the copies has been declared gone | That is [the new rule](a-lone-copy-goes-on.md). **Less strict** in such runs. A reply still needs three disks or a note. Checked by another: it counts machines, so the active's own files are no second disk. It stays on for the rest of such a run, also once a second copy is back |
| `as_many_hashes_run_at_once_as_cores_and_memory_allow` expects one thread for a node with one copy, not four | Four [passed its bound on memory](bugs/hashes-passed-the-bound.md). Two cases were added. Checked by another: as strict. Each figure is exact, and four threads are still demanded with six copies |
| `only_an_overloaded_node_that_is_short_of_time_turns_connections_away_and_delays_refusals` asks about a first refusal, and about a repeated one | The assertion for a first refusal is the old one. Checked by another: stricter |
| In `test_account_lives`, the operator resumes an account that a restore has locked, after the domain's token has been refused | That token no longer lifts the operator's suspensions. Checked by another: stricter. It demands the refusal first |
| `test_an_account_whose_suspension_is_undone_forwards_nothing` queues its redirects before the forcing, and expects 451 for the suspended account's later mail | That mail [now waits](hosting-checked.md), since its script could discard it. The other assertions are the same. Checked by another: as strict about what is forwarded. It also waits up to 120 s for the other account's redirect, which is now a second try |

## The standby's alarm, and two tests of the upgrade

Checked by another, by reading. The alarm's old limit was wrong, and no bug seems hidden, but nobody has traced what changed that seed's course.
The upgrade's tests are as strict with 0.4.0. The suite does not run that release, so it does not check the kick's 503.

| change | why |
|---|---|
| `an_alarm_sends_the_standby_what_was_held_back_from_it` demands a mean of 20 ms over its 24 deliveries, and 25 ms of each. It demanded 22 of each. The seeds are the same. **Less strict** for one delivery | One took 22.046 ms, and their mean is 19.03. The limit was below the sum of the simulator's slowest draws, since 11 ms of it go to a silent third party's head start and etcd's note. The mean shows a slowing of 1 ms. We first blamed the coordinator's drawn delay, but a steady one gave the same 22.046: a note has a fixed time |
| `AmidAnUpgrade` in `test_stolen_accounts` and `test_domain_tokens` expects the old nodes' answers only of the real 0.4.0 | They had been run only with that. Its stand-in has today's source, so it obeys a kick, and refuses a domain's token with 409. They demand that of it |

## With log on an acker's node

Checked by another, by reading: as strict.

| change | why |
|---|---|
| `a_page_that_only_a_dead_copy_has_is_repaired_when_that_returns` also empties each node's `stand-in/` | It must leave no source, and those files can now have older log than the ring. No assertion changed |

## A log that gains what its twin had, and a busy mount

| change | why |
|---|---|
| `the_dead_node_is_set_aside_whole_when_it_returns` lets the log change where it had zeros, to bytes that its twin had. It demanded no change | With seed 5 the crash left the last record only in the twin, and the opening put its 1,878 bytes into the log. Any other change still fails. Checked by another: **less strict**, and rightly so. No byte other than a zero may change. But the gained bytes may lie anywhere in the twin, so a very short stray write would pass |
| `test_another_target_is_chosen_if_the_first_cannot_start_its_copy` restarts the node if its disk cannot be made read-only, and tries again | Linux once refused, since a file was open. Most likely it was a stand-in's, which now stay open. The fault and the assertion are the same. Checked by another: as strict. The disk is still read-only before the rebuild begins |

## The far site's switchover

| change | why |
|---|---|
| `test_actives_leave_it_and_stay_out_when_a_near_site_is_lost` repeats its switchover until a near copy takes that database back because the site is far, within the same 60 s. Only a new line about that database counts; any earlier one about the node did | It failed once in CI, and in none of 28 runs at a load of up to 150. It ignored the command's answer, and a switchover is refused while its target lags or is suspected. That this was the cause is a guess, since the logs were gone. The answers are now printed. Checked by another: stricter about the line. It is **less strict** in that any number of switchovers may come to nothing first, where one had to do |

## A longer long change

| change | why |
|---|---|
| `test_a_user_is_restored_to_a_time_within_a_long_change` expunges 5,000 messages, not 3,000 | Its own check that the EXPUNGE was still running at the chosen moment failed twice. The moment comes after 6.0 s, and the EXPUNGE took 6.4 to 9.7 s in six runs. It now takes 11.3 to 12.9 s in eight. Checked by another: as strict. Both counts are exact, and it still checks that the EXPUNGE is running |

## Overload, the fleet's driver, and smaller changes †

These were found and judged by someone who did not make them, by reading.

| change | verdict |
|---|---|
| `only_an_overloaded_node_that_is_short_of_time_turns_connections_away_and_delays_refusals` asks about mail servers. It demanded at most one connection of any kind in each tick | **Less strict** for people, which is [the new rule](the-collapse-after-a-sites-loss.md). `a_node_that_is_short_of_time_takes_its_everyday_logins_and_turns_a_crowd_away_at_once` bounds their number |
| `only_a_crowded_suspect_that_gets_little_time_is_starved` asks about both kinds of client | As strict |
| The nodes in the tests of `keepers` lie in three sites | No assertion changed. These tests no longer cover the choice of keepers in a cluster without sites |
| The driver of `candor-bench spread` doubles its pause between tries from 20 ms up to 1 s. It breaks a node's connections after three missed checks, not one. All mixes keep a session after a tagged `NO` | **A gentler load,** though more like that of real clients. Answers are judged as before. Figures from before and after cannot be compared |
| That driver goes on if an idler has not logged in after 2 s, where it gave up after 60 s. The mixes repeat a preparing COPY that gets "try again" | **Less strict** about the preparation. Each idler must still know of all mail at the end, and the count after the COPY is still exact |
| The mixes' last reading repeats an expunge that had failed. The driver checks its idlers even after a failure | As strict, since that failure has been counted. The second is stricter |
| `test_mail_that_vanishes_fails_the_run` demands that the failure counts as lost mail, and that nothing timed out. The mix's own test of a lost delivery demands that kind too | Stricter |
| `the_largest_listings_fit_in_one_transaction_and_do_not_spill` sets two more counts to their largest values | Stricter |
| `test_account_lives.WholeLives` ends with a restore to before a withdrawal and a `user script off` | Stricter. The steps before it are the same |
| `test_known_issues.LoneActive` waits for the new wording of the status | As strict. It is the same reason for waiting |
| `test_fixtures` and `test_reserved_validities` move steps into shared helpers. The throttle's older tests pass new arguments, and never know a password to be right | The same steps and assertions |

## Two verdicts of the simulator

| change | why |
|---|---|
| `await_quiet` allows for the zeroing of one ring if a clock has leapt and a copy has old log | [The leap makes the log due](bugs/four-fresh-seeds-were-misjudged.md), and the zeroing looked like a hang. Other runs have the same limits as before. Checked by another: **less strict** in such runs, and the old limit was wrong there. The allowance is for two passes, of up to 40 s each, as with log that is old after 3 s. The deadline for late commits is unchanged |
| The store's check "root before log reuse" accepts a log that a start has found, if it fits the ring's blocks. It demanded two spare blocks | [Nothing is overwritten then](bugs/four-fresh-seeds-were-misjudged.md). Any record that is added must still leave two. Checked by another: **less strict** only while the log ends where a start found it. It then counts from the checkpoint's block, and no longer from the record before the checkpoint. The writer's own rule is unchanged |

## The recorded check of two sites

Nobody else has checked this.

| change | why |
|---|---|
| After `site back`, `TwoSites` ends the disk's lies before it waits for the moves to end, and goes on waiting if `/v1/fleet` answers 503. That is less strict | [A move to the lying disk did not end](promise-check.md#the-recorded-runs), so the run never reached its audit. The wait is a known issue. What clients get is judged as before |

## A rebuild that had begun

| change | why |
|---|---|
| `test_one_whose_files_are_away_is_not_forced_on_by_that_command` shares its steps with a new test, which first waits for a rebuild. Its own steps and assertions are the same | It failed once, when the planner began a rebuild just before the crash. `site gone --wait` then never ended, since it took the rebuild for progress. The command was mended |

## Format level 7

No client is served at level 5 any more, and the older build is now the real 0.5.0. See [format-level-7.md](format-level-7.md).

A second reader read these, and ran nothing (model-labelled). They are as strict or stricter at the levels that are served. The second reader added the last two rows.

| test | change |
|---|---|
| `test_two_liars_at_level_5`, three tests | Deleted with the state that they tested. `test_two_liars` and `test_stand_ins` have the same faults at the levels that are served. The simulator keeps its scenarios of level 5 |
| `test_commit_rule_upgrade` | Its three tests of level 5 gave way to four, in which two disks forget mail while copies and stand-in are of different builds. They demand the mail, where two of the old ones demanded a wait |
| `test_delivery_upgrade` | It no longer expects `enotify` to be refused before the finish, since 0.5.0 has it |
| `test_older_clusters` | The levels are one higher |
| `test_features_under_faults.Roll`, `test_growth_under_faults`, `test_restores_under_load.Upgrade` | They are no longer skipped |
| `test_fixtures` | The three fixtures of level 6 are now those of the real 0.5.0, and the hosted one is of level 7. The assertions are the same |
| Two tests of `mail` name `LOWEST_WRITTEN_LEVEL`, and one of the links `NO_BALLAST_LEVEL`. `test_domain_tokens` and `test_stolen_accounts` expect the real release's answers | As strict |

## Races in tests, and the harness that rules them out

A second reader read these, and ran nothing (model-labelled). They are as strict or stricter.
Two are narrower: the test of withdrawals no longer has held mail that is still hot, and a `kill` can now come up to 20 s later than its test meant. [The search](searching-for-chance-failures.md) has the causes.

| change | why |
|---|---|
| A disk's `heal`, a node's "clear", `kill` and a power cut wait for up to 20 s until the faults that were ordered have struck | A test that ended its fault too soon failed at its end. The verdict is the same, and a fault now lasts at least as long |
| `test_errors_at_the_first_write_leave_the_log_as_it_was` waits for all three read errors, and compares the log again | It healed the disk before they struck, in 6 of 80 runs. Stricter |
| `test_mail_that_a_forcing_gives_up_is_set_aside_and_can_be_put_back` waits for its sync error, and kills the nodes together | It could kill them first. No assertion changed |
| Eleven modules force through `harness/forcing.py`, which pauses all nodes before it kills any, and forces once every running copy answers | A survivor could begin a failover, and a late node a new activation. Stricter: three of them repeated the order until it was taken, and now give it once |
| `test_a_copy_with_mail_that_two_disks_and_etcd_forgot_is_kept_and_replaced`, `test_no_node_number_is_used_again_after_an_unseen_restore` and the clone in `test_clones` hide their restore of etcd | They need one that no node notices, which was left to chance |
| 25 assertions that a log has a line wait for it, for up to 10 s. Exact counts are still exact | A node waits for its log's thread for only 20 ms a second, and nothing promises more |
| The relay of `test_far_site` and `test_slow_etcd` is a process of its own | It shared an interpreter with the load, so a link of 60 ms took up to 5.6 s. The delay and the load's settings are the same |
| The two tests of deleted twins bear a twin that is absent for a moment while they wait for mail in it | The new twin is often replaced once more, and the test read it in between. The mail must still arrive there, in the same time |
| `test_none_is_begun_in_a_folder_that_one_node_has_to_itself` makes node 2 the active | Under node 3 the misconfigured node is the uploader, and the flush rightly fails. No assertion changed |
| `test_a_running_copy_lets_go_of_a_disk_that_is_taken_away_or_replaced` demands that the summary shows the copy as down at once | Stricter. Only the entry of its node still has 10 s |
| `test_cold_and_held_mail_outlasts_expiry_a_growth_and_restores_and_stays_out_of_sight` cools all seven messages before one is expunged under the hold | It counted six afterwards, but a background walk can cool the seventh first. The count is still exact |
| `test_half_closed_sieve` pauses a fourth node, which has no copy | The other edit waited for a paused copy until its links had ended, and the late edit was then rightly in doubt. No assertion changed |
| A test that moves clocks fails unless a process has read one of them while it was wrong | Stricter |

## Scripts and ManageSieve

A second reader read this, and ran nothing (model-labelled). It is stricter.

| change | why |
|---|---|
| `test_a_sieve_client_that_closes_its_sending_half_can_make_changes` has moved to `test_half_closed_sieve`, and is no longer expected to fail | The bug is fixed. It now pauses a node without the active, and also tries a whole session in one packet |

## When everything came to wait for the operator

A second reader read these, and ran nothing (model-labelled). The ordered wait requires them, with these exceptions:

- **Less strict without need:** `test_a_restore_names_the_account_whose_long_change_it_finishes`. It tries until one time passes, and checks nothing of the others. A restore that finishes the change without naming the account can now pass. Each time that names nobody should have all of the mail or lie after the change.
- **Less strict without need:** `test_a_step_back_and_the_finish_between_a_forcing_and_its_confirmation` no longer reads the UIDVALIDITY while the older build runs. The export belongs inside its loop.
- **Nearly empty now:** `test_an_order_of_which_etcd_never_heard_outlasts_a_forcing` and `test_an_order_that_got_503_and_was_not_repeated_outlasts_a_restore` never confirm, so they show only that all logins wait. They should check what the operator is told, or the login afterwards.
- **Narrower:** `test_following_the_list` harms neither etcd nor a node while it gives orders. The deleted simulation did. Only scripted tests check that a list with gaps is called incomplete.

The second reader added the last four rows. [The decision](waiting-for-the-operator.md) has the reasons.

| change | why |
|---|---|
| `ArchiveCase.restore`, `lose_and_force` and some tests of their own confirm the accounts and allow the scripts, unless the test sets `confirms_accounts = False` | Mail and logins wait until then. No assertion changed |
| Tests in which a bystander logged in or got mail before the confirmation check that afterwards. Where "try again" was the only sign that an order was known, they now check that confirming suspends the account | Everybody gets "try again" now |
| `test_validity_marks` and `test_crossed_forcings` read a UIDVALIDITY before the confirmation from an export | No login works then |
| Four tests of an undone hold, and `test_deleting_in_doubt`, delete mail after the confirmation | Nobody can delete any before it |
| `start_with_bystanders` is gone, and its tests have three nodes in place of ten | The seven others only made the list count as complete |
| `test_an_order_that_can_be_saved_nowhere_is_not_applied` asserts the opposite, under a new name, and leaves three of six nodes in place of two of four | That refusal was a bug. Two disks without etcd take no change at all |
| `test_a_restore_names_the_account_whose_long_change_it_finishes` tries up to six times within the expunge | It took the middle to lie between two commits, and failed once in a full run, whose restore ended before the first. One time must still name the account and give all of the change |
| Seven tests that pass an address on expect a refusal, and then repeat the change or give `--keep`. A restore now repeats renames | Confirming no longer leaves an address with an earlier holder unasked |
| The simulation in `order_rules` is gone | It proved the list complete. `test_following_the_list` checks what follows from the list |
| Three tests in `mail` pin their delivery to the account, or confirm first | A delivery that names no account waits |
| `Cluster.confirm_accounts` repeats its order for up to 60 s | Slightly less strict in six modules that gave it once. Others still do |
| `what_was_found_counts_only_for_its_database_and_timeline` is gone | So are the holds that were told to each copy |
| `test_fleet_restore` and `test_restored_lockouts.Fleet` no longer demand logins after a timely plan | The wait requires that |
| Two tests are no longer expected to fail: the order that got 503, and `test_a_deleted_account_that_comes_back_needs_no_new_name` | The second is stricter. For the first, see above |

## Only failures lead to two disks

A second reader read these, and ran nothing (model-labelled). The rule requires them, or they are stricter, with these exceptions:

- **Less strict without need:** among three nodes, `a_slow_hung_paused_or_dead_passive_*` allows a *killed* passive 2.1 s in place of 50 ms, though the rule lets it cost nothing. `mail_flows_without_the_coordinator_even_when_a_passive_dies` keeps the old limit, but only without etcd.
- **Looser than the rule:** that test and `among_three_nodes_a_failed_passive_*` allow a paused or isolated passive 2.1 s, where 1 s is documented. One other scenario holds a pause to 1.05 s.
- **A gentler workload without need:** with 1 GiB, no random run uses up a stand-in's share any more, just as that path became new. They could keep 2 MiB in some seeds, and give room when the faults end. Whole disks still fill.

[The rule](only-failures-lead-to-two-disks.md) now waits for a third disk that these tests had shown to be passed over.

| test | change |
|---|---|
| `a_slow_hung_paused_or_dead_passive_*`, `a_slow_passive_*`, `a_slow_active_is_replaced_*` | They now also run among five nodes, with their old limits. Among three, those limits hold after one wait of at most 4 s, in which no delivery may take over 2.1 s |
| `a_copy_that_is_cut_off_from_the_active_alone_*`, `an_old_disk_and_a_stale_copy_*`, `a_twin_that_caught_up_once_*`, `newer_patches_alone_repair_a_lagging_passive`, `among_three_nodes_a_failed_passive_*` | The same one wait comes first |
| `the_coordinator_knows_of_mail_that_came_just_after_the_third_node_froze` | The delivery may take 1.05 s in place of 50 ms |
| `the_node_that_passed_a_confirmation_on_makes_the_database_wait`, `two_copies_that_lack_the_last_commit_wait_for_the_third` | They make the third disk fail before the message that it must lack. Their verdicts are the same |
| `positions_saved_at_level_5_still_count_*` | It empties the stand-ins, which would now supply the mail |
| `log_that_was_dropped_since_no_node_had_room_makes_the_database_wait` | Replaced by `full_stand_ins_keep_all_mail_that_was_confirmed`, which demands the mail |
| `full_stand_ins_make_mail_wait_and_drop_none` | Mail is put off already when the third disk is full, and the stand-ins get room before mail must flow again |
| `a_lagging_copy_remembers_what_it_was_told_is_committed` | It ran only at level 5, and now at both. It empties that node's files as a stand-in |
| The simulator's stand-ins | They have 1 GiB in place of 2 MiB, unless a scenario gives them less. An active's own files keep 2 MiB |
| `test_mail_goes_on_without_etcd_when_both_stand_ins_are_full` | Only the two stand-ins have little room. The third spare node had dropped log to take the rest, which it no longer does |
| `test_without_etcd_the_third_node_has_the_mail_that_its_copy_lacks` | It no longer waits until the node is named. Stricter |
| The model `three_disks` | Only a copy's own node drops log for room, so `EvictWithoutTrace` is tried there |

## The stand-in's side, and others that were not listed

The second reader found and judged these (model-labelled).

| change | verdict |
|---|---|
| While the simulator waits for recovery, it mounts a stand-in's folder or vouches, if the wait names that folder | Less strict: a stand-in with a new disk needed no operator before. Naming its folder requires that. No loss is excused |
| The simulator checks that two disks commit only while the status says so. The model no longer excuses dropped log, and tries a stand-in on a bare mount point | Stricter |
| `cluster.rs` does not demand the new path `StandInSetAside` | As strict. A scenario demands it |
| `candor-bench idle` allows one call a session, in place of none, once it has run for two minutes | **Less strict.** It follows promise 20, which [became weaker without need](promises-of-0.6.0-checked.md) |
| The model tries the bare mount point only while the third copy is out | **Narrower.** It leaves out just the state in which a database goes on without that folder. No model or test shows that the mail is set aside there |
| A Maildir in `test_put_back_is_whole` has a `dovecot-uidlist` | No assertion changed |

The second reader also read the next two. The first is stricter in kind, but **less strict without need** in number:
all twelve databases may now wait, and one that waits skips the final checks. The bound of two should stay beside the new condition.
The second is less strict, which the new wait requires.

| change | why |
|---|---|
| `two_disks_may_forget_failovers_and_moves_too` excuses a wait only if the forgotten epoch had committed no change | It let any two of its twelve databases wait, whatever they had lost. Stricter in kind. The bound of two has gone, since each wait must now be the one that the fault model lists |
| `test_mixed` and `tests/soak` run `coordinator vouch` if a disk was emptied in the episode, and a database then waits for a stand-in's data folder | Seed 9 has a copy out, a power cut, and the stand-in's disk emptied. That is the very state in which an unmounted stand-in lost mail, so it now waits. **This is less strict:** it lets an operator end that one wait. The history must still show no loss, and the simulator holds that no operator is needed if all three copies were in sync. Checked by another: less strict, as said. The order can also end another database's wait in that episode |

## A former holder of cold mail

A second reader read this, and ran nothing (model-labelled). It is as strict.

| change | why |
|---|---|
| `test_a_restored_cluster_needs_only_the_archive_and_fills_its_own_holders` gives the restored cluster a settling time of 1 s | The status now lets a former holder go only after a second check, which by default comes a day later. No assertion or limit changed |

## New tests that may race

The second reader suspects these from reading alone (model-labelled). None was seen to fail.

| test | why |
|---|---|
| `test_its_lag_counts_from_what_the_last_one_uploaded_*` | A sleep of 6 s stands for news that may take 5 |
| `test_a_message_whose_recipient_was_taken_before_the_forcing_waits_too` | It kills two nodes one by one, so the survivors may fail over in between |
| `test_a_gone_site_that_still_reaches_etcd_does_not_keep_the_planner` | It takes the planner to be in the first site, and to stay there |
| `test_console_trails` | It waits for the message's name, and then reads the later events once |
| `test_forcing_orders`, `test_a_database_that_cannot_answer_holds_up_no_other_on_its_node` | Sleeps are meant to meet a keepalive and a retry. If they miss, the test passes and has checked nothing |

## After the second reading

| test | change |
|---|---|
| `two_disks_may_forget_failovers_and_moves_too` | It has its bound of two waits again, beside the new condition |
| `a_slow_hung_paused_or_dead_passive_*` | A killed passive is allowed no wait again, among three nodes too |
| `test_its_lag_counts_from_*`, `test_a_message_whose_recipient_was_taken_*`, `test_a_gone_site_that_still_reaches_etcd_*` | These new tests lost the races that the reader had named. No assertion changed |
