# A flood for one account got its neighbours refused

**What broke.** Deliveries to many details of one address got every other user of the database "try again", even for STATUS.
**Found** by a review.

**Cause.** Calls that wait for their account's share stay at the active. Its limits on calls and bytes were for all accounts together.

**Fix.** An account may hold only as much as is still free (`database/load.rs`).

**Cost.** One account alone is refused beyond 4,096 waiting calls or 128 MiB, half of what it could have before.

**Test.** `a_flood_for_one_account_leaves_room_for_its_neighbour_and_its_operator`.
