# Tokens for one domain

A customer's helpdesk token could set any other domain's password, and could not add its own users.

## Where the check lives

| option | why not |
|---|---|
| Each handler checks | There are about a hundred routes, and the next one forgets |
| The mail service checks each call | A cursor, a history or a session is no call. The refusal would also come after the look-up, and so could differ for an account that exists |

Instead each row of the route table declares a scope, or does not compile. The guard finds the addresses in the path, the query and the body, and checks their spelling before it asks any database.
A listing gets the token's domain as its `domain` parameter, so its handler knows nothing of tokens. `test_domain_tokens` takes the routes from the OpenAPI file, and fails for a body field that it has not been told about.

## What the spelling of an address does not tell

- An unlimited token can rename an account into another domain, or point an alias across. So the guard also looks up where each address leads, which costs one more call, or two for an alias.
- A listing's cursor was the last address that the scan had read, of any domain.
- An account's history had the operator's events, such as a legal hold. Dropping them from the page would not do, since `more` still tells whether a search has matched. So each node leaves them out as it searches.
- A refused restore named the account that had had the name before.
- A refused request was recorded in the named account's history, after a look-up whose time could tell whether it exists. It now goes into the cluster's history.

## What the look-ups cost

Three nodes on one busy machine, with a build at `opt-level = 1`, in three runs.

| | unlimited token | a domain's token |
|---|--:|--:|
| `GET /v1/users/ADDRESS` | 3.0 to 3.5 ms | 2.6 to 4.4 ms |
| Importing 20,000 accounts | 0.7 to 1.7 s | 4.0 to 4.4 s |

An import creates a hundred accounts in a call, and the guard looks each up alone. 5,000 a second is enough for one customer.

## Guessing at a legal hold

A held account cannot be deleted, and a domain's token sees that. It stays a known issue. These were only reasoned about:

| option | why not |
|---|---|
| Refuse every deletion by such a token | It takes away what the token is for |
| Answer "deleted", and suspend and hide the account | Its mail is stored under its address. Adding that address again would fail, and tell the same |
| Move a deleted account that is held to another key | It would work. But aliases, restores, growth and erasing all go by the first address, so it is a redesign |

## Older releases

Nodes pass tokens on as JSON, and 0.4.0 drops a field that it does not know. A `domain` field would have made the token unlimited there, and on every node that learned it from there.
So the stored role is `admin@example.org`, which 0.4.0 refuses as no role. Such a token is also made only at level 6, at which no node of 0.4.0 runs.
