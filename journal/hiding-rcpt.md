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

**The gain was counted, and not timed.** It is the shorter of the two waits. So it is a whole look-up if the mail server is as far away as the active, and little if it is on the node's own host.
`test_the_message_is_asked_for_before_the_active_has_answered` shows the overlap: the `354` comes while the active is paused. The number of calls is the same.

**Costs.** A message for an unknown or full recipient now crosses the network before it is refused. The recipient map avoids that.
A probe with `lmtp_address_verify_target = data` hangs up after `354`, and so would find every address.

**Not built.** Sending the change without any look-up would hide it wherever the client is. But the node needs the script, the alias and the trace fields first.
