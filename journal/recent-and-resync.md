# \Recent, and resuming with QRESYNC

## \Recent

This was the first design. [cost-of-a-command.md](cost-of-a-command.md) says what replaced it.

**Problem.** IMAP4rev1 shows a new message as recent in one session only, and the sessions are on different nodes.
So reading has to decide something, and our reads write nothing.

| option | why not, or why |
|---|---|
| never show the flag | free, but not IMAP4rev1, and older clients count new mail by it |
| make SELECT and NOOP changes, so that the claim rides on them | no extra call, but every poll would need the receipts' page, wait for the log, and fail in quarantine |
| let the active decide in memory, and save it with the folder's next change | no write, but a second kind of state with a bound of its own, and a failover or an eviction gives the flag twice |
| let it ride on the session's own APPEND or COPY | saves a write only when mail is put into the selected folder; delivered mail is heard of by a read |
| **a change of its own, sent only when the news shows unclaimed mail** | exactly once, like any change; nothing for polls, EXAMINE or IMAP4rev2 |

A folder keeps the first unclaimed UID and a count, in the record that every delivery rewrites anyway. A claim raises
no MODSEQ. Its price is one small commit for each batch of mail that a read-write IMAP4rev1 session is first to hear of:
on a busy machine the median SELECT took 1.1 ms with a claim and 0.26 ms without. If that shows in operations per core,
the third option is the one to build: RFC 3501 allows the flag twice when the server cannot tell.

A claim that fails, or takes two seconds, is given up and not repeated. The session shows no flag, and reads on.

## The MODSEQ that a client resumes from

A client keeps the highest MODSEQ that it has seen, unless it is given a HIGHESTMODSEQ. During a FETCH by sequence
number it may see a change that came after an expunge which must not be told yet. So a command that leaves anything
untold ends with the last HIGHESTMODSEQ up to which all was told. For the same reason SELECT gives its HIGHESTMODSEQ
after the changes, and takes in no news between its calls.

## What QRESYNC costs

One call if nothing has changed, two if flags have, and three after an expunge. The UIDs go as ranges, and the store
reads its index of changes, never the folder's set of UIDs. Medians in µs, through a node that is not the active,
after three changes of flags and one expunge:

| messages | SELECT | with QRESYNC | UID FETCH 1:* (CHANGEDSINCE VANISHED) |
|---|---|---|---|
| 100 | 181 | 408 | 304 |
| 100,000 | 175 | 436 | 306 |
| 100,000, every second UID | 301 | 534 | 302 |
| 100,000, every eighth UID | 502 | 817 | 330 |

**Wrong guess.** That scattered UIDs cost only their bytes. SELECT took 3.3 and 5.3 times its cost in the small folder,
because each stored bitmap was taken apart into its members. Eight are now handed to `roaring` together, which copies them.

A folder records its last 256 runs of expunges. A client that has missed more is told every UID of its range that is
not there, less those that its sequence match data rules out.
