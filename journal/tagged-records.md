# Tagged records, and levels

**Problem.** Mail's records were postcard structs. They gained fields by failing to parse: any error in a last field meant "absent", and a
folder needed a two-byte placeholder that was chosen to fail. A build that met a longer record dropped the rest when it wrote it back.
Receipts stored the wire's `Answer` and `Refusal`, so reordering a variant would have changed stored data.

**First, fixtures.** The real 633bdd2 wrote two clusters, 2.6 MB in all. The first try took 57 MB: archives do not compress, even without a
key. So the interrupted cluster's archive is unmounted before the bulk mail, which also leaves it lagging, as another half-done state.
Wrong guess: that VANISHED (EARLIER) is stable. It reaches up to the UIDs that a restart skips, so the record asks only below UIDNEXT.

**Options.** These were weighed by reading and counting bytes. Only the last was built.

| Option | For | Against |
|---|---|---|
| `prost`'s derive | No macros of our own | It skips unknown fields in silence. It has no newtypes or arrays, so each type needs a second definition and two conversions |
| A version byte on postcard | Smallest | A new struct and a conversion for each added field, and no old record has room for the byte |
| Three small macros over `prost::encoding` | One definition. Unknown fields and variants are refused | 250 lines |

**Telling old from new.** A tagged record starts with `80 00`, a zero in two bytes, which postcard never writes. Wrong guess: that this
holds for every record. An entry starts with a raw MODSEQ, and 128 is `80 00`.

**Entries keep their bytes.** Tags would take an entry from about 23 bytes to 30. Worse, flagging old mail as deleted would then grow each
entry and split each leaf, which a full disk must not need. So today's fields keep their places, and later ones follow with tags. The
same goes for a batch's messages: 5,000 of them with tags would not fit in a record.

**Receipts** have enums of their own. The answer to a transfer's `Begin` was a whole folder description. It is now read again from the
folder, which is closed meanwhile. Old receipts need no reader: only the process that sent a change asks for one, and the upgrade stops them all.

**Levels.** 633bdd2 ignores what follows the third value of a folder's `owner` file, and takes an unreadable one for a new folder. But it
compares all of `layout`. So the level goes there, as the folder is claimed. It used to be written in the background after the first commit.
The real 633bdd2 then exits with 1, and the folder's bytes and times are unchanged. If the disk loses that file, 633bdd2 is not kept out.

**Format 2.** From the real 78fa4cc, `candor migrate --final --compare-content` reported `identical` for 29 messages in 4 folders, and
UIDVALIDITY, UIDNEXT, UIDs, flags, dates and bytes matched over IMAP. So the refusal names that command, and nothing converts pages.
