# Copies claimed in vain beside a closing move

**Found by** the tester of the core. Two disks forgot more than the stand-in kept, while a move was closing. Only the new copy had the mail. The others claimed 90 epochs a minute, and the status gave no reason.

**Cause.** A candidate gave up in favour of the copy with the longer log, which may not claim.

**Fix.** A stand-in now keeps all its log, so the tester's case needs no operator. If that log is gone too, the candidate keeps its claim, asks every node, and says what it waits for. A forcing brings the new copy in, and keeps all its mail.

**Cost.** None.

**What is left.** That case still takes an operator, and the forcing raises the UIDVALIDITYs. Letting the new copy finish the move by itself was not tried.

**Tests.** `if_only_a_closing_moves_new_copy_has_the_mail_the_wait_says_so_and_a_forcing_keeps_it`, in the simulator.
