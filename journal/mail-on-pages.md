# Mail on pages

**Problem.** A bad page should take few mailboxes with it, a folder of 100,000 should cost about what one
of 100 does, and every change must happen whole and once, though a transaction is small. The options were
weighed on paper. Only the choice was measured.

**Layout.** Each account has one B+tree, made at its first change (`model/keys.rs`). A database shares only
its directory, receipts, deleted accounts, free space and unfinished uploads. One tree for all mail would
pack dormant accounts tighter, but a leaf would hold several people's mail. A tree for each folder or
index would cost a small mailbox many pages. Counters and sets of UIDs sort first, so a poll reads one leaf.

- A folder's id is its UIDVALIDITY. A new account starts above all that deleted accounts had, so a wrong
  clock cannot repeat one.
- The present, unseen and deleted UIDs are stored in chunks of 8,192, as runs or else as a bitmap. Roaring's
  own format would be less code, but a chunk could outgrow an entry, and one UID could shift all its bytes.
- A folder remembers 256 runs of expunged UIDs. Past that, a session gets the set that is left.

**Long changes.** Store, copy and expunge go in steps of at most about 450 changed messages, 48 written
pages or 256 read ones. If the first step is not enough, the plan is saved and the mailbox is closed until
the last. Where the messages could refuse the change (the quota, too many keywords), read-only steps come
first, since one transaction cannot read a million entries. So there is never anything to undo. Building
a shadow copy would keep the mailbox readable, but needs a second set of pages. Committing in visible
batches is what IMAP allows for STORE, but not for COPY.

**Receipts.** A change leaves its answer under (origin, run, number), in the same transaction. A long change
leaves a placeholder first, so that no other copy of the call can be recorded as refused. Each call says
what its origin has settled; those receipts go, and such a call is refused from then on. An origin's four
latest runs keep their receipts. An older one keeps only a floor, for good. Receipts
in each mailbox would save a page in each change, but a dormant mailbox would never prune them.

**Measured** by `cargo test -p candor-mail costs -- --nocapture`: medians of 21. One message in ten is gone
and one in five unseen, which is the worst case for the sets. The pages include the directory, receipts,
free space and bodies. The directory is one page here; 100,000 accounts add one or two levels to it.

| | 100 messages: touched | written | log bytes | 100,000: touched | written | log bytes |
|---|---|---|---|---|---|---|
| poll, no news | 3 | 0 | 0 | 4 | 0 | 0 |
| deliver 13 KB | 7 | 5 | 14,240 | 14 | 10 | 14,192 |
| flag one | 4 | 2 | 616 | 9 | 6 | 1,312 |
| poll, two changes | 3 | 0 | 0 | 7 | 0 | 0 |
| changed since | 4 | 0 | 0 | 12 | 0 | 0 |
| expunge one | 5 | 2 | 584 | 11 | 6 | 1,072 |
| open | 3 | 0 | 0 | 6 | 0 | 0 |
| status | 3 | 0 | 0 | 4 | 0 | 0 |
| marked | 3 | 0 | 0 | 6 | 0 | 0 |
| list newest 50 | 6 | 0 | 0 | 10 | 0 | 0 |
| fetch 13 KB | 5 | 0 | 0 | 9 | 0 | 0 |

Still to try: leave messages that never changed out of the MODSEQ index, and keep a folder's newest chunks
beside its counters. Together they could save a large folder's delivery three of its written pages.
