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

## A barred password showed whether it was right

Once a password that is remembered to be right held no credit, one free refusal told the two apart. A password that has been wrong at 30 accounts is refused without a charge.
On its way there, only a wrong one held its address's credit. So 120 logins at once, from an address with one credit left, all got "try again", but not equally soon.
A guesser with some 30 addresses could thus try one password at any number of accounts.

| three real nodes on a busy machine, four trials each | last answer, right password | wrong password |
|---|---|---|
| Before that change | 1.0 to 4.0 s | 2.0 to 3.1 s |
| With it | 1.1 to 1.3 s | 7.3 to 14.1 s |
| With the fix | 1.0 to 1.1 s | 1.0 to 1.1 s |

A stranger now first asks whether its password has credit, while the password is recalled. That holds nothing, and costs one more message to the password's keeper.
The later question stays, or the right password would overtake a burst of guesses. Holding the address's credit until then was rejected, since it brings back the queue after a site's loss.

By reading, a difference remains for logins that are between the two questions just as the password's last credit is taken. That lasts one round trip, and was not tried.

## App passwords while LDAP is down

They were let in, unless that node had seen the entry gone. Three bugs came from telling an outage from other failures, and a removed
user still got in on any other node. They now get "try again", like the account's password. The record of gone entries and the test for an outage are deleted.
