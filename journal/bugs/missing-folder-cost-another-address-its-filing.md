# A missing folder cost another address its filing

**Found by** the tester of mail apps, and after a first fix by the tester of the log and of memory.

**What broke.** Two addresses of an account filed into Work, and the first also into a missing folder. Only INBOX got the message.

**Cause.** The copies were shared out before anyone knew whose filing would fail. The first fix tried the shared ones again. That failed if a third address shared the missing folder, and it dropped flags.

**Fix.** The addresses of one account take turns. Each leaves out only the copies that an earlier one has really made.

**Cost.** Those of an account's addresses that need copies of their own are saved one after another.

**Tests.** `test_a_folder_that_one_address_lacks_costs_the_other_none`, `test_one_address_gets_its_folder_and_flags_whatever_the_others_lack`.
