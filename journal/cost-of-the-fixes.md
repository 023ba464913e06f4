# What the fixes of 0.4.0 cost

415de31 and 951a34d ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    kestrel-lab targets healthy:15 backups-dead-2:10 primary-killed:10 --repeats 1 --work-directory /var/tmp

No request was refused or unanswered. Each cell has p50 / p99 in ms, in the order of the runs.

| Case | 415de31 | 951a34d |
|---|---|---|
| Reference load | 12.3 / 142, 2.06 / 3.61, 2.13 / 3.98 | 2.38 / 4.46, 2.19 / 3.79, 2.25 / 4.51 |
| Two dead replicas | 9.0 / 67.8, 2.73 / 4.66, 2.80 / 4.74 | 2.88 / 4.75, 2.78 / 4.63, 2.81 / 4.55 |
| Killed primary | 5.62 / 28.6, 2.09 / 3.83, 2.07 / 3.83 | 2.32 / 4.18, 2.33 / 4.90, 2.26 / 4.32 |
| Its longest gap | 16.9, 5.05, 3.46 | 4.93, 5.91, 5.28 |

The host withheld 291 s of CPU time in the first run of 415de31, and about 1 s in each other run. Against the two quiet runs, the fixes
cost about 0.2 ms at p50 and 0.5 ms at p99, and 1.90 cores per replica instead of 1.87. With two dead replicas no cost shows. The
probable cause is that a backup verifies each proposal's signature before it votes; that was not measured by itself.

## With the later fixes

The same command and kind of machine, with 525fb4f. It adds parity to the log and a summary to each order. No request was refused or unanswered.

| Case | 415de31 | 525fb4f |
|---|---|---|
| Reference load | 2.48 / 5.28, 2.19 / 4.40, 2.11 / 3.93 | 3.00 / 6.50, 2.52 / 4.76, 2.61 / 5.01 |
| Its cores per replica | 1.89, 1.89, 1.88 | 1.94, 2.00, 2.02 |
| Its peak memory in MiB | 633, 619, 618 | 778, 762, 871 |
| Two dead replicas | 3.13 / 5.49, 2.84 / 4.93, 2.76 / 4.54 | 3.17 / 5.29, 3.27 / 5.97, 2.97 / 5.01 |
| Killed primary | 2.58 / 5.21, 2.28 / 4.20, 2.18 / 4.01 | 2.52 / 4.56, 2.82 / 5.29, 2.23 / 3.75 |
| Its longest gap | 7.84, 5.58, 5.27 | 4.59, 5.75, 4.59 |

All fixes together cost about 0.4 ms at p50, 0.6 ms at p99 and a quarter more memory. The fixes were not measured one by one.
