package apiserver

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestAccessControl(t *testing.T) {
	handler := newAccessControl("secret", []string{"Node.Example:7401"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		method, host, authorization string
		expected                    int
	}{
		{http.MethodGet, "127.0.0.1:7401", "", http.StatusOK},
		{http.MethodHead, "[::1]:7401", "", http.StatusOK},
		{http.MethodGet, "LOCALHOST.", "", http.StatusOK},
		{http.MethodGet, "node.example:8080", "", http.StatusOK},
		{http.MethodGet, "other.example:7401", "", http.StatusForbidden},
		{http.MethodGet, "127.0.0.1.other.example", "", http.StatusForbidden},
		{http.MethodGet, "localhost.other.example", "Bearer wrong", http.StatusForbidden},
		{http.MethodGet, "other.example", "Bearer secret", http.StatusOK},
		{http.MethodPut, "localhost", "Bearer secret", http.StatusOK},
		{http.MethodPost, "localhost", "bearer  secret", http.StatusOK},
		{http.MethodPut, "localhost", "", http.StatusUnauthorized},
		{http.MethodPost, "localhost", "Bearer", http.StatusUnauthorized},
		{http.MethodPut, "localhost", "Bearer secre", http.StatusUnauthorized},
		{http.MethodPut, "localhost", "Bearer SECRET", http.StatusUnauthorized},
		{http.MethodPut, "localhost", "Basic secret", http.StatusUnauthorized},
	} {
		request, recorder := httptest.NewRequest(test.method, "/v1/status", nil), httptest.NewRecorder()
		request.Host = test.host
		request.Header.Set("Authorization", test.authorization)
		handler.ServeHTTP(recorder, request)
		if recorder.Code != test.expected {
			t.Errorf("%+v: status %d", test, recorder.Code)
		}
	}
}

func TestGeneratedTokenIsPrivateAndStable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api-token")
	created, err := ReadOrCreateToken(path)
	if err != nil || len(created) < 26 {
		t.Fatalf("token has %d characters, error %v", len(created), err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("token file: %v, error %v, expected mode 0600", info, err)
	}
	if reread, err := ReadOrCreateToken(path); err != nil || reread != created {
		t.Errorf("the second call returned another token, error %v", err)
	}
}

func TestReadToken(t *testing.T) {
	const valid = "secret-5f1c9a07be"
	for _, test := range []struct {
		content       string
		mode          os.FileMode
		expectedError string
	}{
		{valid, 0o600, ""},
		{"\t" + valid + "\r\n", 0o440, ""},
		{"\ufeff" + valid + "\r\n", 0o640, ""},
		{valid, 0o644, "run: chmod"},
		{"", 0o600, "guessable"},
		{"secret", 0o600, "run: openssl rand"},
		{strings.Repeat("ab", 16), 0o600, "guessable"},
		{valid + "\n" + valid, 0o600, "one line"},
		{valid + "\x00", 0o600, "printable ASCII"},
		{strings.Repeat(valid, maxTokenFileSize), 0o600, "1024 bytes"},
	} {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, errors.Join(os.WriteFile(path, []byte(test.content), 0o600), os.Chmod(path, test.mode)))
		token, err := ReadToken(path)
		message := fmt.Sprint(err)
		if (token == valid) != (test.expectedError == "") || !strings.Contains(message, test.expectedError) || strings.Contains(message, valid) {
			t.Errorf("content %.20q, mode %04o: token %q, error %v, expected %q", test.content, test.mode, token, err, test.expectedError)
		}
	}
}

func TestGeneratedTokenIsNotWrittenThroughAnExistingTemporaryFile(t *testing.T) {
	path, publicPath := filepath.Join(t.TempDir(), "api-token"), filepath.Join(t.TempDir(), "public")
	require.NoError(t, errors.Join(os.WriteFile(publicPath, nil, 0o644), os.Symlink(publicPath, path+".tmp")))
	_, err := ReadOrCreateToken(path)
	require.NoError(t, err)
	if data, err := os.ReadFile(publicPath); err != nil || len(data) > 0 {
		t.Errorf("the link's target has %d bytes, error %v; expected it to stay empty", len(data), err)
	}
}

func TestTokenThatAnotherUserSuppliesIsRefused(t *testing.T) {
	const content = "secret-5f1c9a07be"
	t.Run("pipe", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "api-token")
		require.NoError(t, errors.Join(syscall.Mkfifo(path, 0o666), os.Chmod(path, 0o666)))
		go func() { _ = os.WriteFile(path, []byte(content), 0) }()
		if _, err := ReadOrCreateToken(path); !strings.Contains(fmt.Sprint(err), "mode 0666") {
			t.Errorf("error is %v, expected one that names the mode", err)
		}
	})
	t.Run("owner", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "api-token")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if err := os.Chown(path, 65533, -1); err != nil {
			t.Skipf("changing a file's owner needs root: %v", err)
		}
		if _, err := ReadOrCreateToken(path); !strings.Contains(fmt.Sprint(err), "user 65533") {
			t.Errorf("error is %v, expected one that names the owner", err)
		}
	})
}
