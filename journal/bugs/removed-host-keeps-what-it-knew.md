# A removed host keeps `storage_secret` and its key for etcd

**Found by** the review of known bugs. It is not fixed: no design can make a host forget, so the only cure is to stop relying on what it knows.

| secret | what its holder can do | options |
|---|---|---|
| The key for etcd | Stop the mail, and register a node or a token | Candor neither issues that key nor has the right to revoke it. Signing the membership would stop new tokens, but needs a new key in every config, and the holder could still rewrite every failover's record. `node remove` now says to revoke the key |
| `storage_secret` | Send a message that passes for a page or a log record, if a disk then misdirects that very write. It opens no link and no account | Every block of every copy, set-aside folder and archive has a tag under it. While any of those is read, the old secret must count, so changing it means copying all mail. `candor migrate` into a new cluster does that |

None of the options was built.
