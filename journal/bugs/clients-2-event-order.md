# clients-2: event order

- **Found by:** a model that tested the clients.
- **Symptom:** The last epoch event took back a cancellation or a certificate.
- **Cause:** Two goroutines each built a view and then published it.
- **Fix:** One mutex covers both steps.
- **Tests:** `TestSlowEventDoesNotOvertakeLaterOne`.
