# tools-2: free space was overstated 256 times

- **Found by:** a model that tested the operator's tools.
- **Symptom:** On a 64 MiB FUSE mount, `doctor` reported 16 GiB, and `disk_space_low` was not raised.
- **Cause:** On Linux the unit of `f_bavail` is `f_frsize`, not `f_bsize`.
- **Fix:** The node uses `f_frsize`.
- **Cost:** None.
- **Test:** `TestFreeBlocksHaveTheFragmentSize`.
