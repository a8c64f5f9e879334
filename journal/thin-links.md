# What competed with the parts on a thin link

## Problem

At 512 members the median had its key after 2.3 s, and the last after 5 s without steal time, against a limit of 1.85 s ([runs](time-with-slow-machines.md)). The members' logs have the state of each download.

| Thin members in three ceremonies without a fault | |
|---|---|
| Their mean rate of dealings until the first votes | 2.9 to 3.0 MB/s of the link's 3.1 |
| Members that still lacked a part after 3.3 s | 48, 63 and 75 of 128 |
| The parts that their median lacked at its last log line | 9, 15, 18 |
| The whole dealings that it had gained since the first votes | 198, 137, 164 |

So the link was full, but of remainders. The certificate ended their pause, and it came after 2.3 s, before these members' keys. Each arriving remainder also counted as progress, which prevented the hedge of a stalled part.
The simulators had shown little of this, because their fast members are slower, so their certificate came later.
