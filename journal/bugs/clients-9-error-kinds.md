# clients-9: the client and the node disagreed on five inputs

- **Found by:** a model that tested the clients.
- **Symptom:** `Client.AnnounceEpoch(nil)` panicked. A year above 9999, a zone offset with seconds, a negative limit and descending
  signatures gave other results than on `Node`.
- **Cause:** The client encoded its arguments unchecked, and only the JSON parser sorted a certificate.
- **Fix:** The client normalizes an announcement and checks the limit, an encoding error is `ErrInvalid`, and `Node.PutCertificate` sorts
  its copy.
- **Cost:** None.
- **Test:** `TestClientAndNodeGiveEqualErrorKinds`.
