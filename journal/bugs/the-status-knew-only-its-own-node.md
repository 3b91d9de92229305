# The status knew only its own node

**Fault.** The verdict was OK while another node was cut off from etcd, or a disk's retirement was stuck. Nothing showed how much older mail was left to pack.

| Option | Outcome |
|---|---|
| More fields in a node's report | That type goes over links, and 0.2.0 reads it |
| Raise the verdict whenever a retirement waits | It waits for each copy that it moves, and for each handover |
| **One more question to each node, beside the report** | Built. A retirement is stuck after 10 s with an obstacle and no copy on its way |

**Packing.** A stored count would be one more write with each listing of an account. The active counts the list instead, every 15 s while it works through it:
`candor_accounts_to_pack`.

**Test.** `test_status_troubles`.
