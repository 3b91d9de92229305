# A lost page of the graveyard stopped all creating and deleting of accounts

**Found by** review.

**Cause.** It was never made anew, since it has the highest folder id of any deleted account, and what each address remembers of spent UIDVALIDITYs.

**Fix** (`model/graveyard.rs`). After five minutes the node is cut out. The highest id is also kept among the receipts, and comes back from there. If that is gone too, ids go on
from 2^28 above the highest that any clock or transfer can start them at. From then on every source's UIDVALIDITY is doubtful.

**Tests.** `accounts_are_created_and_deleted_though_the_graveyard_is_lost`, `no_uid_validity_comes_back_after_the_graveyard_is_lost`.

**Cost.** A new record, which older folders get when an account is next created or deleted. After a loss, every migration into that database gets new
UIDVALIDITYs, unless the operator vouches for the old. An account whose record was lost is restored without its password, and a tree that was still to be freed stays allocated.
If both pages are lost together twice, the second jump is above the first by only one id for each 8 s between them.

**Wrong guess.** That the clock would do for the highest id. A migration can lift it by decades.
