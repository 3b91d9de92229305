# Sites, checked

Someone who had not written [sites](sites.md) or [the file outside the copies](a-file-outside-the-copies.md) read the code behind their promises, and tried each doubt on the real programs.
No confirmed mail was lost. The status and the commands promised too much.

## Found and fixed

| what was done | what happened | now |
|---|---|---|
| One of etcd's three members was killed | `status --check` exited with 0, and said that each site could be lost. The loss of another site then stopped a database. The status had counted the config's members | It counts those that answer the search for stray servers, and names the others. Two misses make a member silent. A coordinator that takes no writes is a risk too |
| One of two sites was drained down to one node | The status said that the other could be lost. After that loss, `site gone` failed and both databases waited | A lone copy must have a node in another rack to fill |
| A site that was gone started again, and its copies caught up | `mail_is_kept` was true of the other, though commits went on without those copies | Copies in a site that is gone do not count |
| `site back`, of one of two sites that was still dead | It exited with 0, and all mail stopped | Refused |
| `site gone`, of a healthy one of three sites while another was dead | It was taken, and `--wait` had not ended after 60 s. The guard had counted the dead site as a second one | Refused. If both are dead, `--wait` says so and fails |
| The runbook's forcing | Logins got "try again" until `confirm-accounts`, which it did not mention. `test_two_sites.LastResort` failed for the same reason | Both have that step |

## Found and left

- **Deleted mail stays in the active's `stand-in/` for longer than two minutes** under a trickle of changes. With five flag changes a second it was still there after 150 s, and the file grew by 2 kB a second.
  A file is released only as a whole, and turns only at 1 MiB. Turning sooner would make a stand-in drop its first log at half its room in an outage, so that needs more thought. `log` has the same bytes for two hours. The manual now says what holds.
- A forcing's preview leaves the stand-ins out. It showed 38 MiB as lost, and the forcing then kept all of it.
- The status does not ask whether the other site has room for the second copies. That was read, and not tried.

## What held

- With two sites, the lone copy was down for 48 MB of mail, and its stand-in was replaced midway. Then the other site's disks were destroyed. A forcing with one spare host kept all 12 messages.
- With the link between two of three sites cut, the status promised the loss of no site, and `safe-to-stop` refused.
- Two sites of two nodes each went on in one site after `site gone`.
- The last node of one of two sites could not be drained.

A far site was only read, and not tried.
