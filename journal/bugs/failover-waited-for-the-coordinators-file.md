# A failover waited for the built-in coordinator's file

**Found by** CI, which failed: `BuiltIn.test_large_messages_in_flight_at_a_kill_arrive_whole` took 3.7 s. The databases that
had failed over were 1.3 s behind those that had not. A trace of each node's I/O then showed gaps of half a second with none.

**Cause.** A failover writes its record twice, and each write first waits for the one under way. The built-in coordinator made a new file for each,
synced it, renamed it and synced the folder. All of that had ordinary priority, so it also stood behind [every commit on that disk](urgent-commits-starved-the-disk.md).
With the disk at 30 ms a request, the new active served after up to 2.4 s.

**Fix.** It overwrites a draft and then the file, both in place, with the priority of a commit. A start takes the newer of those that are whole.

| one write of 8 KB, beside four such tests | mean | nine in ten |
|---|--:|--:|
| new file and rename | 83 ms | 160 ms |
| in place, twice | 65 ms | 132 ms |
| **in place, twice, with priority** | 24 ms | 42 ms |

That is one run, on ext4 without a journal. Then two tests ran with the old build and two with today's three fixes, all at once. In the failovers that met a disk at
17 to 36 ms a request, five for each build, the last active served after 0.5 to 1.5 s before and 0.3 to 0.5 s after. Mail took 2.2 to 3.4 s before, and 1.4 to 2.1 s after.
At 57 to 100 ms a request both builds missed the 3 s: by up to 4.7 s before, and 1.5 s after.

**Wrong guesses.** That writing in place would be enough: failovers were no faster until it had the priority too. That the activation was
[always done within 0.8 s](failover-was-slow-on-a-saturated-disk.md).

That a whole file is the newest: the tester of this fix showed that one lost write then took back a `node drain`. Hence the count of writes.

**Cost.** A second unsafe statement, to set the priority, which takes `CAP_SYS_NICE`. `coordinator.new` now stays beside the file. The file is padded with zeros, which
earlier builds read too. A copy that is made in the midst of a write can be damaged, and is then refused. A disk that loses the last write to both files takes them back unseen, where a lost write used to leave
the file damaged. Nothing changes for etcd.

**Tests.** `a_swap_gives_the_file_systems_journal_nothing_to_do`, `a_write_that_a_crash_cuts_short_loses_no_swap`, `a_lost_write_to_the_file_or_its_draft_loses_no_swap`,
`a_thread_is_urgent_where_commits_are_and_only_for_its_work`.
