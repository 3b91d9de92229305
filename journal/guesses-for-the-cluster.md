# Counting guesses for the cluster

**Problem.** Each node counted wrong passwords for itself. Behind a balancer, 150 nodes gave a guesser 150 times the allowance.

| option | why not, or why |
|---|---|
| Tell every node of each failure | All-to-all, at a rate that the guesser sets. |
| Count in the account's database | A write for each wrong password, and nothing for names without an account, or for an address. |
| Report failures to a keeper afterwards | A burst over all nodes is still let through in full. |
| **Hold credit at a keeper before the password is looked at** | Chosen. |

The account's keeper also has its pairs, and the address has another keeper. They are found by rendezvous hashing, and the messages use the seals of
the password keepers. A login takes at most four exchanges, two of which it waits for. Their time was not measured. With 20 nodes in memory, 100 parallel guesses
get 10 through at one account, and 30 at many.

A keeper that is silent for 2 s is replaced by the asking node's own count, so no login depends on one. Holds end after 15 s, in case
the asker has died. Counts are in memory, and begin anew when their keeper goes.

## App passwords while LDAP is down

They were let in, unless that node had seen the entry gone. Three bugs came from telling an outage from other failures, and a removed
user still got in on any other node. They now get "try again", like the account's password. The record of gone entries and the test for an outage are deleted.
