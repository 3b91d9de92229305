# Pipelined scrapes stalled a node's mail

**Found by** the tester of access. Beside 100 connections that pipelined `GET /metrics`, a delivery was not done after 30 s.

**Cause.** Each scrape built all metrics on the threads that serve mail, and a connection did not yield between its requests.

**Fix.** Scrapes that wait together share one text, and the next text waits nine times as long as the last one took. A connection yields after each request. A text that lasts for a second was not chosen, since a scrape could then miss what came before it.

**Cost.** A scrape that follows another at once waits for that rest, 1 s at most.

**Test.** `test_late_requests.Scrapes`, which fails on 658b3b48.
