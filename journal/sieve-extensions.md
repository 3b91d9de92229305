# The Sieve extensions that webmail writes

One `currentdate` or `:regex` had a whole script refused. Ten extensions were added. The interpreter stays a pure function with one bound on its work.

| problem | options | choice |
|---|---|---|
| A regex must be bounded | `regex::Regex` with a size limit is linear, but its worst case is pattern times text and it cannot be stopped. Charging that up front refuses 50 parts on a 1 MiB body | Drive `regex-automata`'s lazy DFA byte by byte, and charge for each transition that is not cached. `^(a*|b*)*c$` reads 1 MiB, and `a[ab]{30}d` on noise runs out |
| POSIX is not Rust's syntax: `[\]`, `\d`, `a{,1}` | Translate the text, or parse it | A parser that builds the tree. It counts the expanded size, so an upload is checked without building anything |
| Memory of compiled scripts | Keep automata, or only text | Text. Each delivery builds the patterns that it reaches. That time was not measured |
| `duplicate` needs the database in mid-run | An async interpreter, or run again | Run as if all ids were new, look them up, and run again if one was not |
| When to note an id | Before the save, a `451` makes the retry a duplicate, and the mail is lost. In the same transaction needs a second kind of `File` on the links, and `discard` has none | After the save. The worst case is a duplicate that passes |
| `include` | Fetch at the run, or at RCPT | At RCPT, since an included script may need the body kept |
| No agreed time | The node's own clock, or `451` | `451`. A rule with a date can discard mail |
| A node of 0.2 keeps every message of a script that it cannot compile | | Uploads wait for level 4 |

**Beside Pigeonhole 0.5.19**, six scripts on four messages give the same folders and flags. These cases were taken out of that comparison:

- Its `date` ignored `:index`, and always read the first field. Candor follows RFC 5260.
- It has no `:quoteregex`, and a script that asked for one `duplicate` id twice failed.
- `\d` did not match a `d` there. Here it did at first: bugs/rules-that-fired-for-other-mail.md. In neither is it a digit.

**Hostile patterns.** Five were tried on a 2 MB message, such as 30,000 keys and `(a|b)*a.{5000}d`. Each delivery took 0.03 to 0.17 s on a crowded machine.

**Left different.** Groups get the first alternative that matches, where POSIX wants the longest. Whether a pattern matches is the same.
