# Changes to fault tests

A fault test that fails is answered by fixing the system. When the test itself is wrong, or the product's
promise has changed, its replacement must be as strict, and someone who did not make the change checks it.
Each such change has a commit of its own, and a section here.
