# A delivery's event listed a redirect that the relay refused

**Found by** the tester of clients and connectors.

**How it showed.** After a 550 from the relay, the event had that address under `redirects`.

**Cause.** It listed what the script had asked for.

**Fix.** It leaves out those that were refused.

**Test.** `test_a_delivery_names_no_redirect_that_the_relay_refused`.
