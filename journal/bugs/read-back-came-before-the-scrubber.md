# The read-back came before the scrubber

`test_scrubber_alone_finds_cold_damage_on_each_copy` failed once: its pages were repaired before it turned the scrubber on.
The product was right. The test took "the scrubber is off and no client asks" for "nothing reads these pages".

## The cause

Each copy reads a batch of new pages back once the log is 24 MiB past the batch's start, in a ring of 64 MiB. One find starts a sweep, which finds the rest.
The test put its damage in at 21 to 24 MiB of log, and looked three seconds later. A probe that looked each second showed two ways to lose that race:

| way | repaired at | after |
|---|--:|--:|
| The pages' own batch, which begins at 17 MiB, is read back. It takes only a quick machine | 40 to 45 MiB | 5 to 6 s, in every run |
| The mail took a page that packing had freed, so that page is also in the first batch | 26 MiB | under 1 s |

The second was forced by filling each cool mailbox to 16 messages. The logs of the failed run are lost, so it is not known which way that went.
The first guess, that packing read the pages, was wrong: their mailbox has 7 messages, and packing begins at 16.

## The change

- `write_cold_mail` wraps the log, so the read-back is over before the damage is done. That is stricter: before, the read-back would have repaired the pages for a scrubber that did nothing.
- Tests that rebuild from the log cannot wrap it. `lose_on` now empties the caches first, and spoils all copies at once, so that a read-back finds no source that the test meant to take away.
- The runner's last lines have the assertion of each failed job. It used to print the last 40 lines, which here were a piece of a diff.

## Looking for more of the kind

A throwaway build made the background work come at other moments.

| forced | test runs | found |
|---|--:|---|
| Packing only in bursts, seconds apart; also just before or after a test's checkpoint | 107 | Nothing |
| Every 11 s the nodes suspect one of them, in turn | 116 | One test read from a copy that was no longer the damaged one. Two waited for an erasure that a new active had put off |

The first now reads through `read_copy`. The others pause the coordinator while they wait, so that no active can move. A new active still puts an erasure off.
A first try with a suspicion every 6 s showed little: a vote lasts 10 s, so the voters agreed only once.
