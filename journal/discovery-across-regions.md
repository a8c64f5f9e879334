# Discovery on 300 machines: a false G7 violation

The first check of the run reported 2,800 violations of G7: each of 200 nodes lacked the same 14 records for about 70 s
after the heal. The first guess was a fault in anti-entropy. But every node had received the preceding version of each
record, exactly one lower, and no node showed any of the 14 before the mass restart. All appeared within 1.1 s of the last start.

A restart that reverts an address change signs the previous version plus one, so that a rebooted machine cannot outbid its
replacement. The checker took every version for its publication time, and so dated these records up to two minutes before they
existed. It now dates them at the fault before their first appearance. The same recording then had no violation; the run was
not repeated.

An earlier attempt was stopped 8 s into its partition, unchecked, because the restart would have fallen outside the recorded window.
