# test-2: the test of paused members paused one too early

- **Found by:** repeated runs of `test/health`, in one of six.
- **Symptom:** After 60 s the node listed `quorum_at_risk` instead of `quorum_unreachable`.
- **Cause:** The test waited for one node's peer count, which includes a connection that the peer still holds unread. One member got the announcement
  about 10 ms before its pause. By the logs' times and by reading, its last report was still that of a held connection, which shows as `announcement_missing` for up to 55 s.
- **Fix:** The setup waits until every node has all peers and shows no member's problem. The expectation and its timeout are unchanged.
