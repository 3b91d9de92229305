# Any frame may be lost

**Problem.** A link drops a frame when its queue is full, and stays up. A copy whose disk failed said `Closed`
once. A passive that missed it waited for that leader for good, and the third copy could not activate alone.
The simulator lost up to 5% of its messages and never saw this, for two reasons: nearly all messages are appends and
acknowledgements, and it ended every fault before its verdict, so the closed copy came back and spoke.

**Options.**

- *Heartbeats for each database.* One rule for everything, but 2,400 idle databases would each cost 10 frames a second.
- *End the link when a frame does not fit.* Then nothing is lost unnoticed. But a burst of large replies would cause failovers.
- *Repeat while the reason lasts.* A healthy idle database has no reason, so it sends nothing. **Chosen.**

| frame | what makes up for its loss |
|---|---|
| `Closed` | **New:** the node repeats it every 250 ms while the copy is closed, failed, or has not heard from the coordinator |
| `Leaderless`, `Fence`, `Lead`, `Follow` | Repeated while the sender is in that state |
| `Fenced`, `Superseded`, `Resume`, `Diverged` | The request is repeated |
| `Lost`, or the `Leaderless` of a passive that is fenced again | **New:** a copy that is fenced and not greeted for 1 s offers to follow |
| `Append`, `Ack` | The active probes a passive that owes an answer for 250 ms |
| An `Ack` that only says that the disk works, or has room, again | **New:** an active that cannot take mail probes every 2 s |
| `CoordinatorBehind` | **New:** repeated until `WillCheckCoordinator` |
| `TakeOver`, `Switchover` | Asked again every 2 s |
| `Seed`, `SeedTaken` | The seed starts again after 5 s |
| `FetchLog`, `FetchPages`, `FetchOldLog`, and their answers | Asked again after a timeout |
| A call | The sender sees that it was not queued, and tries again |
| A response | A short "nothing" is sent instead. **New:** if that does not fit either, `ResponsesLost` follows once there is room. A `verify` used to wait for a day |
| Hints and epoch announcements | `Word::Missed` and the epochs follow once there is room |

The last three rely on the sender knowing what its queue refused. TCP delivers the rest, or the link goes down.

**How it is checked.** In the simulator each kind of replica message on each link has the same chance of losing one of
its next frames (`lost_frames.rs`). After the storm, two single faults come and *last*, mostly on an idle database, and mail
must flow meanwhile (`single_faults.rs`). With `Closed` sent once, one of the first few seeds fails. The model loses the
first frame of each kind while service resumes. The simulator does not run the host's own frames: `host`'s tests fill a real queue.

**Wrong guesses.**

- That a closed copy could simply answer whatever it is sent. If both passives miss `Closed`, nobody sends it anything.
- That only a closed copy is mute. One that has reopened and cannot reach the coordinator does not know its peers.
- That an active may probe whenever it would like a successor. With three lying disks it then never went quiet. Now only one that cannot serve does.
