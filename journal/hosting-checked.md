# Domains and incidents, checked

Someone who had not written them read the code behind tokens for one domain, withdrawals, suspensions and `cold usage`, and tried each suspicion on a running cluster.
Each row has a test in `test_hosting_meetings`, which failed before its fix.

## What was found

| kind | what happened | the fix |
|---|---|---|
| Loss | After a forcing had undone a suspension or `user script off`, an intruder's `discard` ran again, and the sender got 250 | A script and an outbox wait for as long as the account's logins do. `script off` is noted like any lockout |
| Loss | Three withdrawn copies came back as one with their deleted account | They are counted, and not compared as a set |
| Leak | A domain's admin could read withdrawn and held mail with an export's calls, such as another domain's misdirected payslip. `user export` and `user delete` named the hold | Its list of hidden mail has only what a migration hid. The refusal gives no reason |
| Leak | An account's sessions and history showed the master user's address to the customer | They are left out, as other tokens' events are |
| Leak | After a rename from another domain, the new domain could restore what the old one had deleted | The account must have been in the token's domain at that time |
| Rights | A domain's token lifted the operator's suspension. After a forcing it also cancelled the note of an undone one | The listing says whose suspension it is. While logins wait, such a token can neither suspend nor resume |
| Wrong answer | `message withdraw` exited with 0 while an outbox had the message, which could still be sent or land in INBOX | It exits with 1, and `is_complete` is false |

## Waiting, or skipping the script

Skipping the script would keep the mail flowing, as a suspension does. But among three nodes the list of undone orders is nearly always incomplete, and then every account's mail would go unsorted for good.
Nobody can log in to read that mail until the accounts are confirmed, so waiting costs little. It also needs no new rule: the one for logins decides.
The price is that such mail waits while etcd is away, as long as its database is in doubt. In a database that was ever forced, each recipient with a script costs one more call.

## Wrong guesses

These were read, and not run.

- A long list of recipients might push the Message-ID beyond the chunk that a search reads. An envelope has at most 80 KiB, and a chunk about 256.
- A long upload might get its id before its structure, and so be passed by the index. Both come in one transaction.
- A search might meet a folder without a name during a long deletion. It waits for long changes.
- The guard might read a body otherwise than its handler. Both use one parser.

## What held

- A message of 3 MB with 3,000 recipients that the real 0.4.0 had saved, and a migrated one, were found, withdrawn and reinstated after the upgrade. A pass with `--replace` brought the message back, as the manual says.
- `cold usage` counted withdrawn mail as referenced, and a deleted account's as unreferenced, also after a growth.

Withdrawals were not tried against a quarantine or a forcing, and limits were only read. What stays open is in [the known issues](../docs/known-issues.md).
