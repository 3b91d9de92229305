# Stalled FETCHes kept decoded structures

**Found by** the tester of guards, as a lead. 300 clients that stopped reading parts of a message with 7,000 parts took a node to 403 MiB, where its limits add up to 328.

**Cause.** A session kept the decoded structure until the response had gone. It was counted as ten times its stored size, which is too little for small parts,
and not at all during a wait for the store.

**Fix.** `excerpt::Source` takes what each section needs, and the structure is dropped before any wait. The same clients now take the node to 197 MiB.

**Cost.** Each `BINARY` section decodes the structure once more.

**Test.** `test_stalled_readers_of_a_message_of_many_parts_stay_within_their_limit`, which failed before.
