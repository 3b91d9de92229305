# Changes that arrive after their sender gave up

**Problem.** A DELETE waited behind a long change, and its client was told to try again. Another client saved a message
in the folder. Then the DELETE ran. Receipts refuse a call that was given up, but only once the same node has sent a later
change, which a quiet or dead node never does. STORE, EXPUNGE, MOVE, RENAME, subscriptions, passwords, quotas and
deleting an account could all overwrite later work in the same way.

| option | why not |
|---|---|
| A deadline in the call | It needs clocks that agree, and a paused active defeats it |
| The sender cancels | A dead one can't, and the cancellation can be late too |
| Each command names what it saw (UIDNEXT, MODSEQ) | Nine mechanisms. DELETE of a folder that keeps getting mail would never end |
| The active always asks whether the sender still waits | One more round trip for every STORE |
| **Name a commit position, and confirm only if the mailbox has changed since** | Chosen |

**Choice.** Every reply carries the active's epoch and commit position, and every call the latest that its node has seen.
The active remembers where each mailbox last changed, in a table of 32 KiB. An overtaken change is sent back, and its mailbox
is held until it returns, or for a second. So a quiet mailbox pays nothing, and a busy one pays one round trip.
Nothing is stored, and the timeout decides only who waits. A long change is checked at its first step, since its
mailbox is closed from then on.

A closed connection also means "try again", and a paused node can read a command long after its client has left.
So a session asks the kernel whether the client has hung up before each sending. If it has, a line is written to it,
which tells a script that still reads from a client that has gone: [bugs/half-closed-clients.md](bugs/half-closed-clients.md).

**Measured** on a busy machine, with clients on three nodes that flag one message, in STOREs a second:

| | one client | six clients |
|---|---|---|
| before, 5 runs | 650-1,140 | 2,650-3,940 |
| sent back after the last change has committed, 2 runs | 750-850 | 1,860-2,150 |
| sent back at once, 3 runs | 870-920 | 3,140-3,820 |

So STORE, EXPUNGE and MOVE are sent back at once. The rarer changes wait for the commit.

**Wrong guesses.**
- That any racer could join a hold. One that joins after a member has been answered may have begun after that member's
  sender died.
- That the position alone confirms a hold. A retry from before the hold can carry the same one. Holds now have numbers.
- That a dead sender's hold could simply run out. Killing a node then kept mail from some mailboxes for 1.09 s, against 0.1 s.
  Now a hold ends when its sender's link goes down.
- That the simulator would find the fault as it was. In seven minutes of seeds it did not. With a node that dies as it
  sends a destructive change, seed 61 did.

**Left.** A STORE may overwrite one that reached the active before its own sender last confirmed, even if that one's
`OK` comes later. The two were racing then.
A sender that falls silent while it confirms delays that one mailbox's changes by a second. A node that is cut off from its
client [asks whether it is still there](bugs/clients-that-left-behind-a-partition.md) only once a change has waited for 2 s. A late APPEND or CREATE may still add something.

## From 2 s to 0.1 s

A client that left unseen within 2 s could still destroy what was saved after it had left (`test_commands_whose_clients_left_unseen_within_a_second_destroy_nothing`).

| option | why not |
|---|---|
| Probe before every sending | A round trip to the client, and its delayed acknowledgement, for each STORE. It still misses a command that the network itself held back |
| Probe after each `Overtaken` | The same for racing clients, with the mailbox held meanwhile. It misses a first sending that waited in a paused node |
| Lower the 2 s since the command began | A pipeline from a distant client would be probed at every command |
| **Probe once the client's kernel has been silent for 0.1 s** | Chosen. Acknowledgements of earlier responses count, so a live pipeline pays nothing |

None of the others was built. The position that a change names is now at most 0.1 s later than a sign of life. The `\Seen` of a FETCH and ManageSieve's changes go by the same rule.
So does an operator's edit of an account, which is sent only just after a packet of its client, such as the answer to a TCP keepalive.
At first only deletion was: the whole request stood still during a silence, and hashing a password alone can take 0.1 s. But a late `resume` then lifted a later suspension.
Now only the sending waits, as in IMAP. After a slow hash that costs up to a second, once.

The last 0.1 s stay. A position taken when the command arrives would not close them, since the command may have been on its way as long. Only a probe before every sending would.

## Ask the kernel for the acknowledgement

Three mistakes in 0.4.0 let a late command destroy mail that was saved after its client had gone.

| mistake | now |
|---|---|
| The probe wrote half a line, and took the sending of the other half for the acknowledgement of the first, because Nagle's algorithm holds it back until then. Linux's tail loss probe sends it after 0.2 s anyway | The probe writes the line, and waits until `TCP_INFO` shows no packet in flight and none unsent. TLS and DEFLATE lie above the socket, so they need nothing of their own |
| A STORE, EXPUNGE or MOVE was allowed one MODSEQ as its own, even if it had changed nothing. Another session's change passed for that | A MODSEQ is a command's own only if the answer says that it made a change |
| News counted as known once it had been written, if no further command had been read by then | It counts once the client has acknowledged it. The kernel is asked only while there is such news |

A fourth of the same kind turned up in reading: a FETCH that sets `\Seen` took no notice of news that an earlier command of its pipeline had fetched.

The wrong guess behind the first was that only an unsafe call could read the acknowledgement. The links already read `TCP_INFO` through `nix`.
The older tests missed it because the vanished client's address always answered again, with a reset. `test_unheard_clients` keeps it silent.

POP3 and ManageSieve share none of this. A POP3 QUIT removes only the UIDs that its client has named. ManageSieve's probe is a TCP keepalive, which passes only once a packet has come.
Behind a proxy the acknowledgement is the proxy's, as it was before.
