# Tails share pages

## The problem

A body's last page was half empty on average, and a body of 3 kB had a page of 16 to itself. `mail`'s `tests/tails.rs` counts what the
file takes for each message beside its body, with 500 bytes of structure, in a mailbox of 2,000:

| bytes | level 3 | level 4 |
|---|--:|--:|
| Bodies of 2.1 to 4.8 kB | 13,659 | 847 |
| Bodies of 20 to 70 kB | 9,193 | 1,124 |

On real nodes, with 8,200 of the benchmark's letters in 30 mailboxes, a copy's page file fell from 0.718 of the mail's size to 0.634. The aim
was 0.63. For 1,131 of those letters of 4 to 8 KiB, in one mailbox, it fell from 2.36 to 0.58.

## Options

`tests/traffic.rs` counts the kB that a message of 75 kB moves over three disks, in a cold mailbox, with tails of all lengths. The aim for a delivery was 650.

| | in its delivery | later | pages that the delivery reads |
|---|--:|--:|--:|
| No packing | 640 | 0 | 1.2 |
| Each delivery appends its tail (the commit "Try packing each tail within its delivery") | 796 | 0 | 4.8 |
| After every 16th message | 654 | 126 | 1.3 |
| **And spilling the head in that step** | 637 | 154 | 1.2 |
| The same after every 32nd | 638 | 147 | 1.2 |
| The same after every 12th | 612 | 167 | 1.0 |

So packing costs a quarter more traffic for mail that stays, whenever it is done. The second row is an untuned build: with blind puts it would
read two pages, and by arithmetic move about 730. Twelve wins only because twelve of the test's records just fit in the head, so it was not taken.

At 100 deliveries a second for 15 s, on a busy machine, three nodes took 8.9 and 8.2 core-seconds before, and 9.2 and 10.1 after. The median
delivery took 11.2 and 8.0 ms before, and 8.8 and 8.6 after. The highest rate was not measured.

Not built:
- Tails as entries in leaves. Each delivery would spill the head and split a leaf: about 900 kB.
- Keeping the stream's unfinished page in the head. It would be the floor, 592 kB, but the head has room for half a page, so a fifth or more of the waste stays.

## Why a stream of values

A shared page is a large value under a number of the mailbox's own, and a tail is an offset. So each page still has one owner, and the mover,
the graveyard and the search for a lost page's owner needed almost nothing. That costs a cold read one more leaf.

A shared page is never edited. An expunge leaves a gap, and later the page's other tails move on. One mechanism then erases the
bytes and wins back their room, and an expunge waits for no body page, even a lost one. A page with one gap costs a page of log.

## Wrong guesses

- Freeing could all be left to the background. After a whole mailbox was expunged on a full disk, the room came a moment late, and
  `test_space` saw the bitmap change under it. An expunge of neighbours now frees their pages itself.
- The pages that tails leave lie singly, and a body wants a run. So a tail's page is allocated by itself.
- One lost page of the worklist would have kept expunged bytes for good. A conversion now begins again then, and lists every account that has gaps.
