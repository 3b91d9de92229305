# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses. Files name paths and
commits as they were when written. [bugs/](bugs/) has one file for each bug, [changed-tests.md](changed-tests.md) each change to a
fault test, and [promise-check.md](promise-check.md) the verdicts of the independent checks.

## Storage

| decision | outcome |
|---|---|
| [The flush map](flush-map.md) | A full version for each page, in memory, saved as a snapshot and deltas |
| [Flush order](flush-order.md) | None between pages, and a checksum in each change |
| [Dirty pages](backlog-instead-of-dirty-pages.md) | A backlog of changes instead |
| [The log's file](log-ring.md) | One ring |
| [Log that must stay](log-segments.md) | Copied to immutable segments |
| [A second log file](a-second-log-file.md) | Each log has a twin, which gives way on a full disk |
| [A twin on one disk](a-twin-on-one-disk.md) | The twin is a small ring that the store writes, and that is synced in place of the log |
| [A file outside the copies](a-file-outside-the-copies.md) | One passive writes its twin again, and the active's node saves each group like a stand-in. A stand-in keeps a share of its disk, and lends its log to rebuilds |
| [Closing two losses](closing-two-losses.md) | An acker's node saves what the active's cannot, or the reply waits. A full stand-in hands over to another node, and drops log only if none has room |
| [One sync on each disk](one-sync-on-each-disk.md) | Hedges wait longer while every disk is slow. The active's `stand-in/` can take its twin's place, but that cost protection and is off |
| [Zeroing old log](zeroing-old-log.md) | Each copy zeroes what is over an hour old |
| [One log a copy, or a disk](log-a-copy-or-a-disk.md) | One a copy |
| [Bodies twice or once](bodies-twice-or-once.md) | Twice |
| [Page size](page-size-and-extra-writes.md) | 16 KiB |
| [What vouches for a record](storage-secret.md) | A keyed tag |
| [Read-back](read-back.md) | On all three copies |
| [Finding damage early](finding-damage-early.md) | Read-back, sweeps and a scrubber |
| [Cached direct I/O](page-cache.md) | Each file is judged as it is opened |
| [Read errors](read-errors.md) | Never taken for lost bytes |
| [Full disks](full-disks.md) | A gauge, and a reserve beyond each file's end |
| [Erasing](erasing.md) | Free pages are blanked through the log, in rounds |
| [Threads or io_uring](threads-or-io-uring.md) | A ring for plain requests, threads for the rest |
| [Fingerprints](page-fingerprints.md) | Four bytes of checksum beside each version |
| [Unconfirmed reads](unconfirmed-reads.md) | No node runs there unless told |
| [A lying disk's name](a-lying-disks-name.md) | Held for as long as it has lied |
| [The archive's identity](archive-identity.md) | An id, an owner and a recorded end |
| [Storms](storms.md) | Readers first, and the rest paced |
| [Repair within a budget](repair-within-a-budget.md) | Peers first, the log when they are scarce, and a third of a disk's time |
| [Late reads](hedged-reads.md) | A peer is asked too |
| [The archive's layout](archive.md) | An index for each range of pages, shared between sets |
| [What an archive's answers prove](unreadable-objects.md) | An object is unreadable only while others can be read |
| [Cold mail](cold-mail.md) | Large bodies become objects with two holders, which the reader's node fetches |
| [Proving that an archive has the cold mail](proving-an-archive-filled.md) | Proofs are about slots and times, and a flush and a restore read the same ones |
| [Trying to lose cold mail](testing-cold-mail.md) | A check of the holders counts only for the stores and the accounts that it met |
| [The map in chunks](map-chunks.md) | Runs, with a digest and a newest position for each chunk |
| [Several disks](several-disks.md) | One volume for each. A copy that changes disks is a replaced disk |
| [Restoring a fleet](restoring-a-fleet.md) | A database's first node reads it once, and writes all three copies |
| [Giving space back](returning-space.md) | A logged mark, which each disk stores as one block and a hole. Off, since punching stalls mail |
| [Old files, and changing disks](one-inventory.md) | One inventory, one way to delete, and copies that take their files along |

## Replication

| decision | outcome |
|---|---|
| [The failover rule](failover-rule.md) | For each acker, a trusted one of it and the old active, or both |
| [Only failures lead to two disks](only-failures-lead-to-two-disks.md) | A late disk is waited for, a full one puts off mail, and nothing is shown before it is safe |
| [Reserving UIDs](reserving-uids.md) | A folder enters a new range of UIDs only once etcd knows of the last |
| [One commit rule](one-commit-rule.md) | A reply needs three disks, and a stand-in saves log for a passive that is late or out |
| [Sites](sites.md) | A commit needs two sites, a dead one is waited for, and with two the lone copy is active |
| [Losing a site at peak](losing-a-site.md) | Late calls to etcd follow its new leader. The recipe for 150 servers |
| [A rehearsal on 48 servers](a-rehearsal-on-48-servers.md) | The start took seconds, and the loss of a site left most clients unserved |
| [The collapse after a site's loss](the-collapse-after-a-sites-loss.md) | Logins queued in the throttle, passwords lost both keepers, and an overloaded node took too few connections |
| [150 servers lose a site](the-full-size.md) | 18 servers held the full rate through it, and 150 served a fifth of theirs |
| [Shared mailboxes, so far](shared-mailboxes-so-far.md) | Unfinished, and only in the history |
| [A lone copy goes on](a-lone-copy-goes-on.md) | After the loss of one of two sites, one copy activates by itself, and stand-ins take the acker's place |
| [The coordinator](coordinator.md) | etcd, and a built-in stand-in |
| [A full coordinator](a-full-coordinator.md) | No worse than a dead one |
| [A restored coordinator](a-restored-coordinator.md) | How a restore is noticed |
| [A failover's round trips](round-trips-of-a-failover.md) | Two to etcd, and a note among three nodes |
| [Vouching for etcd](the-nodes-vouch-for-etcd.md) | A quorum of the nodes remembers each claim |
| [What the nodes confirmed](what-the-nodes-confirmed.md) | An activation that no running copy vouches for asks them |
| [A replaced disk as a witness](only-named-folders-are-witnesses.md) | Only a folder that the record names counts |
| [Which etcd](which-etcd.md) | The cluster that most servers are in |
| [A node's key](who-may-speak-for-a-node.md) | Links are proven by it |
| [The time](agreed-time.md) | Two clocks must agree |
| [Who is speaking](who-is-speaking.md) | Promises belong to a process, not to a node's id |
| [Forced activation](forced-activation.md) | A jump in the epoch begins a timeline |
| [Commits](commits.md) | Groups, and larger batches for the standby |
| [Reads](lease-or-round-trip.md) | A round trip or a witness, and no lease |
| [Lost frames](lost-frames.md) | Each message is repeated while its reason lasts |
| [Moving a copy](moving-a-copy.md) | Seed, read back, then swap |
| [Placement](placement.md) | 36 partners a node |
| [Running the planner](running-the-planner.md) | A lease that is renewed only while there is work |
| [Slow machines](slow-machines.md) | Partners vote, and two votes make a suspect |
| [TLS between nodes](tls.md) | Dates are ignored |
| [Name servers and log readers](name-servers-and-log-readers.md) | Nothing waits for either |
| [What no design keeps](what-no-design-keeps.md) | The arguments behind the fault model |
| [Rolling upgrades](rolling-upgrades.md) | A level that only `upgrade finish` raises |
| [The lowest level that is served](lowest-served-level.md) | Older clusters are raised to level 5 first, and the older writers are gone |
| [What a migration remembers](a-key-for-each-uidvalidity.md) | A key for each UIDVALIDITY, with its sample and its highest MODSEQ |
| [Sites, checked](sites-checked.md) | The status counts only the members of etcd that answer, and no order about a site stops mail |
| [Measuring distance](measuring-distance.md) | The least round trip to each site, and near nodes tell a far one |
| [The fleet's own noise](the-fleets-own-noise.md) | Quicker on quiet machines, and actives stay through a stall that is common |
| [Noticing a sick node sooner](noticing-sooner.md) | A run of waits three times as long as any of late |
| [Clean stops](clean-stops.md) | The active leaves word of its log's end |
| [Reads in one round trip](reads-in-one-round-trip.md) | The asker fetches the acker's word itself |
| [The bulk seed](bulk-seed.md) | Apart from repair, and from all peers |
| [Moving slots](moving-slots.md) | Key by key, and the receipts stay |
| [A fleet on a small etcd](a-fleet-on-a-small-etcd.md) | One batched queue a node |
| [Whom a forced or restored database waits for](partners.md) | Only those that may have had one of its slots |
| [A switchover in one write](a-switchover-in-one-write.md) | Built, broken by the model, and taken out |

## Mail

| decision | outcome |
|---|---|
| [Mail on pages](mail-on-pages.md) | A tree for each account |
| [Stored records](tagged-records.md) | Tagged fields, and a level |
| [UIDVALIDITY](stamped-uid-validity.md) | A counter that is stamped with its timeline |
| [Packing bodies](packing-bodies.md) | Base64 is undone, then zstd at level 1 |
| [Several recipients](one-body-for-several.md) | A body for each |
| [Quarantine](quarantine.md) | The trees are walked when a page is lost |
| [Late changes](late-changes.md) | They name a commit position, and are confirmed if the mailbox has changed |
| [Text that was in no part](hidden-text.md) | A stored structure is corrected when it is read |
| [Folder names](folder-names.md) | Large renames and deletions are never seen half done |
| [Large folders](large-folders.md) | SELECT ships the UIDs |
| [\Recent and QRESYNC](recent-and-resync.md) | How both outlast a failover |
| [Batches and slow readers](batches-and-slow-readers.md) | MULTIAPPEND is spooled in an upload |
| [IDLE](idle.md) | Leave an interest, get a hint, read |
| [Searches](pacing-searches.md) | Long ones take turns |
| [Sieve](where-sieve-runs.md) | Runs on the LMTP node |
| [Transfers](mailbox-transfer.md) | A folder is closed while it is filled |
| [A source that lacks mail](hidden-mail.md) | It is hidden, not destroyed |
| [Prefixes](namespaces.md) | Stored with the account |
| [Migration reports](migration-reports.md) | `identical` only with nothing left out |
| [Set-aside mail](putting-mail-back.md) | Put back by a command |
| [Redirects](redirect-outbox.md) | They wait in an outbox |
| [Addresses that Postfix folds](spelling-notes.md) | Each has a note under its folded form |
| [A start's traffic](a-starts-traffic.md) | It still grows with the square of the fleet |
| [The slowest commands](slowest-commands.md) | LIST reads only the names that can match; two pieces at once; a probe in two packets |
| [A start's traffic](a-starts-traffic.md) | It is down to two fifths, and still grows with the square of the fleet. A starved start can collapse |
| [The slowest commands](slowest-commands.md) | LIST reads only the names that can match |
| [RCPT's round trip](hiding-rcpt.md) | The message is sent during the look-up |
| [A delivery with scripts](one-transaction-a-delivery.md) | It is one transaction, and nothing is sent before it |
| [Operators' files](text-files.md) | One reader |
| [Guesses](guesses-for-the-cluster.md) | Counted for the cluster |
| [Logins](logins.md) | A pool, a cache and a throttle |
| [One hash for the cluster](one-hash-for-the-cluster.md) | Two keepers for each |
| [LDAP, tokens and Postfix](other-ways-to-log-in.md) | An outage is "try again" |
| [A stolen account](a-stolen-account.md) | The nodes cut its connections, and a count in its listing stops its outbox |
| [A domain's accounts and limits](domains.md) | Nothing is counted in advance. A change makes a claim, and then counts |
| [Tokens for one domain](tokens-for-one-domain.md) | Each route declares a scope, and the guard checks it |
| [The head page](head-page.md) | Changes go to one page, and spill in batches |
| [Flags as runs](flags-as-runs.md) | Runs of UIDs, apart from the entries |
| [Beside a long change](beside-a-long-change.md) | Deliveries and other folders go on |
| [Summaries](summaries.md) | Derived data, made after the first command that needs it |
| [Pipelined commands](pipelined-commands.md) | A run of one kind shares a call |
| [Tails](shared-tails.md) | They share pages within a mailbox, and are packed after the delivery |
| [Copies, decoded sizes and long lists](copies-and-sizes.md) | Copies are counted apart from the record, and a long part's size is remembered |
| [POP3](pop3.md) | Each RETR is a confirmed read, and pipelined ones share a call |
| [Sieve's extensions](sieve-extensions.md) | Those that webmail writes, within the old bounds |
| [Postfix's lookups](recipient-lookups.md) | They share RCPT's code |
| [PREVIEW, SAVEDATE and COMPRESS](imap-extensions.md) | Built with nothing new stored |
| [OBJECTID](object-ids.md) | Ids outlast moves and failovers, and change with a forcing or a restore |
| [Domains and incidents, checked](hosting-checked.md) | What a domain's token could still see or undo, and what a forcing or restore did to scripts and withdrawn mail |
| [Withdrawing a message](withdrawing-mail.md) | A derived index, checked against the versions of root pages |
| [Legal holds](legal-holds.md) | Deleted mail is hidden in its own account |
| [Expiry](expiry.md) | By watermarks, when the agreed time and the time served both allow |
| [Aliases and renames](aliases-and-renames.md) | A record at the alias's address. A rename moves no mail |
| [Default folders](default-folders.md) | They take no page until the first change |
| [What Dovecot takes](what-dovecot-takes.md) | Taken where the meaning is plain |
| [Commands that make several calls](commands-of-several-calls.md) | A check belongs in its change's transaction |

## Load and cost

| decision | outcome |
|---|---|
| [Overload](overload.md) | "Try again" is said early |
| [Fair shares](fair-shares.md) | A rate for each account |
| [One scheduler](one-scheduler.md) | Overload is judged by node, and large operations go behind small ones |
| [Letting new clients in](letting-clients-in.md) | A pace for crowds, and places that settled clients earn |
| [Waiting databases](waiting-databases.md) | Their mail is refused at once |
| [Threads](one-thread-has-the-floor.md) | One has the floor |
| [How many threads](two-threads.md) | Two did more than eight |
| [A node on many cores](a-node-on-many-cores.md) | Pools that grow only while they are behind, in place of both |
| [Working in rounds](working-in-rounds.md) | A pool that serves a crowd sleeps between rounds of 0.25 ms; what is left, and the aims |
| [A node's copies](taking-turns.md) | They take turns |
| [The cost of a command](cost-of-a-command.md) | One call and one write |
| [The first version](first-version.md), [the baseline](baseline.md) | Where speed began |
| [A fair comparison](fair-comparison.md) | What was changed in the benchmark, and why |
| [Past runs](past-runs.md) | What the safety fixes cost |
| [Resuming TLS sessions](resuming-tls-sessions.md) | Hourly ticket keys, shared between the nodes' memories |
| [The healthy tail](the-healthy-tail.md) | A second thread joins in after 0.2 ms, and links avoid BBR |
| [One full node](one-full-node.md) | Tried with 48 thin copies of 200 GB |
| [Many machines](many-machines.md) | The runs on separate servers, and each bottleneck |
| [Where the time goes](where-the-time-goes.md) | At its share a server mostly waits for the wire. Every aim for speed, met or missed |

## Operating

| decision | outcome |
|---|---|
| [The status](a-verdict-first.md) | The asked node judges, and callers share its survey |
| [Events](event-history.md) | Each node keeps its own, within a bound |
| [Routes and roles](route-table.md) | One table serves, guards and describes them |
| [The console](console.md) | A static page over the API |
| [The package](package.md) | It never starts or restarts a node |
| [Orders that a forcing must not undo](safeguards.md) | etcd notes the last 64 of each database |
| [Waiting for the operator](waiting-for-the-operator.md) | After a forcing or a restore nothing opens by that list |
| [Removing a node](removing-on-evidence.md) | It searches its own disks, or the operator gives them up |
| [UIDVALIDITYs that must not fall](validity-marks.md) | etcd and the archive keep the highest |
| [A timeline opens with one record](timeline-record.md) | Its floor applies when a folder is read, and no account is written |
| [Reserving UIDVALIDITYs](reserving-validities.md) | etcd notes a reservation before an account's count goes beyond the next skip |
| [A start without a witness](a-start-without-witness.md) | Only what has kept running can tell that a disk or etcd has not gone back |
| [What a skip covers](what-a-skip-covers.md) | If all disks and etcd go back, the clock is no witness at a fair price |
| [What the fixes since 0.3.0 cost](what-the-fixes-cost.md) | About a quarter of the operations a second |
| [Leads that nobody has followed](leads-not-followed.md) | None is shown to be a bug |

## Checking

| decision | outcome |
|---|---|
| [The fault suite](fault-suite.md) | Searches that fail in different ways |
| [Making checks fail](making-checks-fail.md) | Each fix is switched off in turn |
| [Waits that must stay](waits-that-must-stay.md) | Each could be ended only by a guess |
| [A second reading of the limits](second-reading-of-the-limits.md) | Some are open bugs, and not impossible |
| [Two limits, checked by a sceptic](two-limits-checked.md) | Both hold, but one hid a bug |
| [New limits and operators' commands, checked](limits-and-operators-checked.md) | Four limits were only costly, and five bugs were found |
| [The new rows, rules and threads, checked](rows-and-rules-checked.md) | Four rows of the fault model were only costly, and a lockout could be undone unseen |
| [Two closed losses and the witnesses, checked](losses-and-witnesses-checked.md) | Two losses and a wrong answer were still there |
| [The commit rule and the twin, checked](commit-rule-checked.md) | Repair never asked a stand-in, which then deleted the last copy |
| [One sync and lone copies, checked](one-sync-and-lone-copies-checked.md) | One option forced an empty copy on, and a guess stopped a lone copy's mail |
| [The promises of 0.6.0, checked](promises-of-0.6.0-checked.md) | Two promises gave way without need, and three new rows of the fault model can be avoided or narrowed |
| [Format level 7](format-level-7.md) | Older nodes get translated frames, and the tests roll from the real release |
| [The folders](folders.md) | Crates by layer, and the checks apart |
| [Splitting the host](splitting-the-host.md) | Parts that depend one way. The simulator runs the node's votes and deletions |
| [The test schedule](test-schedule.md) | Classes, in three stages |
| [A faster, steadier suite](test-disks-in-memory.md) | Each test has ext4 in memory, and each disk fault must prove that it struck |
| [Searching for chance failures](searching-for-chance-failures.md) | The harness waits for faults, logs and answers. Tests are repeated under disturbed timing |
| [The model](model.md) | It runs the product's own rules |
| [Mail's pages in the simulator](checking-mail-pages.md) | Checked after every 16th record |
| [Below io_uring](below-io-uring.md) | Loop devices on a disk that lies |
