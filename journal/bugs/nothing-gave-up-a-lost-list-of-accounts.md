# Nothing gave up a lost page of the directory

**Found by** looking for siblings of [the lost message](nothing-gave-up-a-lost-message.md). Its range of addresses could never take mail again, and its accounts could not even be deleted.

**Fix** (`model/giving_up.rs`). `database give-up-accounts` shows the range, and with `--accept-data-loss` cuts the page out. Nobody knows the addresses or their UIDVALIDITYs. So unknown
recipients get "try again" until `confirm-accounts`, and new accounts start above any id, as after [a lost graveyard](lost-graveyard-stopped-accounts.md).

**Tests.** `the_accounts_of_a_lost_directory_page_can_be_given_up_and_made_again`, `test_a_lost_list_of_accounts_is_given_up_only_with_consent`.

**Cost.** A new command and change. Those accounts' sound pages stay allocated, and nothing reads them. An unknown recipient now reads the receipts. The status does not
repeat the command's advice to confirm, and if the receipts are lost before that, unknown addresses bounce again.
