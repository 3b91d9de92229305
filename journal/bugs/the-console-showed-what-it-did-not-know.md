# The console showed what it did not know, or what another token had asked for

**Found by** the tester of the console. After a revocation the next token saw the last account. A verdict stayed on show though nothing renewed it. Nodes with problems had green tiles, partial figures did not say so, and an account showed neither its quarantine nor its hold. A search depended on case, and a lying disk was forgotten once it was drained.

**Cause.** Each way of leaving a page cleared its own few parts. Lies were reported by copies, and so ended with them.

**Fix.** One function empties every part that holds an answer. A verdict goes with its page, and fades after 3 s without an answer. Tiles follow the list of problems, and figures name their scope. Searches ignore case. Each node tells of its disks' lies itself.

**Cost.** A look-up makes up to four more requests. An emptied liar is named for a day, which is as long as its node remembers lies.

**Test.** `test_console.Honesty` and `test_whole_answers.EmptiedLiar`.
