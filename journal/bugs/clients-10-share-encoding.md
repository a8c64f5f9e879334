# clients-10: encoding/gob wrote a secret share

- **Found by:** a model that tested the clients.
- **Symptom:** A struct with a `dkg.Share` could be encoded and decoded with gob. So it could with encoding/xml.
- **Cause:** The type had only `MarshalJSON`.
- **Fix:** `MarshalBinary` and `MarshalText` fail too. The invalid verbs `%p` and `%w` still print the bytes, because fmt calls no method
  for them. Only a change of the public type from an array would prevent that.
- **Cost:** A program that stored shares with gob must convert them to `[32]byte`.
- **Test:** `TestEncodersRefuseAShare`.
