# Discovery on 300 machines: a false G7 violation

The first check of the run reported 2,800 violations of G7: each of 200 nodes lacked the same 14 records for about 70 s
after the heal. The first guess was a fault in anti-entropy. But every node had received the preceding version of each
record, exactly one lower, and no node showed any of the 14 before the mass restart. All appeared within 1.1 s of the last start.

A restart that reverts an address change signs the previous version plus one, so that a rebooted machine cannot outbid its
replacement. The checker took every version for its publication time, and so dated these records up to two minutes before they
existed. It now dates them at the fault before their first appearance. The same recording then had no violation; the run was
not repeated.

An earlier attempt was stopped 8 s into its partition, unchecked, because the restart would have fallen outside the recorded window.

## Review

A model that wrote neither the product nor the checker compared the raw recording with `initIdentity`.

**The 2,800 violations were false.** The recording has 79 records whose version is the previous one plus 1. All first appeared
within 2 s after the restart's end, whatever their version. All 200 nodes showed the predecessors of the 14 within 23.3 s of
the heal. One owner was itself followed: it showed the predecessor 95 ms after signing it, and the disputed record only after its restart. For the
other 13 owners the signing time is inferred, because the recording holds neither their tables nor addresses.

**The checker of 7816a58 was less strict.** It dated such a record at the last fault of any kind, so a partition or a second
restart excused a record that had not spread for over 60 s. It now uses the first fault marked `:restart` after the address change. Both
earlier checkers also ignored the 28 restart records whose predecessor was older than the window. Four new test cases fail on
7816a58. The stricter checker finds no violation in the recording; with 5,600 more samples, p99 after the restart is 9.7 s instead of
9.5 s. Without the mark it reports the 2,800 again. The mark does not say which nodes restarted, so it is exact only for a restart of all.
