# The checker did not know a selected folder

**Found by** the simulator: `forced`, seed 28,107,376, said "impossible read". The product was right.

**Cause.** A client selected INBOX at the new active, and its EXPUNGE reached a deposed one, which logged it. Forcing kept that log, so the change, which was in doubt, took effect.
The checker leaves out the answers that forcing gave up. So it never learnt INBOX's id, and could not apply the EXPUNGE.

**Fix.** A change in doubt tells the id of a folder that has none yet.

**Test.** `a_change_in_doubt_can_take_effect_though_the_opening_of_its_folder_was_given_up`.
