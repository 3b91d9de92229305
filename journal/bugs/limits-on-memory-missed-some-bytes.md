# Three limits on memory missed some bytes

**What could break.** No mail, only a node's memory. None of it was seen in a run.

| limit | what it missed | at worst |
|---|---|---|
| 1,024 calls passed on for a node that can't reach the active | their bytes | 1 GiB of pieces |
| 256 MiB of changes at a database | the keywords of a batch | 50,000 short strings a call |
| 32 MiB of replies that await their proof | the folders of a LIST with STATUS | 256 KB a reply |

**Found** by reading, when batches and long listings were new.

**Fix.** Relayed calls have 64 MiB between them. Those of up to 4 KiB count only by number, so that uploads
can't crowd out reads. A call that finds no room is sent again by its node, as before. The other two are counted.

**Tests.** `large_calls_are_bounded_by_their_bytes_and_leave_room_for_small_ones` and
`the_keywords_of_a_batch_and_the_names_of_folders_count_against_memory`.
