# Making the comparison fair

**Problem.** [docs/reference/performance.md](../docs/reference/performance.md) rests on `candor-bench mix`, which Candor's own authors wrote.
So it was read again, and tried, for whatever flatters one side.

## What flattered Candor, and is corrected

- The scrubber rests for 30 s after a start, so short runs saw none of it. It now runs throughout.
- One stall during the first trial put Dovecot's highest rate at 2,249 a second, where its p99 was only 19 ms. A rate
  must now fail twice, for every server. Each trial is a whole window, since trials of 4 s had passed rates that a window
  did not hold, and it ends as soon as it cannot pass.
- Dovecot parses a message when it is first listed, and a window paid for that on the loaded mail. All servers now list it first.
- Packing made the loaded mail less than twice the caches. The caches are now half their usual size.
- The lying disk only dropped writes, and only the databases that were active on it counted. It now misdirects and
  reorders too, and the p99 of all databases counts if it is worse.
- A storm was at first timed from the injector's answer. That came seconds after the loss, when 5,000 pages were repaired
  already. It is now timed from the order, and counts only the first open of each lost message.

What is still not alike is listed in docs/reference/performance.md.

## What made the other servers slow to measure

- Dovecot's provider run took over five minutes, and now takes one. Reading 30,000 mailboxes back had not ended after 90 s,
  probably because each login wakes the 2,000 processes that the window left idle. Deleting them sent 366,000 discards, one
  at a time. Now a tenth of the users are read back, and the deleting is done in parallel.
- Cyrus's second replica needed 73 s to take in 768 MiB, so that server gets less mail and a shorter window.

## Two more choices

Whether repair asks a replica or the log first was settled with both orders built: see "The log first, or peers first"
in [storms.md](storms.md). Peers first is baf0e68. That was before bodies were packed, which lets the log reach further back.

The cost of checking could have come from a profile, but the reads of the scrubber and of read-back are the same system
calls as a client's. So a test build leaves the checks out, and the difference is measured.
