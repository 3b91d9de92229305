# An empty copy vouched for the archive

An uploader marked the archive complete once it had the longest log of any two copies, since each saved change is on two. That fails when
one of the two has lost its disk. With the active dead, an empty copy and one that was behind kept moving the mark on, and `restore --at`
succeeded without a message that had been confirmed 19 s before the mark.

While a copy is silent, one of the others must now be serving. Otherwise it takes all three. Leaving out empty copies alone was rejected:
a disk that has gone back does the same, and nothing shows it.

The price: while a database has no active and a copy is down, its mark stands still, and a later `--at` is refused with the time to use instead.

Test: `test_an_empty_copy_does_not_vouch_that_nothing_more_was_saved`. It failed before. With the lagging copy restarted instead of paused it
passed by luck, since no copy then uploaded at all.
