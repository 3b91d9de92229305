# A refused search kept the old result

**What broke.** A client pipelined `SEARCH RETURN (SAVE)`, `STORE $` and `EXPUNGE`. The search was refused, `$` stayed
as the search before it, and the wrong mail was deleted. **Found** by a review.

**Cause.** Only the search itself emptied `$`. A crowded node refuses before that, and so does the parser, with `BAD`,
for a valid search that is over a limit.

**Fix.** The session empties `$` after any `NO` to a search with `SAVE`. Such a search gets `NO [LIMIT]` for its depth,
keys, keywords and literals. A real error of syntax still gets `BAD` and keeps `$`, as RFC 5182 demands. It cost nothing.

**Test.** `a_search_that_is_not_let_in_or_is_over_a_limit_empties_the_saved_result`.
