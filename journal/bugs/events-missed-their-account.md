# Some events were in no account's history

**Found by** the testers of connectors and of access guards.

**What broke.** These were missing from `user history`:

| what | why | now |
|---|---|---|
| A suspended account's login by token | Only a password's check named the account | A token's does too |
| A change to a renamed account that its role forbade | It was filed under the new name, and only handlers look names up | The guard looks the name up after a refusal. The history also searches the admin events of the name that it is asked for |
| A change whose token could not be checked for want of etcd | The guard returned before it began the event | It is refused after that, under the token's last known name |
| A password that `PUT /v1/test-users` reset | The request names no one account | Each such account gets a copy of the event |

**Cause.** Each path had to name the account itself.

**Fix.** As in the table.

**Cost.** A refused change takes one more read, of at most 2 s. A renamed account's history takes one more search.

**Tests.** `test_a_suspended_accounts_token_is_in_its_history`, and three in `test_admin_events.py`.
