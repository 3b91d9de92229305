# Unfinished messages took memory that nothing counted

**Found by** the tester of access.

**How it showed.** 1,000 unfinished messages of 56 KB each, all small MIME parts, took 1.8 GB.

**Cause.** The scanner was bounded by the stored size of a structure, but holds it decoded.

**Fix.** Beyond 64 KiB it claims its memory, from a bound for sessions or one for deliveries, with a share for each account. Without room the message is told to try again, and its memory is freed at once. It is not the budget of pieces, since a slow client keeps a structure, and plain mail would then wait for it. Nor does it wait for room, since it would hold its memory meanwhile.

**Cost.** Of many such messages at once, some are put off.

**Test.** `test_unfinished_messages_of_many_parts_are_held_to_their_accounts_share`.
