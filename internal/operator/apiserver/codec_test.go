package apiserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/api"
)

const testSizeLimit = 1024

func parseMessage(body io.Reader) (api.HexBytes, error) {
	return parseSignMessage(httptest.NewRequest(http.MethodPost, "/", body), testSizeLimit)
}

func TestOversizedBodyIsNotRead(t *testing.T) {
	body := strings.NewReader(strings.Repeat(" ", 100*testSizeLimit))
	if _, err := parseMessage(body); !errors.Is(err, api.ErrTooLarge) || int64(body.Len()) != body.Size() {
		t.Errorf("declared length: error %v with %d bytes unread", err, body.Len())
	}
	if _, err := parseMessage(io.MultiReader(body)); !errors.Is(err, api.ErrTooLarge) || body.Size()-int64(body.Len()) > testSizeLimit+1 {
		t.Errorf("undeclared length: error %v with %d bytes unread", err, body.Len())
	}
}

func TestDecodeBodyIgnoresLayout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := rapid.SliceOfN(rapid.Byte(), 0, 256).Draw(t, "message")
		body, _ := json.MarshalIndent(api.SignRequest{Message: message}, "", rapid.StringMatching(`[ \t\r]{0,8}`).Draw(t, "indent"))
		if parsed, err := parseMessage(bytes.NewReader(body)); err != nil || !bytes.Equal(parsed, message) {
			t.Fatalf("body %q: message %x, error %v", body, parsed, err)
		}
	})
}

func FuzzDecodeBody(f *testing.F) {
	for _, seed := range []string{`{"message":"00"}`, `{"message":null}`, `{"message":1}`, `{"other":""}`, `null`, `[]`, `{}{}`, ``} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		message, err := parseMessage(bytes.NewReader(body))
		if api.StatusCode(err) == http.StatusInternalServerError || (err == nil && (message == nil || !json.Valid(bytes.TrimPrefix(body, []byte("\ufeff"))))) {
			t.Fatalf("body %q: message %x, error %v", body, message, err)
		}
	})
}

func TestByteOrderMarkDoesNotChangeTheErrorKind(t *testing.T) {
	if _, err := parseMessage(strings.NewReader("\ufeff" + `{"message":1}`)); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("error is %v with status %d, expected 422", err, api.StatusCode(err))
	}
}
