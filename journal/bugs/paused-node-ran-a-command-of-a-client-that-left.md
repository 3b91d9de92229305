# A paused node ran the command of a client that had left

**What broke.** A DELETE reached a paused node. Its client left unseen, and saved mail into that folder by another node. The first node
woke, and deleted it.

**Found by** reading the fix for [pipelined commands](pipelined-command-outlived-its-client.md), and shown with real processes.

**Cause.** A command was dated from the read that had waited for it, and that read ended at the waking.

**Fix.** Before a destructive change, the IMAP session also asks the kernel when it last heard from the client, and probes if that was 2 s ago.

**Cost.** One system call for each such change. It needs Linux 4.19. It does not help if the kernel was frozen too, as in a paused virtual machine
whose clock stood still, nor in ManageSieve, which has no probe.

**Test.** `test_late_changes.PausedNode`.
