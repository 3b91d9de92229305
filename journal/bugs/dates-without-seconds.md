# A date without seconds lost its zone

**What broke.** `SORT DATE` and `THREAD` read `10:00 EST` as UTC. They and `SEARCH SENTON` read 31 February as 3 March.

**Cause.** `mail-parser` counts a date's parts, so it took the zone's name for the seconds. It allows every month 31 days.

| Option | Verdict |
|---|---|
| The parser of `jiff` | Sieve had it briefly. It refuses a missing zone, an hour of one digit, and a comment before the zone |
| Mend the text before `mail-parser` reads it | Finding where the seconds are missing is most of a parser. Not built |
| Read the parts with our lexer, and let `jiff` check the calendar | Chosen, for IMAP and Sieve: `mime/src/date.rs` |

**Against Dovecot 2.3.19.** `mime/dates.rs` lists the forms on which its `message_date_parse` agrees, and those that it misses, such as `est` and `+01:30`.
It gives military letters an offset. We follow RFC 5322, by which they are UTC.

**Summaries.** The three kinds that hold sent dates have new names. A node makes a summary and names it itself, and the store does not interpret names.
So older nodes can go on saving theirs, and no level is needed. Raising `VERSION` would have had every text index made again too.
