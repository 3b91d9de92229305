# Vacation answered its own addresses

**Found by** the tester of deliveries.

**How it showed.** It answered the account or its alias if that had a detail. Mail to a Punycode domain was answered with UTF-8 in From.

**Cause.** Whole addresses were compared as text.

**Fix.** The sender is looked up as LMTP would, so a longer name that is another's still gets its response. From is the recipient's spelling if only that is ASCII.

**Cost.** More look-ups for addresses with a detail.

**Test.** `test_vacation_knows_its_own_details_and_spelling`.
