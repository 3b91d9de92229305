# Where the time goes

**The question that one machine leaves open.** Eight servers as processes on 32 cores share one disk and one scheduler. At 1.5 times their share
that disk had over 150 requests under way and saves took seconds, which says nothing about a server with a disk of its own. And no process is slower than
another, so there is no last machine to explain. With a kernel and a disk for each server: how much of a save is disk, wire and waiting for a core,
which servers finish last, and why? Ten servers are the fewest at which "90%" differs from "the last". An operation's cost was level from 6 servers to 150.
