# Hiding RCPT's round trip

**Problem.** Postfix pipelines MAIL, RCPT and DATA, and waits for `354`. The node first asked the active about the recipient, so that look-up and the message's own way to the node were in series.

**Choice.** If DATA waits behind a message's only RCPT, and the message has been admitted, the node answers `250` and `354` first, and then looks the recipient up. The message gathers in the socket meanwhile.
A refusal is given after the final dot, where LMTP has a reply for each recipient. A lone RCPT, such as an address probe, and a list of recipients are answered as before.

| waits in series, from the client's envelope to its `250` | before | now |
|---|--:|--:|
| Look-up at the active, with its proof | 1 | |
| `354` to the client, and the message back | 1 | |
| The longer of those two | | 1 |
| The change, with its commit | 1 | 1 |

**The gain was counted.** It is the shorter of the two waits. So it is a whole look-up if the mail server is as far away as the active, and little if it is on the node's own host.
`test_the_message_is_asked_for_before_the_active_has_answered` shows the overlap: the `354` comes while the active is paused. The number of calls is the same.

**Timed, it gained nothing.** In `candor-bench fleet` an idle save took [14.4 to 15.1 ms with it, and 14.2 to 14.3 without](a-node-on-many-cores.md), in different series.
That benchmark's clients are at no distance from their nodes, so the look-up has nothing to hide behind. A delivery there still takes three round trips between nodes, against an aim of two.

**Costs.** A message for an unknown or full recipient now crosses the network before it is refused. The recipient map avoids that.
A probe with `lmtp_address_verify_target = data` hangs up after `354`, and so would find every address.

**Not built at first.** Sending the change without any look-up would hide it wherever the client is. But the node needs the script, the alias and the trace fields first.

## Saving beside the look-up

For most recipients the node needs none of those. So if a message of up to 256 KiB is there before the look-up's answer, the node sends `Change::AppendIfPlain` at once (`lmtp::guessing`).
The active makes the look-up's own checks in that transaction, and refuses unless the account has no active script and no other name. The node then goes on as the look-up says.

| risk | what meets it |
|---|---|
| A wrong guess costs a round trip, and sends the message twice | A node guesses only while about six recent recipients in seven were plain, and not for its first 16 |
| The look-up also showed that the database works. Without it, an active that cannot commit would store the message at each try of its sender | The active does not begin a guess while it has no acker, or a commit has waited for 1 s. A message in the first second of such an outage can still be stored without a `250` |
| Only the sender's node knows whether a name is in dispute after a forcing | The active refuses guesses until the accounts are confirmed |

A cache of plain recipients was not built: with 30 million mailboxes and any node taking any mail, it would seldom hit. Leaving the look-up out would save a call, and cost a recipient with a script one more round trip.

**Timed** on a quiet machine, with `candor-bench fleet --nodes 8 --faults healthy --dir /dev/shm --rate 100 --users 400 --seconds 8`. Two or three such fleets ran side by side.

| median, in ms | to save | to open |
|---|--:|--:|
| fb407777 | 14.3, 14.7, 14.6 | 5.7, 5.7, 5.8 |
| The new build, without guessing | 15.0, 14.9, 15.2 | 6.0, 5.8, 6.0 |
| **The new build** | **11.1, 10.8, 11.2** | 6.0, 5.8, 6.0 |
| fb407777, with `--round-trip-us 0` | 5.1, 5.1, 5.1 | 2.5, 2.5, 2.5 |
| The new build, with that | 5.0, 4.6, 4.9 | 2.8, 2.7, 2.8 |

So a save takes two round trips, and misses its aim of 10 ms. The p99 stayed at 30 to 35 ms. The other 5 ms are there at no distance too, and an open has half of them.
About 1 ms is likely the driver's: it begins each operation on a timer of 1 ms, was 2 ms late at p99, and counts that as waiting. The rest was not split between packing, TLS, waking idle cores and the benchmark's own network.

## The memory of guesses

At first 32 guesses ran at once, and each gave up its place when the look-up ended, though what it had read ahead stayed in memory. Under 128 senders a node with one copy then peaked at 74 to 77 MiB,
against 61 before and a bound of 72. With 8 places, each kept until the message is taken, five rounds peaked at 60 to 61 in three runs. The waits were not timed again.
