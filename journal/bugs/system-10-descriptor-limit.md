# system-10: idle connections used all descriptors

- **Found by:** a model that tested system faults.
- **Symptom:** Under a limit of 1,024, idle connections locked out calls with the token.
- **Cause:** Each listener kept 512 connections, and evicts only after a successful `accept`.
- **Fix:** A listener keeps at most an eighth of `RLIMIT_NOFILE`.
- **Cost:** Fewer connections below a limit of 4,096.
- **Test:** `TestIdleConnectionsFitTheDescriptorLimit`.
