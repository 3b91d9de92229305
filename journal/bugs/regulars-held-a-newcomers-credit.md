# Slow logins of an address's regulars held up its newcomers

**Seen** on six separate servers, with 620 logins a second from each of two addresses. While one server had a tenth of its processor, or 150 ms of delay,
about 150 operations a second at the *other* servers hung until it was well again: for up to 33 s. Saves did not hang, and of the opens only one.

**Cause,** from the code. A suspect's accounts get another keeper, to which their addresses are strangers. A stranger needs a part of its address's credit of 30.
Regulars need none, but held it all the same, and those at the slow server held it for long. A waiting login only polls, so it never got a turn.

**Fix.** Only attempts that can be refused make others wait. That wins no guess: the regulars could have come just after the strangers, and would have been let in.
In `slow_logins_of_regulars_*` the newcomer waited 12.7 s before, and now not at all.

**Wrong guess.** That the logins waited for the slow keeper itself. Suspects are passed over already.
