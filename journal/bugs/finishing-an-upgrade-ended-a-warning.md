# Finishing an upgrade ended the warning that the list may lack orders

**Found by** the tester of the wait after a forcing, before it was released.

**What broke.** A forcing went back to before `upgrade finish`. The list lacked the aliases that had moved at level 6, and did not warn.

**Cause.** The warning went by the present level.

**Fix.** The finish marks each database's notes as incomplete up to its present commit. A database that does not answer within 5 s gets no mark.

**Cost.** One write to etcd for each database, once.

**Tests.** `test_the_list_warns_if_the_forcing_goes_back_before_the_finish`.
