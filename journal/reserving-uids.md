# Reserving UIDs

**The problem.** After a start that no running copy vouches for, a folder skips 65,536 UIDs. Disks can forget more than that unseen: two of them while the third node and etcd are out, or all of them between two of etcd's notes.
One large COPY is enough, and a UID then names two messages.

| option | verdict |
|---|---|
| A larger skip | It only moves the limit, and a folder has UIDs for fewer starts |
| A limit in each folder's record, raised in two steps as for [UIDVALIDITYs](reserving-validities.md) | It needs a new stored field and a format level. Each folder would also stop at its limit the moment that etcd is down |
| Count each account's UIDs in memory | A transaction cannot report what it took, except by stopping |
| **Fixed ranges of half a skip** | Built. Whether a change enters a new range follows from the folder as it is stored |

A change that would enter a range stops, and runs again with the active's permission. The active gives that once the account's last such change is noted, and then asks for a note of this one.
So every UID that was shown lies in the range of a noted state, or in the next, and one skip passes over both.

A change that enters several ranges at once is a long change. Its first record fixes which message gets which UID, so a note of that record is enough. It begins only after another note has shown that etcd works,
and nothing of the account is shown until its own is there.

Nothing is stored. A new active needs no memory of this, since etcd has its epoch before it serves anything.

**What it costs.** One note for each 32,768 arrivals in a folder, for which nobody waits. While etcd is down, an account can enter one range. That lets at least 32,768 messages into a folder, unless another of its folders has just entered one.

**What is left.** If etcd goes back together with all disks, its notes go too: see [what a skip covers](what-a-skip-covers.md). A migration brings its source's UIDs, and is not counted. Neither are MODSEQs, of which a start skips 2^20.
