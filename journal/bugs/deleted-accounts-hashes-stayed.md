# A deleted account's password hashes stayed for good

**Found by** the review of weakened promises.

**Cause.** They were kept so that `user restore` could bring the account back with its passwords. Nothing ever removed them.

**Fix.** From level 5 on, each database walks through its deleted accounts once in 30 days of service. One walk marks a record, and the next takes its hashes out.
Unlike a deadline in each record, that also reaches what earlier releases deleted, and what has moved in a growth.

**Cost.** One small commit an hour in a database that has deleted accounts. With `keep_days` above 30, a late restore may need `user passwd` and `user resume`.

**Test.** `a_deleted_accounts_passwords_are_kept_for_a_month_and_gone_after_two`.
