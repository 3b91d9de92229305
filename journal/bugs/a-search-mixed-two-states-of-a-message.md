# A search mixed two states of a message

Found by reading, before any release. In a folder of over 512 messages, a search asked the active about each flag in a call of its own, and combined the sets.

- A message that another session moved or expunged meanwhile was in no later set, so `NOT` made it a match. `UNFLAGGED` returned mail that had always been flagged.
- A message whose flags changed between two calls was judged by half of each state. `UNFLAGGED UNANSWERED` returned mail that always had one of the two. A client that deletes what it finds would lose it.

Now one more call asks which messages still exist unchanged since the search began. The others are judged by their rows, as in a small folder.
That costs a round trip and one more pass over the flags. A search that is one flag alone needs neither. Each answer could carry that set instead, and save the round trip. That was not built.

Both tests of `test_racing_searches` failed before the fix.
