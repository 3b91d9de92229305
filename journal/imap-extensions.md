# PREVIEW, SAVEDATE and COMPRESS, and why not OBJECTID

None of these was to change what is stored. Only the chosen designs were built, and none was timed.

**SAVEDATE.** Entries have had the time since level 3, but the row that goes over a link may not grow. A second query for each batch of rows
costs a round trip, and only those who ask pay it. Older mail shows `NIL`. Its internal date would look right, but a client can set that to anything.

**PREVIEW** is made at each FETCH from the stored structure, so it is the same for mail of any age and needs nothing of the active's build.
Summaries could keep it, should clients turn out to ask for whole folders. We drop the tags ourselves: by its source, `mail-parser`'s `html_to_text`
joins the words of adjacent `div`s. Only its table of entities is used.

**COMPRESS.** A compressor takes some 300 KiB, which is 9 GB for 30,000 idlers. So each thread has one, and resets it for each write of up to 32 KiB.
Short responses then do not shrink, but listings and mail do. The inflater cannot be shared, since a client may refer to the last 32 KiB that it sent.
Hence the limit on compressing sessions. RFC 4978 lets a server say no.

**OBJECTID** is not offered. The stored id looked like an EMAILID, since copies share it. But its counter goes back with the database after a forced activation,
a restore, or a start at which every disk forgot. UIDs are protected then, by a new UIDVALIDITY or a skip, and stored ids are not. A client that caches by EMAILID would show
another message's body. Adding today's timeline would change the ids of mail that survived, and would miss the third case. A hash of the content is always right, but reads
the whole message at each FETCH. It needs either a stored hash, or a counter that skips.
