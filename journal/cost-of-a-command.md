# What a command costs

**Problem.** Counting showed one call for nearly every command, one write to the client, and one exception: news of
mail was followed by a change that claimed it as \Recent. By the mixes' shares that is up to three commits in ten.
In a profile of `provider`, the code of `protocol`, `mail`, `tree` and `mime` took 6%, the allocator 7% and the kernel 56%.

## \Recent

| option | outcome |
|---|---|
| a change of its own (until commit `f2e5568`) | exact, but a call, a receipt and a commit for each batch of mail |
| claim in the same call, and wait for the commit | not built: it saves the call and keeps the commit |
| decide in memory, and save with the folder's own next change | not built: after a restart, much old mail would be recent again |
| **decide in memory, and save with the database's next change or tick** | no call, and under load no write or message of its own |

**What failed.** The first version saved a claim at once. In imaptest's run across a failover a message was then
recent for nobody: its claim had been saved, and the reply that carried it died with the active. A claim is now saved
only after its reply has been given. The opposite case, a reply whose claim dies, gives the flag twice, which RFC 3501
asks of a server that cannot tell. Each node remembers its latest grants, so that takes sessions on two nodes.
Thirteen of thirteen runs across a failover then passed.

## The rest

- Pipelined RCPTs are looked up side by side, 64 at most. Deliveries already were.
- A listing looks for each row where the last one was (`tree::Finder`), and decodes an envelope without the parts.
- Keys and ranges of keys live on the stack. An account is looked up once for a call, not twice.
- A connection has one timer, which is only ever put off. A write starts one only if it has to wait.

**Measured**, all of the above together: operations per core-second in three alternating runs of 6 s, on a machine
and a disk that were busy with other work. The noise is about as large as the gain.

| mix | before | after | disk I/Os per operation |
|---|---|---|---|
| basic | 742, 693, 659 | 716, 738, 733 | 5.9, 6.0, 5.7 before; 4.7, 6.0, 5.1 after |
| provider, 5,000 users | 1,768, 1,921, 1,690 | 2,034, 1,940, 1,821 | 1.6, 2.5, 2.2 before; 1.3, 2.0, 2.1 after |

**Wrong guess.** That three commits in ten would be worth a fifth of the CPU. With a full disk queue, claims were
already sharing their syncs with other changes.

**Left alone.** RCPT still costs a call: remembering that an account exists would accept mail for a deleted one, and
could give `a+b` its mail after `a` should have it. A delivery writes the same pages as before.
