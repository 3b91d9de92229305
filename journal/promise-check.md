# The promise check

Before a release, someone who did not write the code runs every node as its own process, records what clients send and get back while nodes fail under load,
and holds that record to [the promises](../docs/reference/promise-list.md). A broken promise is a bug, even where a document lists the breach as known.
[Release 0.5.0](#release-050) comes first. [The earlier checks](#the-earlier-checks) follow it.

## Release 0.5.0

`tests/check-promises` was written for this check, and [promises.md](../docs/reference/promises.md#check-a-binary) says what it does. It uses the project's clients and their rules,
with new ones for withdrawals and for searches of cold mail. Until then no checked load had met cold mail or withdrawals, or had sent its mail so that a node saves it beside the look-up.

**No record of an unsabotaged build showed lost mail or a wrong answer.** Reading the code, and crossing two features by hand, found five faults.
The machine had a load of 70 to 270 on 32 cores, so no promised time was judged. Each roll began on the real 0.4.0.

### What was found

Each was shown on the real programs.

| # | What was done | What happened | Control | Now |
|--:|---|---|---|---|
| 148, 180 | A cluster was restored to before a suspension and a withdrawal, and began an archive of its own. Before `confirm-accounts` it was restored again, from that archive | The suspended person logged in, the withdrawn message was shown, and nothing was listed as undone | The first restore made both wait | Fixed. The pages had the list, and the restore reads it: `test_they_stay_undone_if_the_new_cluster_*` |
| 163, 180 | While a withdrawal was undone, a domain's token ran `user export` | It got the message | IMAP and POP3 said "try again" | Fixed: `test_a_domains_token_exports_nothing_*` |
| 180 | A Message-ID had a byte that is not UTF-8, and the operator took it from the event | `message find` printed nothing, and exited with 0. No request could name the message | Eight other odd forms were found | Fixed. Such bytes count as the event shows them. The event also cuts an id at 256 bytes, which the manual now says |
| 196 | 0.4.0 stored a message with an encoded boundary. It was cooled, and both holders lost it | A FETCH of the folder's structures or parts sent no message at all, since that one has to be scanned again | With the same mail stored by 0.5.0, the others were sent | Fixed: `old_mail_whose_cold_object_is_lost_*` |
| 2 | The links from the active to all nodes but one passive were slowed to 4 Mbit/s. A message got `250` after 0.2 s. Both disks forgot it, and all nodes crashed | The message was gone, and the database waited. So it was among three nodes and among five | Without the slow links it was kept | **The documents changed, and not the code** |

The documents had promised three disks unless no third was *in reach*. But a third disk that is only late is not waited for either, since promise 40 says that nothing waits for a slow passive.
etcd then notes the position, so the loss is seen. The requirement, that mail survives any one copy's fault, holds. Waiting would make each slow third disk a slow delivery, and was not tried.

### The recorded runs

*The start* is c1b8ebd9. *Fixed* is 2c55dba7 with the four fixes above. Most runs were of release builds without LTO.

| What ran | On | Requests | Result |
|---|---|--:|---|
| `ColdMail`, `TwoSites` and `ThreeSites`, seed 3 | The start | 89,730 | No violation |
| A growth as one of two sites is lost. Seven cuts between two sites, each with `site gone`, and most with `site back` soon after. Two of three sites lost in turn | The start | 87,977 | No violation |
| `Upgrade`, and a drain as one of three sites is lost | The start | 105,411 | No violation |
| `TwoSites`, seeds 7 and 9 | With the rule for undone withdrawals | 69,546 | No violation |
| All five runs side by side, seed 10 | Fixed | 200,263 | Four had no violation. **`Upgrade` failed**: see below |
| `Upgrade` again, seed 10 | Fixed | 63,564 | No violation |
| Two soaks, from seed 1710, with 55 faults | Fixed | 107,573 | No violation |

The second row and the drain were variants that are not kept. Every run that passed, but for the soaks, ended with a restore from the archive alone, which had the same mail.
Mail waited for at most 2.1 s after one node's fault in the runs that passed, and 2.8 s in the failed `Upgrade`. After the loss of one of three sites it waited for 1.1 to 2.8 s, and once, on seed 10, for 20.5 s.

**The failed `Upgrade`** gave 51 clients of running nodes "try again" or a closed connection within 45 s, while no fault was in force. That breaks promises 22 and 29, and none got a wrong answer.
In that time etcd did not answer, and links fell silent for over a second. The load was near 195, so the machine is the likely cause, but that was not proved. A run of a sabotaged build had a like spell.
The run then broke off, since `rebalance --wait` took over the check's 60 s. The check now waits only until the copies have parted. The repeat does not cancel this failure.

**After the last fix** the developers ran the check again, on the fully optimised 02c2199e with nothing beside it, with seed 1834. That is the released product's code.

| What ran | Requests | Result |
|---|--:|---|
| All five runs | 265,091 | No violation, but **`TwoSites` broke off**. While it waited for a move, etcd stalled for some 4 s, and the check took the 503 for a failure |
| All five, with that wait going on after a 503 | 298,784 | No violation, but **`TwoSites` broke off again**. The move had not ended after 120 s |
| `TwoSites`, with the lies ending before that wait | 57,749 | Passed, with no violation |

After `site gone`, that seed moves a copy to the node whose disk is lying. The move did not end while the lies went on, and did once they had stopped. Mail flowed meanwhile. It is now a known issue.
In the other runs mail waited for at most 2.3 s after one node's fault, and 1.5 s after the loss of one of three sites.

Seven runs failed through the check's own mistakes, which were mended:

- The first four listed the withdrawals' accounts as if they had ordinary mail.
- Two runs of `TwoSites` expected too much. If a surviving node was connected to the lost member of etcd, `site gone` needs `--accept-data-loss` for the votes, as the manual says. Mail then waited for 11 to 28 s, and otherwise for about 1 s.
  A lone copy whose disk has lied is not made the active again soon.
- One run of `ColdMail` counted eight `452` and `NO` replies as errors. One node was dead, and another's disk had spoiled the log that it kept as a last source. The fault model lists that wait, so that step now allows "try again".

Since withdrawals came to need etcd and the archive, the operator may be told to repeat one at any time.

### The check can fail

Each run forges its own record in eleven ways, and all were reported. A sabotaged build failed each run that it was given:

| The build | Run | How it failed |
|---|---|---|
| Accepts any version of a page | `ColdMail` | 60 lost or stale reads, 801 reused UIDs, and more. **At first no client saw that**, and only the restore failed. The liar is now the active, and must lie 30 times |
| Answers reads without proof | `ThreeSites` | 52 lost or stale reads. Nearly all came through the site that was cut off |
| Repeats a change under a new id | `ColdMail` | 75 listings with a doubled message |
| Has stand-ins that save nothing | `StandIns` | The database waited after two disks forgot |
| Needs no second site | `TwoSites` | 27 messages were saved while the sites were apart |

The last two switches have no name in `CANDOR_SABOTAGE`, and were given one for this build alone.

### Tried, with nothing found

- Mail with encoded, missing and wrong boundaries that 0.4.0 had stored: 33 commands gave the answers of new mail, with either release as the active, after the finish, and cold.
- The fixtures of 0.1.0 and 0.4.0, cooled.
- A redirect of a cold message while both holders were away. It went whole once they were back.
- A reinstatement after the folders had been deleted, made again or renamed, and after a COPY of 5,600 messages.
- A withdrawal that was undone, repeated by `confirm-accounts`, and undone again, by forcings and by restores.

One node logged damage in the root and log of a copy that it had removed 13 s before. Its disk was lying about pages at the time. That was not followed up.

### What the records do not cover

They bear on 1 to 6, 11 to 23, 32, 66, 120, 123, 160, 161, 180, 194 and 198. They have no forcing, no restore of etcd, no full disk, no real block device, no S3, no POP3 and no Sieve,
and their databases hold megabytes. The other promises rest on the tests that the list names.

### The list

The list had no promise for cold mail. It now has 194 to 198 for that, and 190 to 193 and 199 for the file outside the copies, early refusals, the status of sites, far sites, and mail that POP3 had hidden.
Promise 2 is worded as above. Five rows gained the mark of a known issue, and 117 lost its own. No promise had left the documents, and every test that the list names exists.

## The earlier checks

The tables below are those of checks 1 to 5, with the promises as they were at commit 509fc70. Since check 6 the list is [promise-list.md](../docs/reference/promise-list.md), with the same numbers.

| Check | Date | Commits | Holds | Broken | Not checked |
|---|---|---|---|---|---|
| Before | | 509fc70 | | 32: 1, 4, 5, 10, 16, 17, 22, 23, 32, 33, 37, 38, 40, 46, 50, 51, 57, 61, 64, 65, 66, 70, 72, 75, 76, 77, 79, 80, 81, 82, 83, 90 | |
| [1](#check-1) | 2027-01-05 | b875d19, 75b2998, b5ae46d, 93de31c, 2522f5f | 72 | 17: 1, 4, 17, 22, 33, 36, 37, 38, 50, 57, 63, 74, 75, 77, 79, 81, 90 | 4: 8, 9, 41, 93 |
| [2](#check-2) | 2027-01-06 | ca4d6e9, faa5c29, af4a5d8, 63df22d | 71 | 21: 1, 4, 8, 17, 22, 27, 28, 33, 36, 37, 38, 39, 50, 51, 61, 63, 70, 75, 77, 81, 90 | 1: 93 |
| [3](#check-3) | 2027-01-06 | 150d936 | 52 | 40: 1, 4, 5, 8, 11, 17, 18, 22, 23, 25, 26, 27, 28, 32, 33, 36, 37, 38, 39, 46, 50, 51, 61, 63, 64, 65, 66, 67, 68, 70, 71, 72, 73, 74, 75, 76, 77, 81, 82, 90 | 1: 93 |
| [4](#check-4) | 2027-01-06 | d6445b9 | 52 | 40: 1, 3, 4, 5, 6, 8, 11, 17, 19, 22, 23, 26, 27, 28, 32, 33, 36, 37, 38, 39, 42, 46, 50, 51, 55, 61, 63, 65, 66, 67, 70, 71, 72, 73, 74, 75, 77, 80, 81, 90 | 1: 93 |
| [5](#check-5) | 2027-01-06 | 3c92256, 0c18721, 6059c2f, 3ad273a | 53 | 39: 1, 3, 4, 5, 6, 8, 11, 17, 22, 23, 26, 27, 28, 32, 33, 36, 37, 38, 39, 42, 46, 49, 50, 51, 55, 61, 63, 65, 66, 67, 70, 71, 72, 73, 74, 75, 77, 81, 90 | 1: 93 |
| [6](#check-6) | 2027-01-08 | 1bdd257, b504d66, c9bbe5a, 24fb0f6 | 73 | 24: 3, 6, 8, 17, 22, 26, 28, 36, 37, 39, 49, 55, 61, 63, 65, 70, 71, 73, 77, 81, 95, 99, 103, 109 | 15: 9, 40, 41, 43, 56, 62, 78, 79, 85, 89, 96, 98, 100, 101, 110 |

*Holds* means that what is named was run, and showed no breach. That is weak evidence: random runs found none of the known losses.
*Known* marks a breach that was taken from a test that is expected to fail, or from a document, and not seen in this check.
A name in code is a test: `tests/run NAME`. *The proofs* are the scripts, not kept here, that showed the bugs of 509fc70.

Sources: **spec** and **rule** (the product's requirements, and its general rule on robustness), **README**, **ARCH** (ARCHITECTURE.md), and the
files of `docs/` by name. *The record* is every client request and reply, with its node, start and end, and the times of the
faults. *The audit* lists every folder and fetches every message after the faults. *Saved* means `250` or a tagged `OK`.

## A. The required promises

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 1 | Data that was confirmed as saved is never lost, for any recipient | rule, spec, promises | The audit finds every saved message that nobody tried to remove | **Broken**. Two disks forgot a commit before etcd had a note of it, and the database came online without it: `without_a_trace_is_kept`. Nothing was lost in any random run | **Broken**. Known: two disks that forget, a truncated log, a page lost on all copies. Nothing was lost in any random run | **Broken**. After a second forcing on a wiped etcd; with logs truncated while nodes wait for etcd; by `UID STORE 1:*`; and the known cases. In no random run | **Broken**. By the cases of 37, 65, 67 and 74; two disks that forget; a truncated log; a page lost on all copies. In no random run | **Broken**. By the cases of 37, 65 and 74; two disks that forget; a truncated log; a page lost on all copies. In no random run |
| 2 | A saved change is durable on the active and at least one passive, and survives any one copy's crash or lying disk | spec, design I6 | Hang syncs, cut the power of all nodes, empty one disk: 1 still holds. With both passives cut off, nothing is saved | Holds. `test_outages` with both passives away; `test_power` with a disk gone | Holds. Suite; power cuts in the soak | Holds. Suite; power cuts in the soak | Holds. Suite, with power cuts | Holds. Suite, with power cuts |
| 3 | A read never returns a stale, misdirected or torn page: it gives current data or a retryable error | spec, design I1 | Under every kind of lie, each fetch has the hash of what was sent, and each listing is current | Holds. No wrong hash or stale listing in any soak or storm | Holds. Every record | Holds. Every record | **Broken**. Known: a page of the other history, after an active's machine went back and was forced on. It held in every record | **Broken**. Old mail is served in the case of 37. Known: a page of the other history. It held in every record |
| 4 | Within a mailbox, clients see their own writes and all that was saved or read before their read began, on any node, also after a failover | spec, promises | No listing or fetch lacks what was saved or seen before it began | **Broken**. With the loss of 1, and after the restore of 37. In no random run | **Broken**. Known: with the losses of 1, the restore of 37 and the clone of 51. In no random run | **Broken**. With the losses of 1 and the restore of 37. In no random run | **Broken**. With the losses of 1 and the clone of 51. In no random run | **Broken**. With the losses of 1 and the clone of 51. In no random run |
| 5 | A mailbox has one commit order, which fits real time, also after a failover | spec, promises | A later delivery has a higher UID; no UID appears below a listed one; UIDNEXT never goes back | Holds. Every record. After the loss of 1, the next UID was skipped to 131,075 | Holds. Every record | **Broken**. With the restore of 37. It held in every record | **Broken**. Known: files of etcd that go back unseen. It held in every record | **Broken**. The case of 37. Known: files of etcd that go back unseen. It held in every record |
| 6 | Repair never discards committed data. Each patch source is checked against the log, so two copies with the same bug fool nobody | spec, design I8 | Two disks lose the same pages: 1, 3 and 4 hold, and `verify` ends clean | Holds. `test_sources.TwoCopies`; `NodeAway` on a new seed | Holds. Two liars; suite | Holds. Two liars; suite | **Broken**. Known: the case of 3. Two liars and the suite held | **Broken**. Known: a page of the other history. Two liars held |
| 7 | With no verified source, only the mailboxes that need the page go read-only or offline. That lifts when a source returns | spec, README | Three disks lose pages: those users get "try again", never a shorter answer; the others are served | Holds. `test_quarantine`, three cases | Holds. Giving up; suite | Holds. Giving up; suite | Holds. Giving up; suite | Holds. Giving up; suite |
| 8 | A patch delays reads of its pages by at most 2 s at p99. Reads of other pages go on normally | spec, design | Time reads of lost and of untouched mail on a fixed timetable | Not checked. Overloaded machine | **Broken**. With two liars and a source of 40 MB/s: a p99 of 2.3 s, and 2.8 s for other reads. With one liar: 48 and 16 ms | **Broken**. With two liars and a source of 40 MB/s: a p99 of 3.5 s, and 5.2 s for other reads. With one liar: 229 and 79 ms | **Broken**. With two liars and a source of 40 MB/s: a p99 of 2.4 s, and 3.0 s for other reads. With one liar: 74 and 17 ms | **Broken**. Known: two liars and a slow source. Not measured again |
| 9 | A storm of 40,000 lost pages is repaired, also amid a failover, without swamping the copy that ships the log | spec, promises | After the storm deliveries go on, lag stays level, and all copies become healthy | Not checked. The 40,000 pages were not tried. The smaller storms of `test_storms` were repaired, also amid a failover | Holds. 41,000 pages in 8 s, and 40,000 amid a failover. In the case of 8 the lag stayed under 0.2 s, but repair took 58 s | Holds. 40,900 pages in 14 s, amid a failover. In the case of 8 the lag stayed under 0.7 s, but repair had not ended after 60 s | Holds. 41,500 pages in 9 s, and 39,900 in 11 s amid a failover. In the case of 8 the lag stayed under 0.2 s, but repair had not ended after 60 s | Holds. 42,000 pages in 9 s, amid a failover |
| 10 | The flush map, log and root can lose writes too, and are repaired, running or at a restart. Checking reads does not double the I/O | spec, design I2, I5 | Lie about each set of those files, across restarts: 1 to 5 hold. Count device reads for each client read | Holds. Two disks dropped map and root writes for a lap of the ring, and restarted; soak. Not counted: device reads | Holds. Lost maps; soak. Not counted: device reads | Holds. Lost maps; soak. 1.04 bytes were read from the device for each byte served | Holds. Lost maps. 1.04 bytes were read from the device for each byte served | Holds. Lost maps. Not counted: device reads |
| 11 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | rule | 1 to 5 and 13 to 23 hold under those faults, with clients on every node, the faulty one too | Holds. Soak; `test_failover` | Holds. Every record | **Broken**. The case of 23 takes one pause. It held in every record | **Broken**. Known: the case of 23, behind a partition. It held in every record | **Broken**. Known: the case of 23, behind a partition. It held in every record |
| 12 | A node that comes back with an old or empty disk catches up before it votes or answers, even if another node dies at once | rule, README, design I7 | Only A and B have the newest mail, A goes back, B dies: the database waits or is right | Holds. Soak (`old_disk_then_death`); `test_restarts` | Holds. Soak; two liars | Holds. Sites; soak; two liars | Holds. Sites; soak; two liars | Holds. Sites; two liars |

## B. Answers to mail clients

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 13 | Nothing is doubled or invented. A change is applied once across a failover; "try again" means once or not at all | promises, ARCH | No message has two UIDs in a folder; none is seen that was not sent there | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record |
| 14 | The bytes served are those sent, after the trace headers. APPEND keeps even a bare LF | promises, imap | Compare hashes; trace headers never change between reads | Holds. Every record; `test_imap` | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record |
| 15 | Expunged or moved mail does not return | promises | No listing that began after the removal was saved holds it | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record |
| 16 | MOVE, COPY, STORE and EXPUNGE of several messages, MULTIAPPEND, RENAME with children and DELETE happen whole and once, also when large, and are answered as done when their reply was lost | promises, imap | Kill the active inside each, up to the documented sizes: the answer is `OK`, and no reader sees a part | Holds. COPY, MOVE, STORE and EXPUNGE of 122,880 messages on slow disks, with the active killed in each: all `OK`, and no reader saw a part. `test_whole_changes` | Holds. Long changes; racing MOVEs | Holds. Long changes; racing MOVEs | Holds. Long changes; racing MOVEs | Holds. Long changes; racing MOVEs |
| 17 | UIDs and UIDVALIDITY are stable. A name, UIDVALIDITY and UID never mean two messages. UIDVALIDITY changes only by forcing or restoring | promises, imap | Tie each UID to a message by APPENDUID, COPYUID, listings and fetches | **Broken**. Known: a migration can bring a used UIDVALIDITY back (two tests in mail's `transfers.rs`, not run here). It held in every record | **Broken**. Known: at some renames, and after a UIDVALIDITY ahead of the clock. It held in every record | **Broken**. The restore of 37 gave a UID to two messages; and the known cases. `coordinator not-restored` is counted as forcing | **Broken**. Known: a lower UIDVALIDITY at some renames. It held in every record | **Broken**. Known: a lower UIDVALIDITY at some renames. It held in every record |
| 18 | Flags stay, and racing writes of them fit one order. Of racing UNCHANGEDSINCE stores just one wins, and MODIFIED means not stored | promises | Each STORE writes a unique value; no read shows an older or unwritten one | Holds. Every record; `test_syncing_under_faults` | Holds. Every record | **Broken**. The case of 23. It held in every record | Holds. Every record | Holds. Every record |
| 19 | A MODSEQ never goes back and names one state. A session that follows a folder by untagged responses or QRESYNC is current after each NOOP, and its sequence numbers agree with the server's | promises | Keep a mirror from the responses, and compare it with a fresh listing | Holds. The soak's mirrors; `test_mirrors`, `test_resync` | Holds. Soak | Holds. Soak; suite | **Broken**. The second case of 75. The mirrors of the soak and the suite held | Holds. Soak; suite; the case of check 4 |
| 20 | An idler hears of every change, across failovers and partitions, and its IDLE outlives another node's failure | promises | Each saved delivery is followed by an EXISTS, with no later one to remind it | Holds. The soak's idlers; `test_idle` | Holds. Soak | Holds. Soak; suite | Holds. Soak; suite | Holds. Soak; suite |
| 21 | Errors from faults are `4xx`, `NO [UNAVAILABLE]` or a closed connection: never a bounce, a failed login, or a shorter answer with `OK` | promises, imap | Classify every reply that is not a success | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record | Holds. Every record |
| 22 | A session whose node and database are sound sees a pause, and no error | README, promises | With one node faulty, no request through any other node fails, whatever its size | **Broken**. With no faulty node, a delivery and a STATUS behind a long COPY got "try again" after 10 s: `test_behind_long_changes` | **Broken**. A message for two accounts got `451` behind a long COPY. Other requests waited for changes of up to 112 s, and got no error | **Broken**. Behind a long change, a STORE got "try again" after 10 s, and so did mail for an idle account. A slow client that pipelined was cut off | **Broken**. A message for two accounts got `451` behind a long COPY. A session was closed behind its account's long STOREs. Known: a line that queues for seconds | **Broken**. A message for two accounts got `451` behind a long COPY. Known: `BYE` behind long STOREs; a line that queues for seconds |
| 23 | A change that got "try again", or whose connection its node saw close, never destroys what was saved after that | design I11, promises | After a refused DELETE, EXPUNGE or STORE, save more there, and heal: it stays | Holds. Broken until 2522f5f, where `test_late_changes` passes: a command sent to a paused node ran after its client had left unseen, and deleted later mail | Holds. Long changes; suite. Known: a client that leaves unseen | **Broken**. A FETCH whose client had hung up set `\Seen` over a later STORE. Known: a client that leaves unseen | **Broken**. Only where a proxy hides that the client has left. The case of check 3 held | **Broken**. Only where a proxy hides that the client has left |
| 24 | Quota usage is the sum of the mail. Over quota, APPEND and COPY get `NO [OVERQUOTA]`, LMTP `552 5.2.2` for that recipient alone; MOVE and EXPUNGE work | accounts, promises | Compare GETQUOTAROOT with the sum of RFC822.SIZE after faults | Holds. The soak's usage checks; `test_accounts` | Holds. Soak; suite | Holds. Soak; suite | Holds. Soak; suite | Holds. Soak; suite |
| 25 | No spelling of an account's address bounces: case, Unicode form, final sigma, Punycode, `+detail`. A lost directory page gives no `550` and no failed login | accounts, promises | Deliver and log in by each spelling, and with that page lost | Holds. `test_accounts`; `lost_directory` | Holds. Suite | **Broken**. A `+detail` with a space or an ohm sign gets `550` | Holds. Suite; the cases of check 3 | Holds. Suite |
| 26 | Postfix delivers through failovers, also of its own node, with no bounce or loss. mbsync, offlineimap3 and NeoMutt work; answers agree with Dovecot's but for the listed differences | README, promises | Run those programs under kills; compare what was queued with the audit | Holds. `test_postfix.Failovers`, mbsync, NeoMutt, offlineimap3; `test_content` | Holds. Suite | **Broken**. Unlike Dovecot's, `*` in a UID change reaches mail that the client was not told of. The programs worked | **Broken**. SEARCH and Sieve miss text in some charsets that Dovecot reads. The programs worked | **Broken**. Known: SEARCH misses text in parts of ISO-2022-JP-2 and -3. The cases of check 4 held on the last commit, and the programs worked |
| 27 | Sieve: a message is in all its folders or none, once for each delivery. A failing script keeps it in INBOX. A redirect is never lost, a repeat is marked, and a relay that is down means `451` | sieve, promises | Filter and redirect under kills; count copies in folders and at the relay | Holds. Filing, redirects and vacations under kills, with a relay that deferred, was down or stayed mute at random | **Broken**. A redirect that is put off for 4 hours is never sent. All held under kills, with a relay that deferred, was down or stayed mute | **Broken**. Known: a redirect that is put off for 4 hours. All held under kills, with a relay that deferred, was down or stayed mute | **Broken**. A redirect is not sent if it is put off for 4 hours, in the case of 42, or if a name with a delimiter passes for a loop | **Broken**. A redirect is not sent if it is put off for 4 hours, or in the case of 42. Known: Postfix bounces a ring that an alias closes. All held under kills |

## C. Availability

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 28 | Mail flows within 3 s of a node's death or pause | promises | The longest time in which a database saves nothing after the fault, also with large messages in flight | Holds. 1.9 s at most in `test_failover`, with large messages in flight. Not tried: a saturated real disk, where 5.4 s was once seen | **Broken**. Up to 3.6 s in the suite, on an overloaded machine. 2.4 s at most with messages of up to 40 MB in flight | **Broken**. Known: overloaded disks. Here 2.2 s at most, also on the real disk with messages of 40 MB, and with a member of etcd hung | **Broken**. Known: overloaded disks. Here 1.3 s at most, also with messages of 40 MB, and with a member of etcd hung | **Broken**. Known: overloaded disks. Here 2.2 s at most, with messages of 40 MB |
| 29 | A switchover or a rolling restart gives no error | promises, README | No failed request through a node that is not itself stopping | Holds. `planned_switchover`, `rolling_restart` | Holds. Suite | Holds. Suite; SIGTERM with a member of etcd hung | Holds. Suite; SIGTERM with a member of etcd hung | Holds. Suite; SIGTERM with a member of etcd hung |
| 30 | SIGTERM hands over the node's actives and finishes the deliveries that have begun, within 3 s. New ones get `421`. SIGINT stops it at once | fleet | Time the exit; each delivery that had begun gets its `250`; the other nodes' clients get no error | Holds. `test_fleet.Stopping`; SIGINT took 0.02 s | Holds. Suite | Holds. 1.8 s at most, also with members of etcd hung; suite | Holds. 2.5 s at most, also with members of etcd hung; suite | Holds. 2.3 s at most, also with members of etcd hung; suite |
| 31 | A partial partition gives no client an error. A replaced active serves nothing stale. A frame lost on a working link costs only time | promises | Cut one link, or pause the active, with clients on every node | Holds. `test_partitions`, three cases; soak. Single lost frames can't be made from outside | Holds. Soak; suite | Holds. Sites; soak; suite | Holds. Sites; soak | Holds. Sites; soak; a link that flaps behind a long change |
| 32 | After the faults end, all copies become healthy by themselves, `verify` finds them identical, and no node has died by itself | promises | `candor status`, `candor verify` twice, and the nodes' exit codes | Holds. At the end of every soak and scenario, but for the restore of 37 | Holds. At the end of the soaks and scripts | **Broken**. In the second case of 74 all nodes are up, and the database waits. It held in every random run | **Broken**. After two forcings and a restore of etcd, all nodes are up and the database waits. Known: two stray roots. See also the failed run below | **Broken**. In the cases of 73 and 74 all nodes are up, and the database waits. Known: two stray roots; two empty copies in a move. The case of check 4 held |
| 33 | Clients get "try again" only in the cases that promises.md lists, and only until the listed cure. `candor status` says what a database waits for | promises, README | Every lasting refusal in the record matches a row; after its cure, mail flows | **Broken**. The refusals of 22 match no row | **Broken**. The refusals of 22 and 61 match only rows that were added since | **Broken**. The refusals of 22 match no row. Nor does a forced database whose second copy dies at once, with the diverged third up | **Broken**. ManageSieve answers "try again" to a client that has closed its sending half | **Broken**. ManageSieve answers "try again" to a client that has closed its sending half |
| 34 | One full, hung or failing disk stops no database. Read errors make no copy overwrite or forget its log | promises | Mail flows through the other nodes; 1 holds when another node then dies | Holds. `test_failing_disks`, `test_read_errors`; soak. After long queues, a hung sync is left 5 s after their longest wait | Holds. Soak; suite | Holds. Soak; suite; a disk that another program filled | Holds. Soak; suite; a disk that another program filled | Holds. Soak; suite |
| 35 | Power loss on all nodes loses nothing, also with one disk gone, and also below io_uring on ext4 and XFS | promises | Drop unsynced writes on all nodes; audit | Holds. `test_power`; `test_block_devices` on ext4 and XFS | Holds. Soak, also on ext4; suite | Holds. Soak; suite | Holds. Suite. Not tried: power loss below io_uring | Holds. Suite; the soak on ext4 |
| 36 | Mail flows while etcd is down or full; failovers and restarted nodes wait for it. Status and log say what to do. Candor compacts an etcd that it has to itself | README, promises | Kill, pause or fill etcd: no request fails. Once it is back, all mends | **Broken**. Known: if etcd fills between the two writes of a switchover, the database waits (`full_coordinator`, not run here). `test_outages` and `FullEtcd` on a new seed held | **Broken**. Known: etcd fills during a switchover. The soak held | **Broken**. Known: etcd fills during a switchover. The soak held | **Broken**. Known: etcd fills during a switchover. The soak held | **Broken**. Known: etcd fills during a switchover. The soak held |
| 37 | A restored or wiped etcd loses nothing, undoes no move, and forgets no added or removed node | promises | Restore an older snapshot after failovers and moves; 1 to 5 hold | **Broken**. etcd's files were put back after a rebuild by the active alone: the old copies served without saved mail, and then the database waited. `snapshot restore` held, also beside moves and kills | **Broken**. Known: files that go back unseen. Snapshots, wipes and files held beside moves and lone rebuilds | **Broken**. `snapshot restore` is not noticed if another user of etcd first writes 200 keys. Known: files that go back unseen. Restores of three members held beside moves | **Broken**. After three forcings, `snapshot restore` let an old copy win. A node's number was used again after an unseen restore. The case of check 3 held | **Broken**. After a restore, copies that a forcing had left out served old mail and took new, and the database then waited. A node's number was used again after an unseen restore. The first case of check 4 held |
| 38 | With at most one of the three disks and etcd harmed at a time, no saved mail is lost and no read is stale, whatever crashes, pauses and partitions come with it | promises | Rounds of one harm amid random upsets | **Broken**. In the case of 37, etcd alone was harmed. The soak held | **Broken**. Known: the case of 37. The soak held | **Broken**. The cases of 37. Sites and the soak held | **Broken**. Known: files of etcd that go back unseen. Sites and the soak held | **Broken**. Known: files of etcd that go back unseen. Sites and the soak held |
| 39 | A node with a far slower disk, link or processor loses its actives, most often within 2 s, and fails `/readyz`. Status says why. They return within 2 minutes of its recovery, each to its preferred node | README, promises | Sample the actives and `/readyz` around the fault | Holds. `test_slow_machines`, for a disk. Not tried: link and processor. The 2 s were not timed | **Broken**. Slow disks lost their actives after 1.2 and 3.7 s, and one that stalled for 0.4 s in every 5 not within 30 s | **Broken**. A slow link lost its actives after 1.4 s, a slow processor after 2.2 s, slow disks after 1.0 and 5.2 s, and one that stalled not within 30 s | **Broken**. A slow link, processor or disk lost its actives within 1.1 s, but a disk that stalled only after 15.5 s | **Broken**. Slow disks lost their actives within 1.0 s, but one that stalled only after 15.4 s |
| 40 | A slow passive delays nothing. If all nodes are slow nothing moves; a fault that flaps moves little; an operator's switchover stays | promises | Three equally slow disks: no epoch rises, and mail goes on | Holds. Three disks with 200 to 400 ms a request, under load: no epoch rose, and no request failed. Not tried: a fault that flaps | Holds. Three slow disks: no epoch rose. Not tried: a fault that flaps | Holds. Three slow disks: no epoch rose. Eight flaps of a link: two did. On this overloaded machine, long STOREs did make actives pass for slow | Holds. Three slow disks: no epoch rose. One did where they followed other slow faults, and two in eight flaps of a link | Holds. Three slow disks: no epoch rose. One did where they followed other slow faults. Not tried: a fault that flaps |
| 41 | A read that a peer answers because the disk is late (a hedge) passes the same check as any other | ARCH, design I8 | One disk slow and a peer's lying: 3 and 4 hold | Not checked. No run is known to have had a hedge answered by a lying peer | Holds. Over 800 hedges, with old and torn pages on one or both peers. Not tried: a peer that skips its own check | Holds. 170 hedges, with old pages on one or both peers | Holds. 177 hedges, with old pages on one or both peers | Holds. Hedges, with old pages on one or both peers |
| 42 | Wall clocks decide nothing. A monotonic clock that jumps or races troubles only its own node's clients | promises | Skew one node's clocks under load | Holds. `test_clocks`, two cases; soak | Holds. Soak; suite | Holds. Soak; suite | **Broken**. A wall clock that is 5 hours off makes Sieve give up a redirect. Not tried: skewed clocks under load | **Broken**. A wall clock that is 5 hours off makes Sieve give up a redirect. Not tried: skewed clocks under load |
| 43 | A dead name server delays only a node's start. A stalled reader of its log costs only log lines, which are counted | promises | Block each, under load | Holds. `test_surroundings` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |

## D. Disks, repair and identity

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 44 | Cold pages are checked by a scrubber, at 16 MiB/s a disk. One find starts a sweep. A lost patch is caught like any write. A disk that keeps lying loses its actives | README, promises | Lose pages that nobody reads; `candor incidents` shows them repaired | Holds. `test_scrub.ColdPages`, `patch_that_is_itself_lost`, `test_fleet.BadDisks`. The rate was not measured | Holds. Suite | Holds. Suite. 16 MiB/s were measured | Holds. Suite. 16 MiB/s were measured | Holds. Suite. The rate was not measured |
| 45 | Only committed changes reach a page file, a patch or a client. Pages may be written in any order, and torn | design I3, I4 | A cut-off active takes mail and checkpoints; it is never seen, and `verify` finds no bad page | Holds. `old_active_with_unshipped_records`; torn writes in the soak | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Sites; soak. Not run: the test of a cut-off active's unshipped records |
| 46 | A copy never gives up the last source of a page. What disks never take, or what two lose while the third node is away, comes back. Repairs and seeds are read back | design I9, README | Disks drop the same pages while the log wraps: 1 holds, and nothing is quarantined | Holds. `NodeAway` on a new seed; the proofs of lost maps, holes in segments and moved last sources | Holds. Lost maps; suite | **Broken**. Known: a diverged copy with a page's last image. Lost maps and the suite held | **Broken**. Known: a set-aside copy that has lost its root supplies no page. Lost maps and the suite held | **Broken**. Known: a set-aside copy that has lost its root supplies no page. Lost maps held |
| 47 | With a node down for good, the others keep their log in `kept_log_percent` (25%) of the disk and take all mail. Out of room, precautions go first, with an alarm; for a last source, new mail gets "try again" | promises, README | Small disks, one node away, a flood | Holds. `NodeDownForGood`; `DisksFillUp` on a new seed | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 48 | A disk that nears full raises an alarm. Without two copies that have room, new mail gets "try again". Reading, deleting and repair go on, and deleting makes room | promises | Fill small disks by mail, and by another program | Holds. `test_space`; `DisksFillUp`. Not tried: filling by another program | Holds. Suite | Holds. Suite; one to three disks that another program filled | Holds. Suite; one to three disks that another program filled | Holds. Suite. Not tried: filling by another program |
| 49 | Any one disk's lost write is survived, whichever file it hits, `owner`, `layout`, `members` and `placements/db<N>` too. A page file that is gone or short is refilled before its copy is healthy | spec, ARCH, promises | Make each file old, empty, zeroed or gone on one node, and restart it: it comes back healthy, and 1 to 5 hold | Holds. Soak (`old_files`, `lost_files`, `scribble`); `test_data_folders`; the proofs of `owner` and `placements` | Holds. Soak; suite | Holds. Soak; suite | Holds. Soak; suite | **Broken**. Known: `candor dev` does not notice if both of its coordinator's files lose a write. The soak and the suite held |
| 50 | One empty data folder fills by itself. Two or three unmounted disks lose nothing. Two or three disks that go back together are noticed | README, promises | Start nodes on empty or old folders: the database waits or is right | **Broken**. Two disks that go back are not noticed in the case of 1. They were in `test_rollbacks`, and whenever the third disk had the mail. `Unmounted` held | **Broken**. Known: the two disks of 1. It held whenever a trace was left | **Broken**. Known: two disks that forget without a trace. It held whenever a trace was left | **Broken**. Two disks that forget without a trace. It held whenever a trace was left | **Broken**. Two disks that forget without a trace. It held whenever a trace was left |
| 51 | A config runs in one place only. After `node moved`, the old host is shut out even if it still runs. A clone on the same etcd, and a changed number of databases, are refused; a clone with its own etcd gets no link | README, design I11 | Start twins and clones that have clients; 1 to 5 hold | Holds. `test_identity`, `test_clones`; `Twin` on a new seed | **Broken**. A clone at the same addresses served an old mailbox. The suite held | **Broken**. Known: a clone at the same addresses | **Broken**. A clone at the same addresses | **Broken**. A clone at the same addresses |
| 52 | Nothing that a client sent is taken for structure. A wrong `storage_secret`, a busy or foreign data folder, and a format other than 3 are refused, and the files left alone | design I10, ARCH | Deliver forged records and crash; start with each wrong thing, and hash the files | Holds. `test_forgery`, `test_node.Refusals`. Not tried: another format | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 53 | `verify`, read-back, the scrubber and recovery read the device, not the kernel's cache. Where that cannot be confirmed, the log and the status say so | promises, README | Spoil a block device beneath a warm cache | Holds. `test_page_cache` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 54 | A lost shared page that holds no mail stops no database | promises | Lose one on all copies; mail flows | Holds. `test_shared_pages`. Known: without the graveyard, no account can be created or deleted | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |

## E. Moves and the fleet

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 55 | `database move` moves a copy while mail flows, and replaces the old one only after every page is verified. It needs only the active, and outlives any party | README, promises | Move under load while source, target and active fail and lie: it ends, 1 to 5 hold, and `verify` is clean | Holds. `test_moves.UnderLoad` | Holds. Restored etcd; suite | Holds. Restored etcd; archive beside moves; suite | **Broken**. Known: an active that is paused with its clock as a move ends. It held in every random run | **Broken**. Known: an active that is paused with its clock as a move ends. It held in every random run |
| 56 | A move can be cancelled, which leaves three healthy copies and no stray one | README, promises | `--cancel` at random moments; compare the status and the folders | Holds. `a_cancelled_copy_is_removed`, `test_fleet.Refusals`. Not at random moments | Holds. Suite | Holds. Cancelled at random moments; suite | Holds. Cancelled at random moments; suite | Holds. Cancelled at random moments; suite |
| 57 | A copy that has moved is deleted, but only while an active serves without it, with an acker and every page. A wrong record alone deletes nothing | promises, fleet | Watch `db<N>` on the old node | **Broken**. Known: a fork that opened the same epoch at the same byte is deleted (replica's `history.rs`, not run here). `test_moved_copies` and the proofs held | Holds. Restored etcd; suite | Holds. Restored etcd; suite | Holds. Restored etcd; suite | Holds. Restored etcd; suite |
| 58 | A database's three copies lie in three racks. Copies that share a rack part by themselves. A node shares databases with at most 64 others | fleet | `candor fleet` after each kind of move | Holds. `test_fleet.Racks`. Not tried: the 64 partners | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 59 | `node drain` moves all of a node's copies away, and outlives its planner. It is refused, with 409 and the reason, if three racks with room would not remain. `--cancel` stops it | fleet, promises | Drain under load and kills; the node ends with no copy | Holds. `test_fleet.Drains`, `Refusals` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 60 | `rebalance` evens out the copies, then the preferred actives | fleet | Counts for each node differ by one at most, racks allowing | Holds. `test_fleet.Drains` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 61 | A node that is down for `rebuild_after_seconds` (30 minutes) has its copies rebuilt unasked, as has one whose disk keeps lying. If it returns, it deletes those that have moved | fleet | Kill a node, wait, restart it, also on an old disk; 1 to 5 hold | Holds. `test_fleet.Rebuilds`, `LastCopy`, `BadDisks`; `test_cut_fleet`; `test_stuck_rebuilds.CrashingNode` | **Broken**. Known: a lone active waits for the operator after a restart of etcd. The suite held | **Broken**. Known: a lone active waits for the operator after a restart of etcd | **Broken**. A lone active waits for the operator after a restart of etcd | **Broken**. A lone active waits for the operator after a restart of etcd |
| 62 | A move whose target is down for two minutes is cancelled, and another target chosen. A node sends two copies at a time, and receives two. Mail never needs the planner | fleet | Kill the target, and the planner; sample `candor fleet` | Holds. The proofs of stuck rebuilds; `test_fleet.Rebuilds`. Not counted: two copies at a time | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 63 | `node add` needs no other config change and no restart. `node remove` takes only a drained node, which stops, gets no link again, and whose number is never reused | fleet | Replace a dead server under load | **Broken**. After a restore of etcd, with the nodes that knew it down, a number was used again; and a removed node linked to one that was starting: `test_known_issues`. `test_members.Replacement` held | **Broken**. Known: a link to a node that missed the removal, and a number after the restore of 37 | **Broken**. Known: a link to a node that missed the removal, and a number after an unseen restore | **Broken**. A link to a node that missed the removal; a number after an unseen restore; tokens that outlast a removal | **Broken**. A link to a node that missed the removal; a number after an unseen restore; tokens that outlast a removal |
| 64 | `node safe-to-stop` says yes only if each of the node's databases has two healthy copies elsewhere, and the coordinator works | fleet | Ask with another node down or etcd dead; after a yes, stop it: no database waits | Holds. `test_fleet.Stopping`, `test_cut_fleet.Stopping` | Holds. Suite | **Broken**. It says yes for a moment after a restore of etcd. It was right with one or two members hung | Holds. With members of etcd hung, and just after a restore of etcd | Holds. With members of etcd hung, and just after a restore of etcd |

## F. The archive, forcing and migration

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 65 | All mail reaches the archive within seconds: `log_every_seconds` (5) plus one upload. A restore has all but the last 10 s | archive, promises | Destroy everything under load and faults; the restore has all that was saved 10 s before | Holds. Broken until 5ca83cc: when only the uploader's requests hung, a restore lacked the last 15 s. On 2522f5f it lacked 5 s (`test_restore_points`), and 0.8 s with the uploader paused | Holds. With a node paused, a restore lacked 4.6 s at most | **Broken**. Uploads stop if the uploader lags while etcd is down, or is cut off from etcd at a switchover. Under eleven other faults a restore lacked 5 s at most | **Broken**. After a forcing with an empty node; if an active dies while etcd is down; in three cases of a moved, unmounted or once emptied folder. Under twelve other faults a restore lacked 5.9 s at most | **Broken**. If an active dies while etcd is down. Known: the cases of 66 and 71. Under twelve other faults a restore lacked 4.5 s at most |
| 66 | `archive flush` returns once all that was saved could be restored from the archive alone. A restore needs only the archive and its key | archive | Flush, destroy everything, restore, audit | Holds. Flush, destroy and restore after kills: nothing was missing | Holds. Upgrade; suite | **Broken**. Known: all nodes start without the archive's mount. It held after moves, liars and restores of etcd | **Broken**. The restore fails in the case of 67. Known: all nodes start without the archive's mount. It held after moves, liars and restores of etcd | **Broken**. Known: all nodes start without the archive's mount. It held after moves, liars and restores of etcd |
| 67 | Pages that all copies lose come back from the archive by themselves | archive, promises | Lose them after their log has gone: all mail is served, and nothing stays quarantined | Holds. `test_archive` | Holds. Suite | **Broken**. A page that 45,000 messages had changed since the last page set did not come back | **Broken**. A page that the survivor of a forcing had lost did not come back. Known: over 2 million changes | **Broken**. Known: over 2 million changes. The case of check 4 held |
| 68 | An archive that is down, slow or full delays no mail. After a longer absence than the ring lasts, a page set closes the gap | archive | Hang or remove the archive under load; then flush, restore and audit | Holds. `test_archive`; the proof of a full archive | Holds. Suite | **Broken**. After its share was unmounted and mounted again, the gap stayed open | Holds. Suite; a share that was unmounted and mounted again | Holds. Suite; a share that was unmounted and mounted again |
| 69 | A damaged object is named and never used: a restore that needs it fails, and `archive verify` uploads again what the latest state needs | archive, promises | Spoil or delete objects; restore and verify | Holds. `test_archive`; the proofs of damaged objects | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 70 | Any moment in `keep_days` (30) can be restored. `--at` never includes what was saved later, and may leave out the last few tenths of a second | archive | Restore at times in the record, and compare | Holds. Broken until 2f99691: with the passives paused, `--at` included mail whose `250` came 1.5 s later. On 2522f5f that case holds (`test_restore_points`), as do times amid kills | **Broken**. `--at` included mail whose `250` a paused node held up for 2 s. It never lacked more than 0.2 s | **Broken**. `--at` included mail whose `250` came 0.5 s later. It never lacked more than 0.2 s | **Broken**. The first case of 65. Known: a stalled commit. In 17 random restores `--at` included nothing later, and lacked 0.1 s at most | **Broken**. `--at` included mail whose `250` a paused node held up for 0.6 s more. A time between two forcings was refused. Known: a stalled commit |
| 71 | A restored cluster keeps UIDs, has higher UIDVALIDITYs, and cannot reach production or write over its archive. An archive of another cluster or key is not written to. With a key, the archive is encrypted | archive, README | Compare with the record; hash the old objects; search them for plain text | Holds. `test_archive`; the proofs of a cluster's copy and of two restores | Holds. Suite | **Broken**. Known: a lower UIDVALIDITY after one far ahead of the clock. The suite held | **Broken**. Known: a lower UIDVALIDITY after one far ahead of the clock. The suite held | **Broken**. Known: a lower UIDVALIDITY after one far ahead of the clock; a copy of a cluster of 509fc70 takes over its archive. The suite held |
| 72 | `user restore` puts back what existed then and is gone now, with flags and dates, in the old order. A moved message is not gone. Running it again adds nothing. `user salvage` exports all that can be verified, and lists the rest | archive | Delete, restore twice, and compare with the record | Holds. `test_archive`; the proofs of `user restore` and salvage | Holds. Giving up; suite | **Broken**. `user restore` fails in the case of 67. `user salvage` writes nothing if a folder has a long name, and can take a bare mount point for the archive | **Broken**. `user restore` doubles mail when it is resumed, reads old files under a mount point, drops a shared special use, and makes a renamed folder again | **Broken**. A second `user restore` makes a renamed folder again. The other cases of check 4 held |
| 73 | `force-activate` changes nothing without `--accept-data-loss`, and answers 409 for a database that does not wait. It loses no saved change before the end that it prints, raises every UIDVALIDITY, and ends sessions with `BYE` | forced-activation | Force after losing nodes; compare the audit with the record | Holds. `test_forcing`. Not under load | Holds. Forced under load; suite | **Broken**. The first case of 74 lowers UIDVALIDITYs. Forced under load, it held | **Broken**. A forcing that knew nothing of two earlier ones lowered UIDVALIDITYs. Forced under load, it held | **Broken**. A forcing that knew nothing of two earlier ones lowered UIDVALIDITYs. Forced under load, it held |
| 74 | Nothing in `set-aside/` is ever deleted (four entries a database). A copy that returns with other commits wins no failover, and is kept and replaced | forced-activation | Bring the missing node back after forcing | **Broken**. Known: a diverged copy is not replaced while the active has lost a page (`forcing` scenarios, not run here). `test_forcing` held. Not tried: the four entries | Holds. Suite. Not tried: the four entries | **Broken**. A returning copy won after a second forcing on a wiped etcd, and so did copies whose rebuild etcd had forgotten. Not tried: the four entries | **Broken**. A returning copy won in the first case of 37. Others made the database wait, and a further forcing then set the later mail aside. Not tried: the four entries | **Broken**. Returning copies made the database wait, in the case of 73 and at an upgrade, and a further forcing then set the later mail aside. Not tried: the four entries |
| 75 | `migrate` keeps UIDVALIDITY, UIDs, UIDNEXT, MODSEQs, flags, keywords, dates, subscriptions and special uses, and only reads its source. It resumes after a kill; nobody sees half a folder; a clash changes nothing; `identical` means identical | migration | Migrate under kills; compare both sides; mbsync downloads nothing | **Broken**. Known: the two cases of 17. `test_migration` and the proofs held | **Broken**. Known: a smaller purge of the source is mirrored. The suite held | **Broken**. A pass from Maildir and one over IMAP swapped two messages, and said `identical`. Known: a smaller purge | **Broken**. A pass from Maildir drops keywords beyond the 26th, or leaves HIGHESTMODSEQ too low, and says `identical`. Known: a smaller purge | **Broken**. A pass from Maildir drops keywords beyond the 26th, though it now says so. Known: a smaller purge |
| 76 | `user export` writes a Maildir that appears only once it is whole, with UIDs, flags, dates and subscriptions. What it leaves out is named, with exit code 1 | migration | Export, and serve it with Dovecot | Holds. `test_migration`; the proofs of export | Holds. Suite | **Broken**. A folder with a long name fails the whole export | Holds. Suite. A folder with a long name is exported under a shorter one, and named | Holds. Suite |

## G. Bounds

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 77 | Under load, a node's memory stays within `cache_mib` and 64 MiB for each copy (384 MiB in `candor dev`), also with 50 MB messages | README, promises | Sample resident memory under load and faults | **Broken**. One copy and a cache of 8 MiB took 139 MiB, not 72: `test_bounds`. [Below](#what-holds-the-memory) is why. Since [a fix](bugs/allocator-took-a-node-past-its-bound.md), 81 between bursts, and since [another](bugs/disk-threads-kept-memory.md) 69, with 80 in their midst. Six copies stayed within their bound | **Broken**. Known: one copy in bursts, and a large database's map | **Broken**. Known: one copy in bursts, and a large database's map | **Broken**. One copy in bursts; the case of 80. Known: a large database's map | **Broken**. One copy in bursts. Known: a large database's map |
| 78 | Expunged mail gives its space back. An account with a quota can make the store hold only a bounded multiple of it. An unfinished upload is freed when its client hangs up, or 30 s after its node dies | promises, accounts | File sizes under steady delivery and deletion, and under abandoned uploads | Holds. `test_bounds`, `test_space.OneAccount` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 79 | Everything within imap.md's limits works: a message of 64 MiB; an APPEND of 5,000 messages and 256 MiB; a folder of a million; one change of 100,000 scattered UIDs or a million close ones; 10,000 folders. Beyond each limit comes its listed reply | imap | Send each at and beyond its limit | **Broken**. An APPEND of 256 MiB is refused, and one of 255 taken: `test_bounds`. The message, the folders, and a million messages in one folder and change held, at and beyond the limit. Not tried: scattered UIDs | Holds. Suite, with an APPEND of 256 MiB. Not tried: a million messages, scattered UIDs | Holds. A million messages in a folder and in one change, and a MOVE of 100,000 scattered UIDs; suite | Holds. A million messages in a folder and in one change, and a MOVE of 100,000 scattered UIDs; suite | Holds. Suite. Not tried: a million messages, scattered UIDs |
| 80 | Bad input on any port crashes nothing. A hostile client leaves others served, and memory bounded. A message is never refused for its shape | promises, imap | Noise, fuzzing and floods beside the checked load | Holds. Noise on every port; `test_hostile`; the proofs of hostile Sieve scripts. No fuzzing | Holds. Suite | Holds. Suite | **Broken**. 2,280 clients that closed their sending half and did not read made a node hold 1.2 GiB | Holds. Suite; 7,200 clients that closed their sending half and did not read |
| 81 | A greedy account is refused before its messages are read, and its neighbours stay within 25 ms at p99. At five times capacity the rate holds, and what is accepted takes 500 ms at most. A crowd that waits for a failover is not refused | promises | `candor-bench neighbours` and `overload` | **Broken**. Known: [performance.md](../docs/reference/performance.md) has the times as missed. They were not measured here. `test_overload` held | **Broken**. Neighbours had a p99 of up to 138 ms. At five times capacity the rate fell to 83% | **Broken**. Neighbours had a p99 of up to 384 ms, and of 43 with nobody greedy. At five times capacity the rate fell to 76% | **Broken**. Neighbours had a p99 of 29 ms, and of 15 with nobody greedy; not every greed was measured. At five times capacity the rate fell to 90%, with a p99 of 674 ms | **Broken**. Known: the times are missed. Not measured again |

## H. Security

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 82 | No name, login or leftover session reaches another user's mail. Only a master, with its own password, acts as another user, and is logged | promises, accounts | No fetch in the record shows another user's message; try each form of login | Holds. `test_privacy`, `test_logins`; the proofs of Maildir links and restored accounts | Holds. Suite | **Broken**. Known: `user restore` can take two owners of an address for one. The suite held | Holds. Suite | Holds. Suite |
| 83 | A new password, a suspension and a revoked app password hold on every node at once, and end open sessions. A suspended account takes mail | accounts | Change each, and try the old one on every node, also across failovers | Holds. `test_accounts`, `test_logins`; the proofs of busy and quarantined accounts | Holds. Accounts; suite | Holds. Accounts; suite | Holds. Accounts; suite | Holds. Accounts; suite |
| 84 | Guessing is throttled (10 at an account and 30 in all from an address; 2 from a stranger) without locking the owner out. Only listed proxies can name a client | accounts | Guess from several addresses; send PROXY and ID from unlisted ones | Holds. `test_accounts.Limits` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 85 | Expired, unsigned and foreign tokens are refused. An outage of LDAP or the OAuth issuer is "try again" (`454` through Postfix) | accounts, promises | Present each; stop each server | Holds. `test_logins.Authorities` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 86 | By default no password or token goes in the clear, and commands sent behind STARTTLS never run. LMTP gives `421` outside `lmtp_networks`. A node without its certificate does not start | tls, promises | Try each against a cluster from `candor init` | Holds. `test_tls`. Not tried: a start without the certificate | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 87 | Nodes link only by mutual TLS 1.3 and the same `peer_secret`; a certificate is good for one node in one cluster. Changed certificates are taken up within about 2 s, and a bad one leaves the old in use | tls | Connect with each wrong credential; replace the files | Holds. `test_tls`; a node with another `peer_secret` got no link | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 88 | The admin API needs its token. `candor fault` works only on a node started with `faulty_disks` | README, promises | Call each route without the token, and `fault` on an ordinary node | Holds. `test_admin`, `test_tools` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 89 | Passwords are stored as Argon2id, and a right one is hashed once for the whole cluster. A weaker imported hash is replaced at the first login. An import is checked whole first, and can be run again | accounts | `candor_password_hashes_total`; import twice, and with a bad line | Holds. `test_hashing`, `test_accounts` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |

## I. What the operator is told

| # | Promise | Source | Check | Verdict 1 | Verdict 2 | Verdict 3 | Verdict 4 | Verdict 5 |
|---|---|---|---|---|---|---|---|---|
| 90 | `candor status` tells whether mail is safe, which disk has lied, and which mailboxes are quarantined. It blames no disk that has neither lied nor failed | README, promises | Compare it with the faults in the record | **Broken**. After the loss of 1 the database is healthy like any other. No soak blamed a sound disk | **Broken**. Known: after the loss of 1 the database looks healthy. No soak blamed a sound disk | **Broken**. In the cases of 65 and 68 the status can show a current archive. Known: the loss of 50. No soak blamed a sound disk | **Broken**. The status stayed clean while a node uploaded to its bare mount point. Known: the loss of 50. No soak blamed a sound disk | **Broken**. Known: the loss of 50, and the bare mount point of 66. The case of check 4 held. No soak blamed a sound disk |
| 91 | `candor incidents` keeps a lasting record of each bad page: what was expected and found, where its repair came from, and how long it took | README, promises | Compare it with the lies, after a restart | Holds. `test_tools.Incidents` | Holds. Suite | Holds. Suite | Holds. Suite | Holds. Suite |
| 92 | `candor verify` reads every page of every copy and repairs what it finds. It exits 0 only if all copies are whole and identical, 1 if one could not be checked, and 3 if damage remains | README, `--help` | Run it with a node down, with pages lost, and on a sound cluster | Holds. 0 on a sound cluster, 1 with a node down, 3 in `test_quarantine` | Holds. Giving up; suite | Holds. Giving up; suite | Holds. Giving up; suite | Holds. Giving up; suite |
| 93 | `scripts/dev`, `scripts/test` and `candor drill` work as README.md says; the drill takes about a minute, and its clients check every byte | README | Run them | Not checked. `scripts/dev` and `scripts/test` were not run. The drill passed | Not checked. `scripts/dev` and `scripts/test` were not run. The drill passed in 52 s | Not checked. `scripts/test` was not run. `scripts/dev` and the commands that it prints worked, and the drill passed in 32 s | Not checked. `scripts/dev` and `scripts/test` were not run. The drill passed in 28 s | Not checked. None of the three was run |

## Check 1

All ran on one overloaded machine (a load near 100 on 32 cores), in release builds without LTO, while fixes were still landing.
Most verdicts on single features rest on b875d19 alone.

| What ran | On | Result |
|---|---|---|
| `tests/soak`, 4 minutes each, seeds 9310001 to 3, 9320011 to 14, and 9330021 and 22 | the first three commits, in turn | 690 faults, 1.1 million requests, no violation. The longest outage of a database was 25 s, and 2.3 s with one faulty node |
| `test_long_faults`, seed 93117 | b875d19 | 9 of 9 |
| Scripts for this check, with random faults: two disks that go back, lost map writes, a restored etcd beside moves, Sieve with a relay that defers, restores to a time | the first three commits, 5 or 6 seeds each | No violation |
| The same for equally slow disks, and long changes on slow disks with kills | b875d19; the former also on b5ae46d | No violation |
| Scripts aimed at one promise | b875d19, 75b2998 | The breaches of 1, 22, 37 and 79, and those of 65 and 70, which were then fixed |
| 260 runs of black-box tests, chosen by promise | the first three commits | Two failed on b875d19 for faults of the tests, and passed on 75b2998 |
| All 216 proofs | b875d19 | 204 passed; see below |
| 79 and then 30 of them again, with those of a restored etcd and of two liars | 75b2998, b5ae46d | See below |
| Three soaks of 3 minutes, seeds 9340031 to 33; the five scripts; 13 proofs of a restored etcd and two liars | 93de31c | 198 faults, 386,000 requests, no violation. Ten proofs passed, and three skipped themselves |
| The cases of 23, 65 and 70, after their fixes | 2522f5f | They passed. Of two runs of the script for 65, one never got past its set-up, which had taken the active for the uploader |

The twelve proofs that did not pass on b875d19:

- Five, of two liars, came before their fix. The originals now skip themselves at times; a variant that cannot skip passed 4 of 4 on b5ae46d.
- Two, of holes in segments, found no segment, probably since the machine's disk was too full for precautions. They passed on each later run.
- Three take a step for granted that a fix now prevents: two of a clone, which waits after a restore of its etcd, and one of an abandoned upload, which
  is no longer quarantined. One of the former, and the latter, were run with that step changed, and passed.
- One expects `NO` where a long change that meets a lost page now ends with `BYE`. `test_salvage` replaces it.
- One is the breach of 77.

**Not checked**, beyond what the verdicts say: separate machines; a saturated real disk; any time limit in milliseconds; the
simulator, the model and the Rust tests; data of an older build; an etcd of several members; and every commit after the last one named, which itself had no soak.

### What holds the memory

The peak of a node with one copy and a cache of 8 MiB, with 16 senders and a peer away, from one run each. Its bound is 72 MiB.

| | MiB |
|---|---|
| 509fc70 | 153 |
| b875d19 | 142, of which 128 are the allocator's huge pages |
| without transparent huge pages | 98 |
| with `MIMALLOC_PURGE_DELAY=0` | 91 |
| with both | 59, but the run took 23 s instead of 9 |

## Check 2

All ran in release builds on one overloaded machine (a load of 40 to 280 on 32 cores), with the data on tmpfs, while fixes were still landing.
*Suite* is one run of `tests/run` on ca4d6e9, in two parts, by someone else. A test of 28 failed in it, and one that miscounted hedged pages.

| What ran | On | Result |
|---|---|---|
| `tests/soak`, 1.5 to 4 minutes each, seeds 7260101 to 4, 7260201 and 2 (ext4 on block devices), 7260301 to 3, 7260401 and 2 | the four commits, in turn | 772 faults, 1.1 million requests, no violation. The longest outage of a database was 35 s |
| 72 runs of scripts with random faults, which are not kept here. *Two liars* and a restart; *lost maps*; *forced under load*; a *restored etcd* beside moves and lone rebuilds; *giving up* lost pages; an *upgrade* from 509fc70 with an archive | all four | No lost mail and no wrong answer |
| Among those: *long changes* on slow disks; Sieve with a relay that defers; restores to a time; large messages at failovers; *accounts*, SEARCH and racing MOVEs | the first three | The breach of 70. Two runs failed for faults of their scripts, and passed on new seeds once those were mended |
| Among those: hedges, a storm amid a failover, slow nodes | ca4d6e9 | The breach of 39 |
| `candor-bench storm`, `neighbours` and `overload`, one run each, on 8 cores at a high priority | ca4d6e9 | The breaches of 8 and 81. 509fc70 has that of 8 too. Without the priority, `--variant all` also delayed other reads, by 150 ms |
| `test_known_exceptions` | ca4d6e9 to af4a5d8 | The breaches of 22, 27 and 51 |

**Promises that were worded more weakly** after a failure, before 509fc70 or since, are now in the README's known issues: the exceptions to 38, a client that leaves unseen (23),
the 2 s of 39, the redirect of 27, and the waits of 22 and 61. Three equally slow disks (40) are kept again. Not listed as bugs: bytes that are spoiled in memory or forged, which
were always excepted; a vacation response that is skipped while the relay is down; refusals of an account that overloads a node; and mail that waits for `confirm-accounts`.

**Not checked**, beyond what the verdicts say: separate machines; a real disk; an idle machine; an etcd of several members; the simulator, the model and the Rust tests;
`coordinator not-restored` since it raises UIDVALIDITYs; the features that only the suite covers, after ca4d6e9; and every commit after the last one named.

## Check 3

All ran on 150d936, in a release build, on one overloaded machine (a load of 80 to 230 on 32 cores). A second checker, written for this check, judged
the records beside the project's, but for three soaks. It knows the rules of 1, 3 to 5, 13 to 18, 21 and 22, and caught each of eight errors that were put into real records.
*Suite* is 484 runs of black-box tests, chosen by promise. None failed, but for those that are expected to. No script is kept here.

| What ran | Result |
|---|---|
| Seven soaks of 3 to 5 minutes, seeds 8370101 to 3, 8372004 and 8373008 (real disk), 8372019 (ext4) and 8373003 (XFS) | 441 faults, 820,000 requests, no violation. The longest outage of a database was 34 s, and 1.6 s with one faulty node |
| 40 runs of scripts, on seeds from 8371001: 25 on the real disk, and 29 with an etcd of three members, whose members were struck too in many. They include all those of check 2 but the upgrade and one of hedges | 1.6 million requests. No lost mail and no wrong answer from a running cluster |
| Among those, new: *sites* of a node and a member each, under overlapping kills, pauses, cuts and one harmed disk; an *archive beside moves*, liars and a restored etcd; restores after 16 s of each of twelve faults | The breach of 65; with the older ones, those of 39 and 70. One older script failed since `coordinator not-restored` now raises UIDVALIDITYs, and passed on the same seed once it allowed just that |
| Many long STOREs on one account | The first breach of 22 |
| 19 scripts by others, each aimed at one weak spot in the code, run again | Each showed its breach. They are the source of all other breaches that are not *known*, but for 8 and 81 |
| `candor-bench storm`, `neighbours` and `overload`, on the real disk | The breaches of 8 and 81, whose times say little at this load. In one of three runs of `--greed keywords`, a node closed a greedy session. A rerun showed how: the starved nodes hand the database over, a waiting STORE is then in doubt, and gets the `BYE` that [imap.md](../docs/reference/imap.md) describes. The bench does not log in again |

More promises are broken than in check 2 since more was aimed at them, and since more known issues are counted. Whether these bugs are new was not examined.

**Not checked**, beyond what the verdicts say: separate machines; an idle machine; an upgrade, after which `--at` was reported to lack 5 s; adding or replacing a member of etcd;
the 64 partners of 58 and the two copies at a time of 62; the rest of the suite, the simulator, the model and the Rust tests; and every later commit, so no fix of these breaches.

## Check 4

All ran on d6445b9, in a release build, on one overloaded machine (a load of 30 to 130 on 32 cores). Both checkers of check 3 judged the records of the soaks and scripts.
*Suite* is 389 runs of black-box tests, chosen by promise. A breach that one of them showed, as it is expected to, is not marked *known*.
None failed, but for one that needs the sabotaged build, which was not made. No script is kept here.

| What ran | Result |
|---|---|
| Three soaks of 2 to 3 minutes, seeds 9461004 (real disk), 9461019 (ext4) and 9461031 (XFS) | 150 faults, 220,000 requests, no violation. The longest outage of a database was 11 s, and 1.1 s with one faulty node |
| 29 runs of the scripts of check 3, on seeds from 9461001, with an upgrade from 150d936 under load added: 15 on the real disk, and 17 with an etcd of three members | 930,000 requests. No lost mail and no wrong answer. The breach of 39. Two runs failed; see below |
| Four runs of a minute by others, with a model of each mailbox, on seed 9462001: forcings, harmed disks, two liars, truncated logs | No violation |
| 52 scripts that showed earlier bugs | 43 passed. Four of those first had to be changed: one expects the exit code that 76 asks for, one follows the documented cure for a bare mount point, and two wait 1.5 s before they copy a new archive. Nine showed breaches of 32, 65, 72, 73, 74 and 90 |
| 12 scripts by others, of bugs that were found during this check | Each showed its breach: of 19, 26, 27, 33, 37, 42, 65, 67, 72, 75 and 80 |
| `candor-bench storm`, `neighbours` and `overload`, one run each, on the real disk | The breaches of 8 and 81. `neighbours` ended early, when a node closed a greedy session, as in check 3; its last words were not recorded |

**The two runs that failed** were both on the real disk, while that was so busy that etcd often did not answer.

- Lost maps: two liars had not finished their repair after 60 s, so that record was not judged. The same seed passed later, at a lower load. That the repair was only slow is likely, but not shown.
- Sieve: one delivery through a sound node got `451` after 10 s. The logs show a failover that waited for etcd, which 33 allows.

**Not in the README's known issues** at this commit: the breaches of 19, 26, 33, 42 and 80; the first cases of 32, 37, 65 and 67, and with them of 66, 70 and 74; the closed session of 22;
the loop of 27; the first two cases of 72 and of 75; and the once emptied folder of 65. Listed there, but without a test: the moved and the unmounted folder of 65, with the status of 90;
the special use of 72; and one case of 74, after an upgrade. Of 3, 6 and 55, more known issues are counted than in check 3.

**Only reported** by others, and not run here: `user restore` doubles a message that is moved meanwhile (72), and a copy of a cluster of 509fc70 takes over the original's archive (65, 71).

**Not checked**, beyond what the verdicts say: separate machines; an idle machine; an upgrade from 509fc70; adding or replacing a member of etcd; the 64 partners of 58 and the two copies at a time of 62;
the rest of the suite, the simulator, the model and the Rust tests, from which the *known* breaches are taken; and every later commit, so no fix of these breaches.

## Check 5

This repeats check 4 after the fixes that followed it, in release builds, on one overloaded machine (a load of 10 to 150 on 32 cores), in under half an hour.
Both checkers of check 3 judged the records, but for the scripts of Sieve and of long STOREs, which judge their own. **Most verdicts on single features rest on 3c92256 alone.**
*Suite* is black-box tests, chosen by promise. A breach that one of them showed, as it is expected to, is not marked *known*. No script is kept here.

| What ran | On | Result |
|---|---|---|
| A soak of 100 s, seed 9570019 (ext4) | 3c92256 | 41 faults, 33,000 requests, no violation |
| 21 runs of the scripts of check 4, on seeds from 9570001: 11 on the real disk, and 10 with an etcd of three members | 3c92256 | 716,000 requests. No lost mail and no wrong answer from a running cluster. The breach of 39, and the first of 70 |
| Three runs of a minute with a model of each mailbox, on seed 9570000: forcings, harmed disks, two liars | 3c92256 | No violation |
| 73 cases that showed earlier bugs, those found during and after check 4 among them | 3c92256 | 61 passed. Twelve showed breaches of 26, 27, 32, 33, 37, 42, 65, 73, 74 and 75 |
| 392 runs of the suite | 3c92256 | None failed, but for one that needs the sabotaged build, which was not made |
| Two soaks of 2 minutes, seeds 9580001 (real disk) and 9580007 | 0c18721 | 89 faults, 107,000 requests, no violation. The longest outage of a database was 17 s |
| Ten runs of the scripts, on seeds from 9580002: Sieve, forcing under load, the archive beside moves, restores to a time, sites, a restored etcd, lone rebuilds, two liars, lost maps, accounts | 0c18721 | 304,000 requests. No lost mail and no wrong answer |
| Four runs with the model, on seed 9580000, with truncated logs added | 0c18721 | No violation |
| Ten of the 73 cases, on forcing, the archive, Sieve and search | 0c18721 | Of five that had failed, three now passed: charsets, and two of Sieve's loops. The archive's gap after a second forcing was closed, but see 70 below. The case of 37 now ends in a wait, but still serves old mail. The other five passed again |
| 41 runs of the suite: Sieve, forcing, search, content and restore points | 0c18721 | None failed |
| After two later fixes, 7c9c3c4 and b0257e1: a soak of 2 minutes, seed 9690001, and the scripts of restores to a time and of the archive beside moves, seeds 9690002 and 3, all on tmpfs | 6059c2f | 187,000 requests, no violation. The soak had 55 faults. All 13 restores had the right mail |
| The cases of those two fixes; `user restore` after two forcings, in a restored cluster, after an outage of the archive, and amid switchovers and kills | 6059c2f | The stale copy was refused, and every other `user restore` succeeded. In 20 starts with one node unmounted, nothing was uploaded to its mount point. In four of them nobody archived, which is a known issue, and in five more the first `archive flush` failed |
| After the last fix, bccf60b: restores to a time, a soak of 90 s, seeds 9770701 and 2, and six chains of forcings | 3ad273a | 113,000 requests, no violation. Of 52 moments in those chains, 39 were restored exactly, and 6 were refused as a known issue says. 7 lacked the last message, which a forcing had given up before it was archived |

**Not run again**, and taken from check 4 and the README's known issues: the times of 8 and 81. Every other breach that is marked *known* is taken from the known issues,
but for that of 26, which [imap.md](../docs/reference/imap.md) states.

**Not in the README's known issues** at 0c18721:

- 75: keywords beyond a Maildir's 26th are not migrated. The pass names that under *left out*, and still says `identical`.
- 70: a time between two forcings was refused in one run of two, though `--accept-data-loss` then restored all its mail. Earlier builds did so too: [the cause](bugs/time-between-two-forcings-was-refused.md).
- 26: only a part of ISO-2022-JP-2 and -3 is decoded. This was not compared with Dovecot here.

The `250` that a paused node holds up (70) is listed there, but the test of that row shows only the stalled commit.

**Not checked**, beyond what the verdicts say: separate machines; an idle machine; any benchmark; XFS; an upgrade from 509fc70; adding or replacing a member of etcd; the 64 partners of 58 and the two copies at a time of 62;
the rest of the suite, the simulator, the model of the protocol and the Rust tests; and **most promises on 6059c2f and 3ad273a**, on which only the last three rows ran. No code has changed since.

## Check 6

This is the first check of the [112 promises](../docs/reference/promise-list.md). It ran in release builds without LTO, on one overloaded machine (a load of 40 to 230 on 32 cores), in half an hour.
`tests/harness/checker.py` alone judged the records. *Features* are the six tests that [promises.md](../docs/reference/promises.md#features-under-the-same-load) describes, which were written for this check.
All ran on the real disk, unless a row says otherwise.

| What ran | On | Result |
|---|---|---|
| Three soaks of 3 minutes, seeds 10810101 to 3 | 1bdd257 | 155 faults, 315,089 requests, no violation. The longest outage of a database was 9.9 s, and 2.1 s with one faulty node |
| `test_long_faults`, seed 1081002 | 1bdd257 | 9 runs, 123,539 requests, no violation. The longest outage was 30.5 s, with one node away and two caches lost |
| Features, seed 1081001 | 1bdd257 | 41,374 requests, no violation |
| Features, seed 1081003, and 1081004 with two rounds | b504d66 | 98,985 requests, no violation |
| Three runs of a script, not kept, on tmpfs, seeds 1081005 to 7: two disks drop half of their page writes while an account is deleted, the active fails, and `user restore` brings the account back | b504d66 | 34,718 requests, no violation. All nine `user restore`s gave the same bytes and flags |
| 97 runs of the suite, chosen by promise, on tmpfs. A time limit cut off eight more | b504d66 | One failed: `test_fixtures.Interrupted`, since 633bdd2's configs no longer start on tmpfs (53). It passed on the real disk, on c9bbe5a |
| Two soaks of a minute on ext4, seeds 10810201 and 2 | c9bbe5a | 51 faults, 85,938 requests, no violation. The longest outage was 16.7 s, and 1.3 s with one faulty node |
| Features, seed 1081008 | c9bbe5a | 45,115 requests, no violation |
| 91 runs of the suite | c9bbe5a | None failed. Eleven had checked load, with 134,888 requests. Mail flowed 0.22 s at most after five kills |
| A soak of a minute, seed 10810301, and the features, seed 1081009 | 24fb0f6 | 38 faults in the soak, 69,285 requests in both, no violation |
| After the last fix, on an idle machine: eight soaks of a minute, seeds 2878717695 to 702; `test_long_faults`, the features with an upgrade from 633bdd2, and two tests on block devices, seed 2878717695 | aea8045 | 218 faults and 279,567 requests in the soaks, 231,713 requests in the rest, no violation. The longest outage in a soak was 9.1 s, and 1.2 s with one faulty node |
| 2,500 fresh seeds each of the simulator's `cluster` (from 57020000), `forced` (56019000) and `moving` (56018000) | aea8045 | No failure |

Before the last two rows, 948,931 requests. Among them were five upgrades from the real 633bdd2 under load, 47 restores that each fitted the record, and 808 redirects. Of those, at least 299 met a failing relay, and all arrived.

Two of the new tests were made to fail. With the moments of the restores misdated by 3 s, the checker reported mail that should not be there. With `coordinator vouch` said to the replaced
copies, the database ended waiting, and the test failed on that. The tests of deletions and redirects were not seen to fail, and nothing proves that a given crash met the zeroing half way.
The features excuse every node during a fault, so that a busy machine cannot fail them. So they say nothing of 22.

| Verdict | Promises |
|---|---|
| Holds in the records of the load | 1, 2, 4, 5, 11 to 15, 18 to 21, 23, 24, 27, 31, 32, 34, 35, 38, 46 to 48, 50, 51, 66, 68, 90, 97, 102, 108 |
| Holds in the suite | 7, 25, 29, 30, 52, 54, 57 to 60, 64, 67, 69, 72, 74, 76, 82, 83, 88, 91, 92, 94, 104 to 107, 111, 112 |
| Holds in the part that was run | 10, 16, 33, 42, 44, 45, 53, 75, 80, 84, 86, 87, 93 |
| **Broken**, known | 3, 6, 8, 17, 22, 26, 28, 36, 37, 39, 49, 55, 61, 63, 65, 70, 71, 73, 77, 81, 95, 99, 103, 109 |
| Not checked | 9, 40, 41, 43, 56, 62, 78, 79, 85, 89, 96, 98, 100, 101, 110 |

No breach was seen. Those that count as broken are taken from the [known issues](../docs/known-issues.md):

- 3, 6, 95: a page of an earlier release has no fingerprint at first. 109: a lost `layout` file lets 633bdd2 in. 103: a copy that rehearses the upgrade labels the archive.
- 26: search misses JIS X 0213. 61: a lone active among three or four nodes, after a restart of etcd. 65: listing a full-sized archive stops uploads.
- 8, 28, 39, 77, 81: times and memory, which were not measured here.
- 17, 71, 73: an account that an earlier release added under a fast clock gets a lower, though different, UIDVALIDITY.
- 22: a message for several accounts, behind a long change. 36: etcd fills amid a switchover.
- 37, 63: a node's number is used again after an unseen restore, and a removed node gets a link to one that missed the removal.
- 49: both files of `candor dev`'s coordinator lose a write. 55: an active whose clock stood still ends a cancelled move.
- 70, 99: changes that an earlier release uploaded late, and copies that it forced on.

**Fewer are broken than in check 5 partly by definition.** What [no design keeps](../docs/fault-model.md#what-no-design-keeps) now lies outside the promises. Check 5 counted such cases
against 1, 4, 11, 23, 50, 51 and 90, among others. Their tests are still expected to fail.

**Worded more narrowly than at 633bdd2:**

| # | What changed |
|--:|---|
| 11, 28 | Among more than three nodes, a failover waits for a quorum of all nodes |
| 50 | It now names its exception, which was listed apart: disks that leave no trace |
| 42 | It now says that a node's own clock dates the mail that it takes |
| 55, 61 | A move with only the active left needs a quorum of the nodes |
| 57 | A moved copy that cannot be opened stays in place, with no alarm. It was set aside with one |
| 65 to 68 | Nothing is archived before `archive begin`, nor after a restore of etcd until `archive claim`. Repair from the archive waits for that too |
| 70 | `--at` is refused more than 10 s beyond the archive's last mark, and at more of the times that an earlier release archived |
| 85, 110 | An app password gets "try again" while LDAP is down. It used to work |

**Not checked**, beyond the verdicts: separate machines; an idle machine; any benchmark; XFS; an upgrade from 509fc70; an etcd of three members; forcing under load; the zeroing of expunged mail;
the rest of the suite, the simulator, the model and the Rust tests. No code has changed since aea8045. Whether each test that the list names covers all of its promise was not examined.

## Check 7

The list now has 124 promises. This check ran in release builds without LTO, on one overloaded machine (a load of about 100 on 32 cores), in a quarter of an hour.
*Fixed* is 001382c3 with the fix of the search below. Later commits were not checked.

| What ran | On | Result |
|---|---|---|
| Two soaks of 1.5 minutes, seeds 10817001 and 2 | c0d3f219 | 87 faults, 59,678 requests, no violation. The longest outage was 12.1 s, and 0.5 s with one faulty node |
| The six features of check 6, seed 1081701 | c0d3f219 | 36,315 requests, no violation |
| `test_growth_under_faults`, seeds 1081702 and 3: five nodes go from the real 633bdd2 to this build, convert, and grow from two databases to five | c0d3f219 | 116,394 requests and 3,854 pipelines, no violation. Only two of the recorded accounts moved in each run |
| `test_fixtures`, `test_conversion` | c0d3f219 | The fixtures of 633bdd2 open and convert whole |
| `test_growth_under_faults`, seed 1081704 | fixed | 71,604 requests and 2,281 pipelines, no violation |
| Two soaks of a minute, seeds 10817101 and 2 | fixed | 51 faults, 52,647 requests, no violation. The longest outage was 6.5 s, and 0.5 s with one faulty node |
| A script, not kept: 263 SEARCH, SORT, THREAD and FETCH commands on 1,200 random odd messages, three times on converted mail and three times on new | fixed | Every answer is that of 0ef50a17. It is that of 633bdd2 on mail without repeated or overlong header fields |

With repeated and overlong fields, 23 and 43 answers differed from those of 633bdd2, which is known to miss the text that its envelope drops.

**Found:**

- 115 was broken: [a search mixed two states of a message](bugs/a-search-mixed-two-states-of-a-message.md). Reading found it, and it is fixed.
- `test_pipelines` failed once, on a `* OK Still working` while the active changed. 633bdd2 sends that line too. The test now leaves out exactly that line.
- 101 failed once in two runs: a node that was killed just after its disk was named a liar came back without that. The likely cause is that it looks only every 250 ms whether to save it, as it did at 0ef50a17. It is not fixed.

The records bear on 1, 2, 4, 5, 11 to 15, 18 to 21, 23, 24, 32, 38, 66, 97, 108, 113, 120 and 124. Nothing proves that a given crash met a conversion or a handover half way, but for `test_conversion`'s two kills.
Of the other new promises, 114 and 115 hold in their tests. 116 to 119 and 121 to 123 were not checked.
The six-node roll could not run with a real older binary, because no commit has level 2 and today's links: level 3 came in 342ab3d0, and version 14 of the links later, in e969dca5.

**Weaker than at 0ef50a17**, besides what check 6 lists against 633bdd2:

| # | What changed | Do users gain? |
|--:|---|---|
| 30 | A node exits within 18 s of SIGTERM, not 3 s, and within about 1 s of SIGINT, not at once | Yes. Its clients do not all log in again at once, and two copies can start after a clean stop. The handover still takes 3 s. Operators must allow 20 s |
| 17, 71, 73 | After a restore or forcing to before `upgrade finish`, any account of an earlier release can get a lower, though different, UIDVALIDITY | Partly. It no longer happens for moments after the finish |
| 7 | A quarantined mailbox holds up the accounts that would move with it | Only in that a cluster can grow at all |
| 33, 73 | In a cluster that has grown, a forced database waits until all others are online, and the status does not say so | It keeps an account out of two databases. The silent status gains nothing |
| 7, 72 | One page that no source has can cost the later flag changes of thousands of messages | It is the price of far quicker long STOREs |
| 18 | If a connection ends, any pipelined STORE without an answer may have been made | Yes. They share a commit |
| 28 | From about 17 nodes, the silent death of an idle database's active can take 1 s longer to notice. From 12, a failover to a node that has just started is slower | Yes, in large fleets: idle nodes and etcd do less |

Two of those rows were mended afterwards. The status now shows a forced database's wait, and [most cases of the lower UIDVALIDITY](bugs/restore-across-the-upgrade-lowered-a-uidvalidity.md) are fixed.

### After the last fix

These ran on d3d00ec2, in the release build of a fresh clone. Only documents have changed since.

| What ran | Result |
|---|---|
| Eight soaks of a minute, from seed 2134129225 | 192 faults, 217,782 requests, no violation. The longest outage with one faulty node was 2.9 s |
| `test_long_faults`, `test_mail_under_faults`, `test_vouching_under_load`, `test_restores_under_load` and `test_growth_under_faults`, on that seed, with the real 633bdd2 | 217,089 requests, no violation |
| The six-node roll, with this source at level 2 as the older build | The longest wait was 0.35 s |
| 2,500 seeds each of `cluster`, `forced` and `moving`, from that seed | One failure |

**The failure** is `cluster` seed 2134129323: "a chore is stuck". A trace shows node 0's verification waiting for its log to reach the position that it was given.
The simulator gives the copy's own end of log, of which 2,864 uncommitted bytes were then cut. The admin API gives the active's applied position, which is never cut.
So the fault is the simulator's. That run's last checks did not happen. Its `start_chore` was mended later, and the seed then passed.

## Check 8

The list now has 141 promises. This check ran in release builds without LTO, on one overloaded machine (a load of 100 to 175 on 32 cores), in half an hour.
*Fixed* is 7594d458 with the fix of the deposed active below. Commits after 56695b6a were not checked. Each roll began on the real ec6ae22c.

| What ran | On | Result |
|---|---|---|
| Two soaks of 1.5 minutes, from seed 10820001 | 7cc46a04 | 63 faults, 93,426 requests, no violation. The longest outage was 8.5 s, and 0.8 s with one faulty node |
| `test_features_under_faults.Roll`, seed 1082001 | 7cc46a04 | 24,567 requests, no violation and no untrue event |
| `test_features_under_faults.NewCluster`, seeds 1082003 to 7 | fixed | Four runs had 58,310 requests, no violation and no untrue event. One broke off: see below |
| 53 tests on seed 1082010: mail, syncing, growth, POP3, restores and vouching under faults, `test_etcd`, `test_vouching`, and the six-node roll | fixed | 661,946 requests, no violation |
| From seed 1082030000: 760 of `cluster`, 480 of `forced`, 600 of `moving`, 1,000 of `growth`. All 290 scenarios | fixed | No failure |
| Four soaks of a minute, from seed 10820101 | 56695b6a | 121 faults, 179,814 requests, no violation. The longest outage was 9.7 s, and 1.1 s with one faulty node |
| `NewCluster`, seeds 1082008 and 9, and `Roll`, seed 1082011 | 56695b6a | 42,788 requests, no violation and no untrue event |

Each run of the features ended with 193 to 250 messages seen in shared pages and 45 to 429 returned pages, and had 130 to 167 shared commits of COPY or MOVE.
Nothing from outside shows that APPENDs shared one, or that a given crash met a step of packing. Those runs have no lying disk, and the soaks do not look for packing.

**Found:**

- 99 was broken: [a deposed active failed over with a new folder](bugs/a-deposed-active-failed-over-with-a-new-folder.md). Reading found it, and it is fixed.
- The POP3 client of the tests recorded a QUIT that a fault cut off as an error that cannot be retried. That is mended.
- A node without TLS ends on SIGHUP. One ended while it was paused in seed 1082004, just as the checker's shell ended, which was then seen to send that signal to a stopped process.

Reading the shared commits of APPEND, COPY and MOVE, and the detector's new votes, found nothing.

The records bear on 1 to 5, 11 to 15, 18 to 21, 23, 24, 32, 37, 38, 66, 97, 99, 113, 120, 123, 125, 126, 132, 136 and 137. The other promises from 125 on were not checked.

**Weaker than at ec6ae22c:**

| # | What changed | Do users gain? |
|--:|---|---|
| 13 | If a connection ends, any pipelined APPEND, COPY or MOVE without an answer may have been made | Yes. They share a commit |
| 102 | The end of an expunged message can stay five minutes longer | Yes. Mail takes less room |
| 7 | One page that no source has can cost the ends of 64 messages, and one leaf those in about 250 pages | The same |
| 33 | Two forcings that etcd has forgotten, and an active that loses its role beside a new folder, wait for an operator | Yes. Going on could set the later mail aside |

## Check 9

The list now has 150 promises. This check ran in a release build of c53f2f17 without LTO, on one overloaded machine. Each roll began on the real ec6ae22c.
The last two rows repeat it after the last fix, on 85e07d65, on an otherwise idle machine.

| What ran | Result |
|---|---|
| Four soaks of a minute, from seed 10822581 | 108 faults, 143,675 requests, no violation. The longest outage was 9.6 s, and 0.8 s with one faulty node |
| 15 tests on seed 10822591: features, mail, growth, vouching and aliases under faults, `test_retention`, and the six-node roll | 172,149 requests, no violation and no untrue event. The roll's longest wait was 0.68 s |
| Four soaks of a minute, from seed 1090020001 | 118 faults, 141,300 requests, no violation. The longest outage was 13.7 s, and 0.8 s with one faulty node |
| The same modules on that seed, 16 tests | 200,469 requests, no violation |

All 83 messages of the held account were kept, 28 of them by expiry.

Reading the router's early refusal (c53f2f17) found no `NO` for a change that was or will be made. It needs every sending to have been answered as not run, and an overtaken one leaves no job behind.

The records bear on 1 to 5, 11 to 15, 18 to 21, 23, 24, 32, 37, 38, 97, 99, 113, 120, 123, 125, 126, 132, 136, 137, 142, 144 and 147 to 149. They do not bear on 143, 145, 146 or 150.

**Weaker than at 3e239de9:**

| # | What changed | Do users gain? |
|--:|---|---|
| 33 | With one of three nodes down and another emptied, a database waits for an operator if the third has restarted or lost etcd | Yes. Going on could lose mail, if etcd had gone back unseen |
| 17 | Vouching is now named among the acts that change a UIDVALIDITY | No. The list admits more |
| 133 | It holds only once `token revoke` has succeeded | No. The list admits more |

## Check 10

After the fixes of release 0.4.0, on a release build of 6a043662. Other tests ran beside it. These runs use the project's own checker.

| What ran | Result |
|---|---|
| Four soaks of two minutes, from seed 450384 | 166 faults, 280,021 requests, no violation. The longest outage was 24.6 s, and 0.9 s with one faulty node |
| `test_features_under_faults.Roll`, from the real 658b3b48 | It passed |

An independent checker found no violation in seven runs of 658b3b48, with over 27,000 deliveries. Its records did not bear on times, partitions, etcd, forcings, the archive, Sieve or POP3.

## Delivery, logins, POP3 and migration in release 0.5.0

Someone who wrote none of these changes read them, and then crossed features on real nodes. The build was 72897e90, without LTO, on a busy machine.
Reading suggested every find. Each test below failed before its fix, and has a control.

| What was found | Test |
|---|---|
| **Mail was lost.** The site's script redirected a message that the account's rejected for one detail. For another detail it got `250`, and was only redirected to the same address. Both shared the first one's outbox entry, which was dropped when the relay refused it | `test_accepted_mail_is_not_dropped_with_the_redirect_of_a_rejected_delivery` |
| **Mail reached another person.** After `weiss@` was deleted, its mail went to `weiß@`, and the other way round. [That had been taken as a price](spelling-notes.md) | `test_mail_for_a_deleted_account_reaches_nobody_with_another_spelling` |
| A pass after the cut-over ignored `--pop3-deleted-flag` and said `identical`. POP3 offered the deleted mail | `test_a_pass_after_the_cut_over_heeds_the_keyword_that_it_is_given` |
| An export made an incomplete list of withheld mail pass for complete, with the same result | `test_an_export_does_not_settle_what_nobody_has_said` |
| Known before: a token from Entra ID without `xms_edov` opened the mailbox that its `email` named | `test_entras_email_counts_only_if_entra_has_verified_it` |
| Known before: one event that always got 403 held up all others | `test_one_forbidden_event_holds_up_no_other_and_a_wrong_secret_loses_none` |
| Known before: a spoilt line end at the end of the open history file lost an event uncounted. The property test now passes 10,000 cases | `test_a_spoilt_end_of_the_history_is_counted` |

Two of the fixes had other options:

- **The webhook.** Dropping an event after some tries would lose all events while a secret is wrong. Trying the next event would break their order whenever a secret is mended.
  So the node repeats an event that was taken, or sends an empty body. The first version failed its test, since the library sends no `Content-Length` with an empty body.
- **Entra.** Demanding a claim of verification from every issuer would lock out the sites whose issuer sends none. So Entra is known by its issuer's host. No real tenant was tried.

| What was tried, and showed nothing wrong | How much |
|---|---|
| Scripts with odd folder names, missing parents, special uses, hundreds of keywords and refused redirects, beside 0.4.0 | 39 scripts, with a short and a long message. The four differences all follow from a refused redirect now leaving through the outbox |
| Redirects, responses, notifications, discards and rejections, with half and one and a half times the needed quota | 36 cases, all as the manual says |
| Waiting responses, notifications and redirects through a rename, a growth, `verify` and a dead node | 360 entries, each sent once |
| Deliveries with all three while the active was killed four times | 942 messages, each saved once. No response went twice without the mark of a repeat |
| Line ends, NULs and 3,000 characters in a notification's variables | 6 subjects. No field was injected |
| Multiparts without parts, 100 levels, 5,000 siblings, and encoded boundaries and charsets, in FETCH, SEARCH and Sieve | 23 messages. Sieve and SEARCH differed only past Sieve's limit on parts |
| The same STORE, COPY, MOVE, EXPUNGE, FETCH and STATUS commands, pipelined and one by one, after another session's expunge and append | 60 seeds of about 10 commands. The tagged replies, the statuses and the final flags were the same |
| Folded spellings after two renames and a growth. MODSEQs of accounts that were deleted around a growth and migrated again. POP3 after `RENAME INBOX` | One run each |

**Not tried.** Forcings, restores and full disks beside these features. The guard against commands that the network holds back, and the changes to SASL, were only read.

**Left as it is, and in the manual.** A removed alias leaves no record, so its mail can go to an account with another spelling.
A pass after the cut-over that is given no option for POP3 offers the new mail that it brings. A webhook that refuses empty bodies is still held up if the first event after a start is forbidden.
