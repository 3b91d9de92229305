# An account keeps its prefix and separator

**Problem.** Courier, Cyrus and many Dovecot sites call a folder `INBOX.Sent`. 633bdd2 stored that as `INBOX/Sent`, announced no prefix, and said `identical`.
mbsync, which heeds NAMESPACE, downloaded every folder again. The same folder was `Sent` when read from its Maildir, so a pass of the other kind deleted and recopied it.

| Option | Outcome |
|---|---|
| Cut the prefix off | offlineimap3 ignores NAMESPACE, and would download everything |
| A setting of the cluster | A site that merges two servers has two prefixes |
| Store names as they are shown | A Maildir, an export, the site's script and the English special uses would each need the prefix |
| **Store plain names, and translate at the edge** | Chosen. Neither app downloads anything, after a pass of either kind or after an export |

Only the last was built. The tests send the same commands to Dovecot 2.3.19 and to Candor, for three namespaces, and compare the answers.

- With a dot between levels, `/` is an ordinary character. The two are swapped, so every name has one stored form.
- A login's reply says whether the account has a namespace of its own. Only then does the session ask for it, so other accounts pay no round trip.
- The account's own Sieve scripts came from the same server, and use its names. The site's script is one for all accounts, and uses the stored ones.

**Wrong guess.** That a prefix is never a folder. With `Mail/` over a Maildir, Dovecot lists `Mail` as one, with as many messages as INBOX. It is copied as `Mail/Mail`,
and the report says `renumbered`. The check for that is general: each name is spelled again as Candor would show it, and compared with what the source sent.
