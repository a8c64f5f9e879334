# chain-6: the reconciler held back an epoch's last release

- **Found by:** a model that tested the reference chain.
- **Symptom:** With a 20 s `fdatasync`, the last release of the outgoing epoch arrived after 39 to 59 s.
- **Cause:** That of [clients-3](clients-3-last-release-behind-disk.md).
- **Fix:** It sends every release that differs from those that it last sent successfully.
- **Cost:** None.
- **Test:** `TestReleaseOvertakesABlockedPass`.
