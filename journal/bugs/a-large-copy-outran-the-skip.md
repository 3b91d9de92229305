# A large COPY gave out more UIDs than a skip passes over

**Found by** the testers of the core and of the clients' record. With the third node and etcd down, two disks forgot a COPY of 131,072 messages. UID 65,538 then named a second message.

**Cause.** A start skips 65,536 UIDs, and nothing limited how many were shown between two of etcd's notes.

**Fix.** A folder enters a new range of 32,768 UIDs only once etcd has noted the last such step: [reserving UIDs](../reserving-uids.md).

**Cost.** While etcd is down, an account can pass one such limit, and a COPY or MULTIAPPEND that would pass two gets "try again".

**Tests.** `database::tests::uid_ranges` in `mail`.
