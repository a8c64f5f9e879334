# clients-3: the reconciler held back an epoch's last release

- **Found by:** a model that tested the clients.
- **Symptom:** While a pass waited for the disk, a state that raised the releases of two epochs forwarded only the newer one. No block got a
  value meanwhile.
- **Cause:** `forwardReleases` sent only the newest epoch.
- **Fix:** It sends every release that differs from those that it last sent successfully.
- **Cost:** None.
- **Test:** `TestReleaseOvertakesABlockedPass`.
