# clients-8: unknown dealer lists

- **Found by:** a model that tested the clients.
- **Symptom:** A member that missed a failed ceremony reported `"absent": []`.
- **Cause:** The lists counted as known on every member that was not `certified`.
- **Fix:** After the ceremony they are omitted unless the member has held a dealing.
- **Tests:** `TestMemberWithoutDealingsOmitsDealerLists`.
