# Slow disks ended sessions

**What broke.** With all three disks at 100 I/Os a second and 600 clients that save 75 KB each, changes waited 9 s at the active, ran, and missed their 10 s for the commit. Their sessions ended with `BYE`.

**Causes.**
- A pass stopped taking room after 1 s, in case it waited for its client. So a window of 8 let in 8 more each second.
- Each slump raised the window's target to twice the delay, which was the window's own queue. In the model it reached 38 s.
- A change that ran in its ninth second had one second to commit.

**Fix.** The node times calls apart from operations. A call of over 1.5 s narrows its window whatever the target, and while there are such calls a pass lasts up to 10 s.
A change that ran after a wait of 2 s, and is uncommitted at 6 s, is answered `Advancing` once. That gives its sender new time.

| one run of 45 s each, on a busy machine | saved | ended sessions | "try again" from the active | from the client's node |
|---|---|---|---|---|
| ec6ae22c | 3,087 | 191 | 1,033 | 0 |
| after | 4,269 | 0 | 0 | 938 |

Most of the difference in saved mail is in the first seconds. Later both saved 40 to 50 a second. The two fixes were not measured apart.

**Wrong guess.** That a pass could last a multiple of the window's mean delay. The target still rose without end. And that delay includes slow clients, who would then have held the window.

**Left.** The first 128 operations need no pass, and a commit that takes 10 s by itself still leaves its change in doubt.

**Tests.** `a_crowd_on_very_slow_disks_waits_where_it_can_be_refused`, `a_change_that_ran_late_gets_its_sender_new_time_for_the_commit_and_is_made_once`.
