# One transfer for a mailbox

**Problem.** Mail copied in with APPEND gets new UIDs, so every app downloads it again. Moving a slot and restoring a user
need the same thing as an import: a copy that can break off anywhere, and that nobody sees half of.

**Hiding half a folder.** These were reasoned, and only the last was built.

| | A catch-up | Mail delivered meanwhile |
|---|---|---|
| Fill a hidden folder, and swap it in | Needs a second copy of every entry, or is seen half done | Takes a UID that the source will give out too |
| One long change a folder, as MULTIAPPEND is | Holds 256 MiB at most, and a broken one starts over | The same |
| Fill in UID order, in the open | Fine | The same. And an app takes the missing mail for expunged, and deletes its own copy |
| **Close the folder** | The same steps | Is told to try again |

Since nobody looks, steps may land in any order, so eight are under way at once. All new folders are closed before any is filled.
The price: a pass that breaks off leaves its folder unreadable until the next.

**No cursor.** A pass lists both sides and sends the difference. So the first pass, a resumed one and a catch-up are one piece of
code, and there is no state to lose. For 100,000 messages from Dovecot, on a busy machine, the first pass took 9.7 s, one with nothing
to do 2.4 s, and one with 50,000 flags and 10,000 expunges 5.5 s, each with its comparison.

**Late changes (I11).** Each pass has a random id. `Begin` swaps it in for the one that its sender saw, and every other step needs it.
So a late or repeated step does nothing, and of two passes at once, one fails. The store itself refuses to begin on a folder that
sessions have changed, or to discard one with mail of its own.

**UIDVALIDITY** was the folder's id. Two of a source's folders may share one, so it is now a trailing field of the folder's record,
which takes no bytes elsewhere.
- The account's next id goes above it, and so does the database's floor when the account is deleted. Not beyond 3 × 2^30,
  or one server's random numbers would use up the ids.
- A later timeline shifts kept values by as much as ids. The shift is a bijection, so a folder that arrives later stores its inverse.
- A folder that shares its value goes by its id once it is renamed. Otherwise it could take the other's name, and pass for it.
- A value under which UIDs were given out here is never brought in again: [bugs/migrating-afresh-used-uids-again.md](bugs/migrating-afresh-used-uids-again.md).

**MODSEQs** are kept, unless sessions here have seen a higher one. The record of expunges starts at the highest, so a client that is
behind is told which UIDs are left. A source without MODSEQs gets the time in milliseconds: starting at 1 would hide every change from
an app that remembers Dovecot's.

**Where it runs.** In the command, which scans and packs, so nodes get no passwords and spend nothing on that. `Account` works over any
`MailService`, so a node can run the same pass between two databases, and the property test does so between two stores.

**Speed.** `tests/measure-migration`: three nodes, Dovecot and the command shared one disk and 32 cores with other work.
With 1.5 GB in 24 accounts, three rounds at a load average of 40 to 48 gave 213 to 260 MB/s from IMAP (71 to 87 a node, against a target
of 50), and 225 to 274 from Maildirs. Two at a load of 54 to 63 gave 125 to 139 (42 to 46 a node), and 155 to 194.
A gigabyte costs the three nodes 6.5 to 9 s of CPU together, and the command 5.

**Still needed for the others.**
- *Slots:* a last pass must be under a second, so it needs a listing by MODSEQ, and a source that refuses changes meanwhile. Bodies are
  unpacked and packed again, copies stop sharing a body, and folder ids change, which ends open sessions. Set the quota last, since steps obey it.
- *Restore:* a `Sink` that appends under new UIDs, fed by `pump` from an `Account` over the archive's pages.

**Wrong guesses.**
- That a UID with another date is another message. Dovecot gave one date for mail from 1965 at first, and another when asked again.
  Now the bytes decide.
- That a pass could list a closed folder first, and take it over afterwards. A dead pass's late step fits in between.
- That an edit which leaves a folder's counters alone has nothing to write. With a kept MODSEQ, one message can become seen and another unseen.
