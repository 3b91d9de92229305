# Where a Sieve script runs

**Problem.** A script lies with its account, at the active copy. The message is in plain text only on the node that
has the LMTP connection: from there on it is packed. Filing must be one transaction, and accounts without a script must not pay.

| option | round trips | what it costs |
|---|---|---|
| In the active's job | none added | `mail` would have to unpack and parse messages. A job runs again after each page that it waits for, and the whole database waits for it: a costly script would stall thousands of accounts |
| On the LMTP node, asking for the script after the final dot | one more, for everybody | The node would not know, as the message streams in, whether to keep its body |
| **On the LMTP node, with the script in the answer to RCPT** | none added | The script is sent for each delivery, and may be a moment old |

Only the last was built; the others were ruled out by these arguments, not by measuring. RCPT already asked for the quota. A flag in
the account's listing says whether there is a script, so without one the same pages are read as before. The result is plain data
in one change, so the receipt that makes a delivery happen once covers filing too.

**Sending.** A relay can't join a transaction. A queue in the database would need an index of accounts with mail to send, and a
sender that follows the active; and it would still repeat a message if that died between the relay's 250 and its own commit.
The mail server in front is a durable queue already. So the node sends first and saves afterwards, and notes each sending in the account
before and after. The same notes keep vacation to one response a sender. The price: two more commits for a sending, and
mail that is redirected waits while the relay is down.

**Measured** with `tests/measure-sieve`: ten rules, 8 kB messages, the processor time of all three nodes. Other work kept the machine
at three to four times its cores, and the quartiles of every run are over 20 points apart, so the target of 10% is not yet shown.

| build | rounds | median cost of the script |
|---|---|---|
| no script on either side | 80 | +1.0% |
| compiled for each delivery | 80; 120 | +12.5%; +13.8% |
| with a cache of compiled scripts (4 MiB of source) | 150 | +11.8% |
| the same, the two sides in random order | 25 | -0.4% |

A profile put Sieve's own functions at under 4% of a delivery before the cache. I guessed that compiling and its allocations were the rest, and
the cache gained little. A second profile showed twice the page reads and checksums on the script's side. That may be read-back, which
comes by bytes of log, falling in step with the turns: hence the random order. Repeat this on a quiet machine, and drop the cache if it does not pay.
