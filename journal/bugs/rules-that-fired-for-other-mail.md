# Sieve rules that fired where Pigeonhole's do not

A rule that fires too often can discard mail. About 1,100 short scripts, most with a random pattern, were run beside `sieve-test` 0.5.19.

| input | was | now |
|---|---|---|
| `:regex "\\r\|\\t\|\\d"` | Matched the letters, so nearly every subject | Where case is ignored, matches nothing, as in glibc. To refuse it would keep such a script from being migrated, and Perl's meaning would wake a rule that has never fired |
| `score=x required=10`, as amavis marks mail that it did not score (found by reading) | The threshold was taken for the score: certain spam | Untested. No number after a second `=` counts |
| A score of 2.9 of 10 | 28 percent | 29 |

The differences in `string` and in odd dates stay, and are in the manual.
