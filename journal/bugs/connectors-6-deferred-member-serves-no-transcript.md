# connectors-6: deferred member serves no transcript

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** A member whose own share was deferred served no transcript.
- **Cause:** A deferral archived the ceremony.
- **Fix:** A deferral stops only the burns and the member's own syncs.
- **Tests:** `TestMemberWithDeferredShareServesItsTranscript`.
