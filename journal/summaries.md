# Summaries and the text index

**The problem.** `candor-bench wide` showed that in 100,000 messages a search of a header field took 10 to 16 times Dovecot's time, SORT 4 to 21 times,
and FETCH of header fields 10 times. Each read every message's structure, or its first page. A word took 10 s on either server.
The floor for a short field is to move and unpack it once: 100,000 × 12 bytes packed, about 5 ms.

## Where the fields are kept

Only the last row was built. The others were reckoned.

| option | for | against |
|---|---|---|
| Header fields beside each structure, written at delivery | The first search is quick too | About 350 bytes a message in every mailbox, dormant or not: 7% of mail of 5 kB. The head page spills sooner. Old mail needs a conversion that reads every body. It still takes one record a message, about 2 µs, which is over half of Dovecot's time. Only a fixed list of fields |
| Filter and rank the stored structures on the active | No new format | It still decodes 100,000 envelopes, 300 ms or more, now under the copy's lock. `mail` would have to know MIME |
| Columns of 1,024 messages, made on demand by the session's node | Nothing at delivery or for dormant accounts. Old and new mail alike. Any field. The active only copies bytes | The first command of each kind is as slow as before, and its node then reads the messages once more |

The plan was to filter on the active. But a packed column is 10 to 30 bytes a message, so shipping it holds the lock for less time than
searching it would. Only flags are tested on the active, since they change.

A preview is a kind of summary for the same reason: it can be made from the body at any time, and kinds need no new format. The time of saving
cannot be found out later, so it is in each entry, for 6 bytes. The stored id already served as a message's id.

## The index

| option | reckoned for mail of 8 kB |
|---|---|
| Filters of trigrams | A long message has most common trigrams, so some 2% pass for a rare word: 2,000 long messages to read |
| A word list for each block, searched for substrings, with postings | Exact for words, but about 20% of the mail, and each search reads all word lists |
| Filters of four bytes, 3 bits each, as wide as each message needs, stored in stripes | Built. A search reads one stripe for each gram |

Grams with a blank are left out, since pairs of words would be most of them. So a phrase finds the messages that have its words.

## Giving up is the only repair

A summary in the mailbox's own tree would share leaves with mail, and a lost leaf would quarantine the mailbox. In a second tree, each hard case
is one step: the root goes to the graveyard, which already knows how to free a tree with lost pages. An expunge removes the summaries that have the
message. Keeping them would be cheaper, and give right answers, but the subject of deleted mail would stay on the disk.

## What each gained

CPU time of all three nodes in ms, for 100,000 messages of 863 MB, on a loaded machine and without link-time optimisation:

| change | command | before | after |
|---|---|--:|--:|
| Columns | SEARCH HEADER Message-ID; SUBJECT; SENTSINCE | 4,754; 1,489; 1,387 | 14; 21; 8 |
| Columns | SORT SUBJECT; THREAD REFERENCES; FETCH HEADER.FIELDS | 1,113; 1,187; 4,455 | 53; 139; 459 |
| The index | A word of ten letters; seven letters of it | 11,851; 9,078 | 15; 89 |
| Previews | FETCH of each text's first 256 bytes | 3,974 | 327 |
| Flags tested on the active, over runs | SEARCH FLAGGED | 316 | 7 |
| Quoted-printable in runs | A word that most messages have | 7,266 | 4,122 |
| Base64 eight digits at a time | FETCH BINARY of 50 MB | 416 | 274 |
| Numbers reported 64 at a time | SEARCH ALL | 23 | 5 |

The index took 87 MB, a tenth of that mail, and 163 µs of CPU a message to make. That is under two scans, so it has paid by the third search.
Mail with more attachments has a smaller share. The column of subjects took 16 bytes and 33 µs a message.

## Tried and dropped

LIST of 2,000 folders rests 4 ms before it answers, to protect the database. Resting after the answer takes that off a lone LIST,
but also off the bound that `an_account_with_many_folders_reads_them_no_faster_through_many_sessions` holds. It stayed as it was.
