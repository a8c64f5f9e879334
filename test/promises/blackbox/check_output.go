package blackbox

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// fragmentLength is at most half the length of any encoded secret, so each occurrence covers one aligned fragment.
const fragmentLength = 16

var documentedErrorStatuses = []int{400, 401, 403, 404, 409, 410, 413, 422, 503} // 500 needs a failed disk.

func (c *checker) checkFormats() {
	for _, e := range c.entries[kindCall] {
		if e.Status != 0 && e.Status != http.StatusOK {
			isDiskError := e.Status == http.StatusInternalServerError && c.hasCause(c.keys[e.Node].ID, causeFailedSync, reply{Entry: e})
			c.assert(statusCodes, (isDiskError || slices.Contains(documentedErrorStatuses, e.Status)) && e.Path != "/livez" &&
				decodeJSON[struct{ Error string }](e.Body).Error != "", e, "undocumented status or error format")
		}
	}
	for _, e := range c.entries[kindLog] {
		for line := range strings.Lines(e.Body) {
			isDiskError := strings.Contains(line, "input/output error") && c.hasCause(c.keys[e.Node].ID, causeFailedSync, reply{Entry: e})
			c.assert(noCrash, json.Valid([]byte(line)) && (isDiskError || !strings.Contains(line, "node failed")),
				&Entry{Node: e.Node, Body: line}, "unexpected log line")
		}
	}
}

// listSecrets returns the API tokens, and all seeds, decryption keys, shares and group secrets in common encodings.
func (c *checker) listSecrets() (secrets []string) {
	addBytes := func(secret []byte) {
		secrets = append(secrets, hex.EncodeToString(secret), strings.ToUpper(hex.EncodeToString(secret)), base64.RawStdEncoding.EncodeToString(secret))
	}
	for _, key := range c.keys {
		decryptionKey := key.deriveEncryptionSecret()
		for _, secret := range [][]byte{key.Seed, key.deriveSeed("identity"), key.deriveSeed("dealing"), key.deriveSeed("encryption"), decryptionKey.Marshal()} {
			addBytes(secret)
		}
	}
	for epoch, polynomial := range c.polynomials {
		for index := range len(c.announcements[epoch].Members) + 1 {
			share := evaluatePolynomial(polynomial, index)
			addBytes(share.Marshal())
			secrets = append(secrets, share.String())
		}
	}
	for _, start := range c.entries[kindStart] {
		secrets = append(secrets, start.Request)
	}
	return secrets
}

func (c *checker) checkSecrets() {
	fragments := map[string]bool{}
	for _, secret := range c.listSecrets() {
		for end := fragmentLength; end <= len(secret); end++ {
			fragments[secret[end-fragmentLength:end]] = true
		}
	}
	for _, e := range slices.Concat(c.entries[kindCall], c.entries[kindLocal], c.entries[kindLog]) {
		found := false
		for end := fragmentLength; end <= len(e.Body) && !found; end += fragmentLength {
			found = fragments[e.Body[end-fragmentLength:end]]
		}
		c.assert(noSecrets, !found, e, "the output contains a secret")
	}
}
