# Splitting the host

**Problem.** `Host` was one type with one shared state, and every task held all of it. Nothing showed what a piece of code could touch, so no piece could be given a thread of its own.
It also decided about data: it deleted copies and gave votes. The simulator had a second, shorter text of those rules, and checked that.
Forcing, restores and growth could be reached only through an HTTP handler.

| | before | after the split |
|---|--:|--:|
| Methods of `Host`, and files with them | 344 in 61 | 15 in 1: it starts, and hands out |
| Fields that any of them could reach | 42 | those of its part, and of the parts that this holds |
| Parts | 1 | 21 |
| Methods of the largest | 344 | `Disks` 56, `NodeState` 46, `OrderNotes` 46, `Peers` 37, `Copies` 37 |
| Background tasks that hold the whole | all | none |
| Lines in `host` | 16,509 | 17,868 |
| Lines in `admin-api`, and in the new `operations` | 19,290 | 13,114 and 6,720 |

No behaviour changed, and nothing was timed. The lines grew because each call now names its part.

## The parts

Each method was given a part by its job, and a script worked out what each part then uses. [ARCHITECTURE.md](../ARCHITECTURE.md#the-parts-of-host) has the list.
Two kinds of call lead upwards, and each became a trait: `Dispatch` and `CopyServices`.

| option | outcome |
|---|---|
| Four parts: copies, calls, the node's state and orders | Not built. The archive, the disks, the votes and the stand-ins would all have been "copies", with half of the methods |
| A trait object for the whole, handed to each part | Not built. It hides the same reach |
| Leak each part, and pass `&'static` | Not built. It saves a count at each clone, but no test could drop a part |
| Move each part's methods into a folder of its own | Not done. Files go by subject, so `moving.rs` has methods of five parts, and modules still import each other in circles |
| **An `Arc` for each part, with the parts that it uses as fields** | Built |

A part's fields are visible in the whole crate, so only the direction is enforced, and not privacy. `Lifecycle` holds eleven parts, and the dispatcher sixteen.

## What the simulator now runs

The parts got no traits for their clock, files and links. That would need an executor in virtual time, for code that mostly waits. The decisions went to `replica` instead.

| was in `host`, and again in the simulator | is now | what the simulator had left out |
|---|---|---|
| When a node votes, and what it saves | `vouch::Voter` | Its saves took no time, and never hung. The archive answered at once |
| Whether a node runs a copy | `OpeningPlan` | A first node with a new disk never saved that its copy had moved |
| Deleting a copy that has moved | `Clearance`, `Verdict`, `SpareProof` | Three of the four conditions on the active. All steps were one event |
| Deleting the files that a copy leaves on another disk | the same | All of it. It now has scenarios, but no drawn faults |

Putting the two texts side by side showed [a vote that hid the archive's word](bugs/a-vote-hid-the-archives-word.md) and [a deletion in another folder](bugs/a-copy-was-deleted-in-another-folder.md).
Both were found by reading, and then shown in the simulator. A new scenario then showed that [records beyond a hole were deleted](bugs/records-beyond-a-hole-were-deleted.md). No drawn seed found any of them.

**Still outside the simulator:** when a broken copy may start empty on another disk (`volume::departure`), the choice between rival logs, the files of `set-aside`, and all of `operations`.
