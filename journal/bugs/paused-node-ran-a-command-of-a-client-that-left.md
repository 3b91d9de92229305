# A paused node ran the command of a client that had left

**What broke.** A DELETE reached a paused node. Its client left unseen, and saved mail into that folder by another node. The first node
woke, and deleted it.

**Found by** reading the fix for [pipelined commands](pipelined-command-outlived-its-client.md), and shown with real processes.

**Cause.** A command was dated from the read that had waited for it, and that read ended at the waking.

**Fix.** Before a destructive change, the IMAP session also asks the kernel when it last heard from the client, and probes if that was 2 s ago.

**Cost.** One system call for each such change. It needs Linux 4.19. Frozen machines and ManageSieve needed
[more](frozen-machine-ran-a-command-of-a-client-that-left.md).

**Test.** `test_late_changes.PausedNode`.
