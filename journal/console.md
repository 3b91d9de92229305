# The console is a static page over the API

## The problem

An operator had `candor status` and raw metrics, and nothing that shows a storm while it happens. The page shows folder names, Message-IDs and
app names, which strangers choose, to someone who holds an admin token.

## Options

| Option | Verdict |
|---|---|
| HTML made on the node, with a cookie | Not built. A cookie needs sessions that all nodes know, and a guard against forged requests on every route |
| A framework and a bundler | Not built. `cargo install` would need Node.js, or the repository a built bundle |
| Five plain modules, with the token in a header | Chosen. The files hold no data, so they need no token, and the API's roles apply unchanged |

Text stays text twice over: one function makes all elements, and only appends strings; and the policy `require-trusted-types-for 'script'` makes
Chromium refuse `innerHTML` if someone adds it later.

The types are in JSDoc comments, so that `tsc` can check them and nothing is compiled.

## At 150 nodes

With a made-up overview of 150 nodes and 480 moves, one refresh took 16 ms in headless Chromium, layout included (the mean of 20, on a loaded machine).
The first screenshots showed two faults: a long list of problems pushed the lying disk's name down, and a cluster without racks took a row for each node.
