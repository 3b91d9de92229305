# The package, the doctor and the question

## The package

`cargo-deb` would be one more program to compile on each fresh machine, and was not tried. `dpkg-deb` and `dpkg-shlibdeps` do the job in a script of 45 lines.

The package never starts or restarts a node, against Debian's habit. An unattended upgrade on 150 hosts in one hour would stop two copies of
many databases at once. Removing or purging it leaves the mail and the config, whose `storage_secret` may be the last copy.

The unit leaves out `ProcSubset=pid`, since a node reads the boot id to recognise its own predecessor, and `PrivateUsers`, since that
voids `CAP_SYS_NICE`.

## The doctor

It shares the node's own code for loading certificates, keys and scripts, and for judging a file system, so the two cannot disagree.
It tries a disk with a nameless file. A named one could be left behind, and would belong to root if root ran the doctor.

## The question

One table names the commands that destroy, and the question is asked before any of them runs. Asking inside each command could show
more, such as the number of messages, but each would need `--yes` passed down. A test holds the table to the real command line.
It asks only if both standard input and standard error are terminals.
