# interfaces-5: a corrected genesis file was still refused

- **Found by:** a model that tested the fixes of the clients and the reference chain.
- **Symptom:** The error named the old `max_bytes`.
- **Cause:** CometBFT stores the genesis file before `InitChain`, and never reads it again.
- **Fix:** A node without a state checks the file first.
- **Cost:** The first start verifies the registrations twice.
- **Test:** `TestRefusedGenesisFileCanBeCorrected`.
