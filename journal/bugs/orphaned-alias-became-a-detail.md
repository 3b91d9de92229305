# A deleted account's alias delivered to another person

**Found by** the tester of connectors.

**How it showed.** With `-` as a delimiter, mail for Bob's alias ann-marie@ went to ann@ once Bob was deleted.

**Cause.** An alias that led nowhere counted as no name, so the shorter name was tried.

**Fix.** It gets 550.

**Cost.** None.

**Test.** `test_a_deleted_accounts_alias_is_no_detail_of_a_shorter_name`.
