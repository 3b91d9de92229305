# Name servers and the log's reader may stall

**A dead name server.** With the first of two down, glibc answers after 5 s. A dial had 3 s and a call to etcd 1.5 s, and each began
a new look-up. So none ever finished, and the abandoned ones piled up in the pool of threads that also opens copies.

- *Longer timeouts* would add 5 s to every failover that needs a new connection.
- *An asynchronous resolver library* would ignore `nsswitch.conf`, and could still be slow.
- **Chosen:** `cluster::destination` remembers each name's addresses, and dials those at once while it looks up again. A look-up has its
  own thread, one for each name at most, and outlives the dial. Only a cold start waits, for one look-up. A failed look-up keeps the
  old addresses. A host that has moved costs one failed dial.

**A stalled reader.** A node logs under a copy's lock, so a full pipe stopped its databases while its links stayed up.

- *A non-blocking descriptor* would change the pipe for every process that shares it, and does nothing for a file on a hung disk.
- *`tracing-appender`* has the queue, but does not report gaps in the stream, and a panic's message would go around it.
- **Chosen:** a queue of 1 MiB and a thread for each stream (`node::output`), in `candor node` and `candor dev`. Dropped lines are counted in
  `candor_log_lines_dropped_total`, and reported in their place. A panic or a fatal error has room of its own, and waits 500 ms at most.

SIGKILL can now lose the last lines. The runtime's own last words, on a stack overflow or a failed allocation, still go straight to the pipe.
