# The package, the doctor and the question

## The package

`cargo-deb` would be one more program to compile on each fresh machine, and was not tried. `dpkg-deb` and `dpkg-shlibdeps` do the job in a script of 45 lines.

The package never starts or restarts a node, against Debian's habit. An unattended upgrade on 150 hosts in one hour would stop two copies of
many databases at once. Removing or purging it leaves the mail and the config, whose `storage_secret` may be the last copy.

The unit leaves out `ProcSubset=pid`, since a node reads the boot id to recognise its own predecessor, and `PrivateUsers`, since that
voids `CAP_SYS_NICE`. It had an `ExecReload` that sent SIGHUP, which ends a node without TLS. Nodes notice new certificates by themselves, so that is gone.

## The doctor

It shares the node's own code for loading certificates, keys and scripts, and for judging a file system, so the two cannot disagree.
It tries a disk with a nameless file. A named one could be left behind, and would belong to root if root ran the doctor.

## The question

One table names the commands that destroy, and the question is asked before any of them runs. Asking inside each command could show
more, such as the number of messages, but each would need `--yes` passed down. A test holds the table to the real command line.
It asks only if both standard input and standard error are terminals.

## Following the guide

A model that had not written the code followed `docs/operating/deploying.md` on eleven hosts. Each had its own network, mount and process namespaces and an
overlaid root: six nodes on ext4, three etcd 3.4 members with roles, HAProxy 2.6 with Postfix 3.7, and the operator's, which also ran an S3 server.
A message was traced from Postfix's log to its UID. One was expunged through HAProxy, its client's address and app were found with
`candor user history` and in the console, and it was restored. With one node stopped, six logins of six went through.

| What was wrong | Now |
|---|---|
| The guide had no archive, so nothing could be restored | It has one, and `archive begin` |
| The unit had no place for S3's credentials, and would make a folder read-only | It reads `/etc/candor/environment`. The guide names `ReadWritePaths` |
| `init` writes the key's path on the operator's machine into each config | The guide rewrites it |
| The doctor never tried the archive | It lists it |
| `/etc/default/etcd` is a conffile, so dpkg offers to replace it | `--force-confold` |
| Nothing installed HAProxy, Postfix or swaks | A step does |
| Postfix took mail for unknown addresses, and bounced it | [Recipient lookups](recipient-lookups.md), whose steps were followed too. `reject_unverified_recipient` worked too, but delayed a first message by 3 s |
| The alert rules were under `/usr/share/doc`, which slim systems leave out | `/usr/share/candor/monitoring` |

There the unit's commands ran by hand as `candor`, since systemd would have written to the machine's own control groups. To save room, `log_mib` was 32 and `cache_mib` 128.

**Under systemd.** Later the package was installed in an emulated Debian 12 machine without a network. Three nodes ran from copies of the unit, on dm-crypt as
tls.md describes, with IMAPS on port 993. They had io_uring, only their two capabilities, and the filter of system calls. Mail was saved and read. systemd restarted a
node after SIGKILL, and `systemctl stop` took 0.8 s. `systemd-analyze security` gave an exposure of 1.8. The firewall, and the `systemctl` steps for etcd, HAProxy and Postfix, are untried.
