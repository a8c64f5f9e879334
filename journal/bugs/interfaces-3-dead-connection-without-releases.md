# interfaces-3: a dead connection stopped the passes of a chain without releases

- **Found by:** a model that tested the fixes of the clients and the reference chain.
- **Symptom:** An announcement arrived 60 s after the loss of an HTTP/1.1 connection.
- **Cause:** The status had only the pass's timeout.
- **Fix:** Its first attempt has 5 s. A model that tested this lost two pooled connections, and waited 60 s again; a timeout now closes the idle ones. Another lost one after the status; the whole pass now has a first attempt of 5 s.
- **Cost:** A pass that needs over 5 s is started again.
- **Tests:** `TestPassOutlastsADeadConnection`, `TestTimeoutDiscardsTheOtherIdleConnections`.
