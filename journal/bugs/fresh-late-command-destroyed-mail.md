# A command that was less than 0.1 s late destroyed later mail

**Found by** the tester of the known bugs.

**How it showed.** A client sent DELETE to a paused node, and left unseen. Another saved a message in that folder. The node woke within 0.1 s, and deleted it.

**Cause.** A command whose last packet was that recent counted as proof that its client still waited.

**Fix.** Each command that destroys mail is bound to what its client knew. EXPUNGE and CLOSE first go as `ExpungeKnown`, with the session's MODSEQ.
If more would go, nothing does. The plain change follows, and the client must acknowledge a line before each sending. So must one that deletes a folder, or sets `\Deleted` on UIDs that it was not told of. That also stops a command that the network held back.

A first try sent DELETE as a change for empty folders alone, to spare those the line. That made two changes of the usual DELETE, for little gain.

A proxy that keeps its own connection open acknowledges the line. The node then sees the very bytes of a live client, so it could stop that DELETE only by refusing the live one too.
[Other STOREs](late-store-overwrote-a-later-flag.md) got the same check later.

The first fix took the session's MODSEQ after `UID EXPUNGE 1:*` had read the news, as its tester found. It also counted the news of an earlier pipelined command as known. Neither counts now. A MOVE of untold mail is asked for too.
A client that takes over 0.7 s to acknowledge is asked only once, and then by the rule of 0.1 s. Otherwise it would outlast each hold of a busy mailbox.

**Cost.** A round trip to the client with its delayed acknowledgement, and for such an EXPUNGE a second commit. Until `upgrade finish`, every EXPUNGE and CLOSE pays the round trip.

**Test.** `test_late_commands`.
