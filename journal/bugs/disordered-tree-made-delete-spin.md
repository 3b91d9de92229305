# A disordered tree made DELETE spin

**What broke.** On a page with a right checksum and keys out of order, deleting a folder never ended, and held
its database's lock.

**Found** by the `mail_pages` fuzzer.

**Cause.** The loop deleted the first key until there was none. The cursor found a key that the search did not.

**Fix.** That is now an error (`records::delete_listed`), and the call gets "try again".

**Test.** `keys_out_of_order_break_the_deletion_of_a_folder_rather_than_keep_it_going_for_ever`. The input is also
one of that fuzzer's seeds.
