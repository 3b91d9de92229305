# PREVIEW, SAVEDATE and COMPRESS, and why not OBJECTID

None of these was to change what is stored. Only the chosen designs were built, and only COMPRESS was measured.

**SAVEDATE.** Entries have had the time since level 3, but the row that goes over a link may not grow. A second query for each batch of rows
costs a round trip, and only those who ask pay it. Older mail shows `NIL`. Its internal date would look right, but a client can set that to anything.

**PREVIEW** is made at each FETCH from the stored structure, so it is the same for mail of any age and needs nothing of the active's build.
Summaries could keep it, should clients turn out to ask for whole folders. We drop the tags ourselves: by its source, `mail-parser`'s `html_to_text`
joins the words of adjacent `div`s. Only its table of entities is used.

**COMPRESS.** A compressor takes some 300 KiB, which is 9 GB for 30,000 idlers. So each thread has one, and resets it for each write of up to 32 KiB.
Short responses then do not shrink, but listings and mail do. The inflater cannot be shared, since a client may refer to the last 32 KiB that it sent.
Hence the limit on compressing sessions. RFC 4978 lets a server say no.

**What COMPRESS costs.** Apps turn it on by themselves, and it made a download cost four times the CPU. `tests/measure-compression` fetches 50 MB four times
from the active node, over TLS. These are single runs on a loaded machine, with a build without link-time optimisation:

| The node's CPU, ms a MB | Plain, in the two runs | Compressed | Its size | With the budget | Its size |
|---|--:|--:|--:|--:|--:|
| Text | 3.8; 3.7 | 16.3 | 0.50 | 4.7 | 0.97 |
| Base64 of random bytes | 2.5; 2.4 | 9.4 | 0.76 | 2.6 | 0.99 |
| Random bytes | 2.9; 2.4 | 10.8 | 1.00 | 2.7 | 1.00 |

We had feared that a large message would hold the thread. It does not: the session gives way after each 64 KiB, which is at most 0.8 ms at these rates.
Another user's opens were no slower beside it than beside a plain download, as far as that machine could show. But 80 MB of text a second would take a whole core.

So a node now compresses within a budget, and sends the rest in stored blocks, which every inflater takes. The budget covers about 6 MB of text a second,
for 8% of a core. A phone on a slow link still gains, unless others have used the budget up. A fast download hardly shrinks, as the table shows.
Two other ways were not built. A switch that is off would help nobody. Skipping what does not shrink would miss base64, which is most of mail's bytes.

A compressing session with a selected folder takes 57 to 58 KiB, and a plain one 2 to 12 (the growth of a node's anonymous memory over batches of 400 sessions, without TLS).

**OBJECTID** came [later](object-ids.md). The stored id looked like an EMAILID, since copies share it. But its counter goes back with the database after a forced activation,
a restore, or a start at which every disk forgot. UIDs are protected then, by a new UIDVALIDITY or a skip, and stored ids are not. A client that caches by EMAILID would show
another message's body. Adding today's timeline would change the ids of mail that survived, and would miss the third case. A hash of the content is always right, but reads
the whole message at each FETCH. It needs either a stored hash, or a counter that skips.
