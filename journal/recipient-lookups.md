# Letting Postfix ask about recipients

Postfix took mail for any address in its domains, and bounced it when LMTP refused. With a forged sender, that is backscatter.

| Option | Why, or why not |
|---|---|
| `reject_unverified_recipient`, which probes over LMTP | It needs no code, but Postfix caches the answers, so a new account is refused for hours. It knows no size |
| An exported list of accounts | Stale, and an export during an outage would turn "try again" into "no such user" |
| Socketmap and policy, through RCPT's own functions | Chosen. Only RCPT's `550` becomes `NOTFOUND`, so a refusal that is added later is `TEMP` without further work |

Only the last was built, and nothing was timed. The protocols share one port, since a request's first byte tells them apart. That saves a
listener in the balancer and a rule in the firewall. The port has no list of networks of its own: whoever may deliver learns the same from RCPT.

The policy passes on LMTP's `4xx`. `DUNNO` would keep such mail in the site's own queue, but might bounce it later.
