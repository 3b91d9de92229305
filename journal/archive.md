# The archive's layout

**Problem.** A page that all three copies lost after its log was gone stayed lost, and so did a deleted mailbox. The fleet has
2,400 databases of 200 GB, or 12 million pages each. A restore may lose 10 s, repair must find one page within a reader's 2 s,
and requests cost money. The options were weighed on paper, and only the choice was built.

**Finding a page.**

| option | one page costs | a page set costs |
|---|---|---|
| An object for each page | 1 request | A PUT for each changed page: some 2,000 million a day in the fleet |
| Sets that each list only their own pages | A search back through up to 200 sets; and no set can go until a full one is taken | Least |
| One index for each set | 100 MB to read | 100 MB |
| **An index for each range of 4,096 pages, shared between sets** | Manifest, index, page: 3 requests, and 1 once those are cached | The ranges that changed, 60 KB each at most |

The indexes hold each page's version, so they are the last set's flush map, and no map is stored beside them. A pack that is
less than half used has its pages uploaded again, which bounds the waste at about twice the data.

**Sets are fuzzy.** A frozen map would name versions that a busy database overwrites before an hour's upload reaches them. So a
set takes each page as it finds it, and counts only from its end, with the log from its start. Replay skips a change that the page
has already. The digest in the last record then proves that every page is there in its right version.

**The log** goes up every 5 s, one segment after another. Uploads side by side would be faster, but a crash would leave a gap
that looks like a deleted object, just when nobody can be asked. One object for all of a node's databases would save 15 of 16
requests, but ties pruning and restoring to where copies happened to live. Each record with changes carries its time. For log
from before that was so, every copy notes ten times a second how far its log is, and the segment carries those marks.

These are not the segments of [log-segments.md](log-segments.md), as the design had hoped. Those are cut when the ring is about
to be reused, which on a quiet database is days late, and they may have the ring's holes.

**A restore makes another cluster.** Keeping the id would save nothing but resealing each page, which is written anyway. With a
new id the rehearsal has other keys for its pages, other records in etcd, and another folder in the archive, so no rule has to
keep it from production. The price is that it uploads everything again. Its timeline is new too, as in
[forced-activation.md](forced-activation.md), and above all those in the archive.

**Encryption.** Each object's key follows from the storage secret and the object's name, so a stale or foreign object fails like
an altered one. The operator's key wraps only that secret. An archive without a key is wrapped by one that everybody knows,
which leaves one path through the code.

**Wrong guesses.**
- That the hash chain would show a clone writing to the same archive. Its log ends inside one of our records, which reads like
  a hole in the ring, and the uploader skipped ahead and wrote on. It now walks the ring first.
- That a set could be published before its log. A crash in between looked like lost log, and the restore refused.
- That only sets from before `--at` matter. A later one is the only sign that log in between is missing.
- That repair's window could follow the archive's answers as it follows a peer's. Some come from a cache and some take many
  requests, so that would read as a queue. It yields only to replication lag.

**Tried once, from outside, against an S3 server.** Neither is in the suite, since each takes minutes on a busy machine.
- The guide, step by step, with etcd and TLS everywhere: nine nodes in three racks and 36 databases were destroyed and restored onto nine others, twice in a row. All 600 messages came back with their UIDs.
  The hosts were addresses of one machine.
- The uploader's copy was moved away while its PUT of a segment, a pack or a manifest hung, or the answer to a segment's. The PUT was let go afterwards. In three moves of each kind, `archive verify` found nothing,
  and each restore, to the time after a move or to the end, had just the mail of that time.
