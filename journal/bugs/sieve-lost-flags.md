# Sieve lost flags, and missed two tests

**Found by** the tester of deliveries.

**How it showed.** The site's flag was missing from what the account filed. A `keep` wiped the flags of a later `fileinto "INBOX"`. A rule for `undisclosed` never fired, and a quoted sender kept its quotes.

**Cause.** The site's flags went only to the final keep, which was always added last.

**Fix.** The account's script begins with the site's flags. The last action for a folder decides, and an implicit keep replaces nothing. A field without an address is compared whole, also if it is an empty group. The sender is unquoted.

**Cost.** None.

**Test.** `test_flags_and_odd_addresses_are_heeded`.
