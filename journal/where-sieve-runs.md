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
mail for such accounts waits while the relay is down.

