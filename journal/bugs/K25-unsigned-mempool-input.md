# K25: unsigned transactions delayed consensus

- **Found by:** a model that reviewed the reference chain.
- **Symptom:** Anybody's invalid share proof cost 5 ms under the consensus lock, and one account could fill the mempool with signatures of
  one leave.
- **Cause:** A share proof had no operator signature, and the mempool check had no state.
- **Fix:** A share proof is signed by the member's operator. The mempool goes beyond that signature once per block, operator and kind.
- **Cost:** A new transaction format, 96 bytes longer.
- **Test:** `TestForgedShareProofFailsBeforeThePairing`, `TestMempoolChecksOneRequestPerOperatorAndBlock`.
