# A removed host keeps `storage_secret` and its key for etcd

**Found by** the review of known bugs. It is fixed only in part: no design can make a host forget, so the only cure is to stop relying on what it knows.

| secret | what its holder can do | options |
|---|---|---|
| The key for etcd | Stop the mail, and register a node or a token | Candor neither issues that key nor has the right to revoke it. Signing the membership would stop new tokens, but needs a new key in every config, and the holder could still rewrite every failover's record. `node remove` now says to revoke the key |
| `storage_secret` | Send a message that passes for a page or a log record, if a disk then misdirects that very write. It opens no link and no account | Every block of every copy, set-aside folder and archive has a tag under it. While any of those is read, the old secret must count, so changing it means copying all mail. `candor migrate` into a new cluster does that |

## What was built

The worst of it is closed: whoever could write to etcd could list a token there, and so open every account. Nodes now take only revocations from etcd.
A token counts if a node has it in its data folder, or hears it from a peer over their link. That needs no new key. A node that is listed in etcd still needs a certificate.

**Cost.** If every data folder loses `members` and its twin, the named tokens must be made anew. A node that lacks a listed token asks all peers.

**Test.** `test_a_token_that_only_etcd_lists_opens_nothing`.

## What an operator can change

| attempt | outcome |
|---|---|
| A new authority for etcd's clients | It works with no restart of a node, and etcd then refuses the old key: `test_a_new_authority_for_etcds_clients_ends_an_old_key_while_mail_flows` |
| A migration into a new cluster | It works, and keeps UIDs: `test_a_migration_puts_the_mail_under_a_storage_secret_that_it_never_knew` |

[tls.md](../../docs/operating/tls.md#if-a-removed-host-cannot-be-wiped) has the steps.

## What is left

The key for etcd can stop the mail, and no check of ours can prevent that: etcd lets its holder delete every record. Only etcd's operator can revoke it.
Changing `storage_secret` was not built. `test_what_it_writes_to_etcd_stops_no_node` and `test_its_storage_secret_is_no_longer_in_use` are expected to fail.
