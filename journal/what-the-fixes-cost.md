# What the fixes since 0.3.0 cost

    candor-bench mix basic --seconds 8 --data-mib 500 --settle-seconds 15 --audit-every 10

The two commits took turns, for three runs each, on an idle virtual machine with 32 EPYC cores. All three nodes shared its one disk. Each figure is the median, with the range in brackets.

| | 658b3b48 | 1d0a2251 |
|---|---|---|
| Operations a second | 7,646 (7,599 to 7,750) | 5,561 (5,479 to 5,690) |
| Operations a core-second | 1,471 (1,413 to 1,485) | 1,127 (1,090 to 1,135) |
| A delivery's p50, ms | 13.0 (12.6 to 13.1) | 19.4 (18.6 to 19.6) |
| Its p99, ms | 36 (35 to 40) | 55 (53 to 57) |
| kB written for each operation | 124 (124 to 127) | 186 (186 to 188) |
| The device's flushes for each | 0.22 | 0.36 |

The fixes were not measured apart. The likely causes are [the log's twin](a-second-log-file.md) for the bytes, and [the third party's sync](bugs/two-forgetful-disks-went-on-in-silence.md) for the flushes and the wait.
