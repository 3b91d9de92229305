# Fewer log writes and messages for each commit

**Problem.** Counters on a running cluster showed each change causing almost its own log write and sync on all three
copies, and each read a probe to both passives. But one acker is enough, for a commit and for a proof.

**Chosen** (`replica/src/active/dispatch.rs`). None of it bears on what counts as committed.

- **One group at a time.** Records that come while a group is uncommitted wait for it, for 5 ms or 256 KiB at most.
  Then they share a write on each copy. A lone client has nothing to wait for.
- **A standby.** The acker that is ahead is served at once. The other gets a batch every 25 ms or 512 KiB, and at each
  tick. It stays a full acker. After a quiet spell nothing is held back, so a quiet database needs no timer.
- **A late acker.** If the first has not answered 5 ms after a probe, or after the active's own sync, the standby is
  sent everything. Whichever gets ahead is the first from then on. The replica asks its host for an *alarm* for this.
- **Witnesses** save most probes: `lease-or-round-trip.md`.

The price is that a busy database's newest commits are on two disks, not three, for up to about 50 ms. A passive that
hangs costs the calls under way 5 ms and one more round trip. The simulation holds such a delivery to 22 ms. Without the
alarm it took 49.

**Numbers.** Three rounds of 4 s, with 64 clients, 6 databases and data that fits the cache. Other work shared the
machine and its disk, least in the last round. So compare within a round, and trust the counts more than the rates.

| mix | | log writes a change | messages a call | operations per core-second |
|---|---|---|---|---|
| basic | before | 0.86, 0.69, 1.58 | 2.7, 2.9, 2.4 | 1,030, 1,441, 1,713 |
| basic | after | 0.75, 0.74, 0.97 | 1.1, 1.1, 0.9 | 1,092, 1,260, 1,786 |
| provider | before | 0.87, 1.50, 1.98 | 2.8, 2.4, 2.3 | 4,025, 3,853, 5,056 |
| provider | after | 1.37, 1.13, 1.55 | 0.8, 0.8, 0.7 | 3,489, 4,186, 4,991 |
| basic, one client | before | 3.3, 3.2 | 4.3, 4.2 | 624, 756 |
| basic, one client | after | 2.7, 2.7 | 1.8, 1.8 | 832, 838 |

In the last round a delivery's median went from 13.9 to 14.6 ms, and an opening's from 5.3 to 4.2. A lone client's
delivery took 1.8 and 1.5 ms before, and 1.6 after.

**Wrong guesses.**

- We expected a clear gain in CPU under load, and these runs do not show one. Once a node's frames share socket writes
  and its I/O shares a ring, a message or a log write costs little. And a busy disk makes large groups by itself.
  What is sure is a third of the messages, and fewer syncs while the disk keeps up.
- At first probes also waited for the one before (`1c74346`). That saved a further quarter of the messages, and no CPU.
  In one pair of runs a poll's median rose from 3.8 to 4.4 ms, so they leave at once again.
- At first an acker was late 5 ms after the records left. On a loaded disk it always was, and the standby saved little.
- Advancing repair, patrols and chores on every input looked wasteful, but was 0.4% of the profile. Idle repair now
  sleeps through calls, appends and acknowledgements. The whole replica was under 2%.
