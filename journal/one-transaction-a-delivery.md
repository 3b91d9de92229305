# A delivery with scripts is one transaction

**Problem.** A delivery acted before it committed. The LMTP node sent redirects and vacation responses, and then saved the message for one address after another.
Four tests showed what came of that: mail bounced after it had been redirected, was doubled, or was saved for one address and bounced for the other.
Each earlier mend had added a guess about what a later step would do: a check for room, a trial run of the next script, and handing redirects to another address's filing.

**Rule.** The scripts only produce wishes. One `Change::Deliver` carries those of all the account's addresses. The active chooses, files and queues in one transaction, and the outbox is the only sender.

## Who chooses the fallback

| option | changes for a message that falls back | verdict |
|---|--:|---|
| The LMTP node tries one plan after another | 2 to 4 | Kept only for level 5, in `filter/level_5.rs`. Notes and responses cannot be in the same transaction |
| The active writes a plan, and undoes it if it fails | 1 | A transaction has no savepoints. Not built |
| **The active weighs each plan, and writes the first that fits** | 1 | Chosen. `check_folders` must foresee why creating a folder can fail. If it misses a reason, the whole change is refused and the mail waits |

Both use the same list of plans, `Delivery::plans`. When the copies exceed the quota, all addresses fall back together. Granting as many as fit would depend on the order of the RCPT commands, and cost a pass for each address.

## Who sends

| option | verdict |
|---|---|
| The LMTP node, after the commit, with the outbox as a backstop | No delay. But two senders race for each entry, and a slow relay holds back the `250` of mail that is already saved. Not built |
| **Only the active's node** | Chosen. It removed the late responses, the wait for another try to end, and the two kinds of time limit |

**Costs, counted from the code and not timed.** A redirect takes five commits, where it took three with a kept copy and two without: the delivery, then postponing, beginning, finishing and removing.
A plain forward now writes and frees its body. It leaves up to 1.5 s later, since tidying notices the entry within 0.5 s and the sender looks once a second. A node without a `relay` now holds up the redirects of its actives.

**One run of each build,** on a busy machine with the disks in memory, and the new build less optimised. So only the counts mean much. One client sent 1,500 messages to an account with `redirect :copy`.
Both builds answered all with `250`, so the outbox's limit of 256 was never reached. The relay had the last one 0.9 s after its `250`. A lone message reached it 20 to 60 ms after its `250`, in five tries.

## What differs from the first plan

- **A detail has its own transaction.** `user+a@` and `user+b@` get separate copies with their own `Delivered-To`, as they do without a script. A thousand of those, each with up to 1 MiB, fit in no transaction.
  Each reply is still true for its own address. The ids for `duplicate` go with the account's last change, and only if the others succeeded.
- **A redirect is not charged to the quota.** A message that returns to INBOX already ignores the quota, so its fallback always fits. Charging it would bounce mail that needs no room.
  A long message's pieces are therefore not weighed as they arrive, if a script may redirect it.
- **A response's period is a note of its own,** written by the delivery. Its entry in the outbox is then sent exactly like a redirect, and the calls between nodes needed no new field.

**Wrong guess.** I expected the old tests to need only waits. Two had relied on the LMTP node being the sender: one gave a relay to that node alone, and one bounded repeats by the tries of the delivery.

## Notifications

`enotify` uses the same path as a vacation response. RFC 5435 makes an unknown method an error of the whole script. Here only the notification is left out, since a user would rather keep the other filters.
For the same reason a script that requires it is taken on a server with no relay. The envelope's sender is never the script's `:from`, so no user can aim bounces at a stranger.

**Tests.** `deliveries` and the plain model among `mail`'s tests, the simulator's `growth`, `test_sending_near_the_quota`, `test_sieve_fallbacks`, `test_delivery_upgrade` and `test_notify`.
The plain model shares `Delivery::plans` with the product, so it checks the weighing and the writing, and not the order of the plans.
