# A copy that was being taken off the record was shown as healthy

**What broke.** `test_a_node_is_safe_to_stop_only_while_the_others_could_go_on` failed once on a busy disk. `candor dev` had said `ready`, and a moment
later `safe-to-stop` called a copy not healthy, with no fault between. **Found by** the full suite.

**Cause,** from that run's logs. etcd took over a second to publish the first epoch, which used up the time that new ackers get to settle in. One passive was trusted 20 ms
after the other, so the active proposed to drop it. That swap took 0.6 s. Meanwhile the copy kept up and was still listed, so the status called it
healthy, though its acknowledgements no longer counted. Then it was dropped, and listed again.

**Fix** (`replica::active`). A passive is shown as an acker only if the swap in flight keeps it. And `candor dev` looks at the health once more after it has waited for level copies.
The test is unchanged.

**Wrong guess.** That the test lacked a `wait_healthy`. `ready` already waits for that, and a second look would have got the same wrong answer.

**Cost.** None. While etcd holds such a swap up, the copy shows as `catching_up`.

**Test.** `a_passive_that_is_being_taken_off_the_record_is_not_shown_as_an_acker`. The race was not seen again on real nodes, in 13 starts with a stuttering etcd.
