# One table of routes

## The problem

One token opened everything, unknown parameters were ignored, and the routes were registered in four files. A list of roles or an OpenAPI file
beside them would be wrong within a day.

## Options

| option | outcome |
|---|---|
| A second table, looked up by path, with a test that compares | Not built. axum does not list its routes, so the test could not find a forgotten one |
| `utoipa` or `schemars` | Not built. It needs a derive on each type that an answer has, down to `replica` and `store`. It would give each field's description |
| One entry that serves, guards and describes a route | Built. A route without a role does not compile |

Parameters and answers are read off the handler's type, and their schemas by watching what `Deserialize` asks for. So the schemas have no descriptions and do not say
which fields are required. Flattened structs, internally tagged enums and the values of maps with numeric keys come out as "anything". Only a body's type is named by hand.
`test_roles.Routes` calls every route with every lower role, sends each named field, and holds each GET's answer to its schema.

## Tokens

Signed tokens would need no store, but could not be revoked. Tokens in the config would need a restart of 150 nodes for each leaver. So their hashes are in the
`Membership`, which nodes already save, merge, and put back into a restored etcd. A node that is cut off would not hear of a revocation, so each request reads etcd,
and requests that wait together share a read. Read-only routes go on without it, since an outage of etcd is when the status is wanted.

Helpdesk may not add accounts or change a master user: either could give it a password that opens every mailbox.
