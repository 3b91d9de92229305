# Reserving UIDVALIDITYs

**Problem.** After a start that no trusted copy vouches for, an account skips 128 folder ids, in case every disk has forgotten some. A forgotten history could have taken more.
With 300 forgotten folders, the next one got the UIDVALIDITY of one of them. etcd notes the commit position every 3 s, which bounds the time but not the number.

| option | verdict |
|---|---|
| A larger skip | [Tried before](bugs/forgotten-folders-ids-came-again.md). Skips of 4,096 pass the next timeline's values, and the bug only moves to 4,097 folders |
| A limit on folders a second, and a skip that follows the clock | It needs no etcd. But values may grow by only one in 8 s, so an app that uploads 1,000 folders would take two hours |
| etcd keeps the size of the database's skip, and doubles it on demand | One account with 10,000 folders makes every later skip that large, which passes the next timeline's values too |
| Count in the active's memory, and ask for a note after each 128 | A failover loses the count. One step of a RENAME can also take hundreds of values, which no note made beforehand covers |
| Make the folder, and hide the account until the note is there | Its mail would wait while etcd is down |
| **Save how far the count will go, have etcd note that commit, and then go there** | Built. The others were only reasoned about |

**The rule.** An account's header has a limit for its count, at most one step of a skip ahead. A change that would pass it is thrown away. Its job saves the value that it needs as a reservation,
waits until etcd has noted that commit, raises the limit to 128 beyond the reservation, and runs again. A skip starts from the reservation.
So either the disks still have the reservation, and the skip passes everything that was shown, or they lack a noted commit, and the database waits for a forcing.

It uses the notes of the commit rule, and changes nothing about when a commit counts. So `checks/model` is unchanged.

**A wrong first draft** counted the values that were taken. That missed the jumps: a migration or a change of the login name moves the count by millions, and repeating it after a skip gave the same values again.
A reservation of the value itself covers those too. A RENAME reserves one value for each folder before it begins, since its steps hold the mailbox and must not wait.

**Cost.** Two more commits, one write to etcd and perhaps one more sending of the call, for every 129th folder of an account and for each jump. That was not timed. While etcd is down, such a change gets "try again".
So does a delivery whose script must create that very folder. Other mail flows.

**What remains.**

- If etcd goes back as well, the note is gone: `no_validity_comes_again_if_the_coordinator_forgets_too`. This was thought impossible to avoid, but the design with the clock avoids it, as long as two clocks are right.
  It is only too costly, so the row stays in the known issues.
- The same holds for the database's count for new accounts, which jumps when an account with many folders is deleted. That was found by reading, and has no test.

## A new account

If every disk forgot an account's creation, nothing knew that its name had been used. An account that was then renamed to it kept its values, which could be the same. Release 0.4.0 avoided that by renumbering every account that was renamed after any restart of all nodes.
The count for new accounts had the same gap: a deletion and the next creation could both be forgotten.

| option | verdict |
|---|---|
| Reserve before each creation, as for folders | No account can be added without etcd. The reservation must name its addresses, move with them, and be cleared when its creation never comes |
| The creation's reply waits for the note | The account exists meanwhile, so its owner can log in |
| **The account's sessions wait for the note** | Built. Nobody sees a value before, mail flows, and nothing is stored. The others were only reasoned about |

The active asks for the note as the creation commits, and holds the reply for it for up to 2 s, so that an ordinary first login never waits. That is one more write to etcd for each batch of accounts, which was not timed.
A failover needs no memory of it: etcd has published the new epoch, so a log that lacks the creation makes the database wait.

**If etcd forgets too, no design helps.** In one history all nodes lose power, and an account is then renamed to a name that nobody has had. Promise 145 says that it keeps its values.
In the other an account of that name is first added and used, with a migrated value equal to the renamed account's, and every disk and etcd go back to before that. The rename must then change the value.
Both leave the same bytes and the same clocks. No later event tells them apart, so waiting or refusing would be for ever, and after every power cut.
[A later check](rows-and-rules-checked.md#the-rows-of-the-fault-model) refused this argument. A rename [now renumbers](a-start-without-witness.md) after such a start.

**Tests.** `tests/reservations.rs` in the mail crate stops each history at each note, and forgets the rest. `database/tests/reserving.rs` has the waits, and `test_reserved_validities.py` runs on a cluster.
