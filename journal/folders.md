# The folders

**The problem.** 23 crates stood in one list, the checks among the product. `node` was 20,000 lines of server, logins, admin API and command line, which imported each other in circles.
Mail's `model` was 50 flat files.

| option for `node` | outcome |
|---|---|
| Folders within one crate | It had those. Nothing kept the admin API from importing the command line |
| The logins inside `auth` | They need the config, the host and mail's types, and the config needs `auth`. So `auth` would know all that it is meant not to |
| **Six crates: `process`, `config`, `login`, `service`, `admin-api` and `server`** | Chosen. The circles were four small things in the wrong place: a parser of times, a key of an inode, the connection counters, and a call from the runtime to the allocator |

Mail's files went into a folder for each concern, unchanged but for their imports. Those folders still import each other: `Mailbox` has methods in most of them.

`DataFolderId` and `EpochHistory` were a second `FolderId` and `History`. `Pass` still names one thing in three layers, the leave to begin an operation.
