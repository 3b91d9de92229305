# A small MULTIAPPEND waited for another folder's long COPY

**Found by** the tester of storage.

**How it showed.** Two short messages waited for the whole COPY, where one did not.

**Cause.** Every batch was a long change, and a mailbox has one at a time.

**Fix.** Beside another, a batch of up to 256 KiB is made in one transaction if that is enough. A larger one still waits.

**Cost.** None.

**Test.** `a_small_batch_goes_on_beside_a_copy_unless_its_folder_is_held`.
