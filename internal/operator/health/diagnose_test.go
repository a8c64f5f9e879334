package health

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestGroupMayReadTheKeyFileOfAnotherUser(t *testing.T) {
	owner, other := os.Geteuid(), os.Geteuid()+1
	for _, test := range []struct {
		userID   int
		mode     os.FileMode
		expected api.CheckResult
	}{{owner, 0o440, api.CheckWarning}, {other, 0o440, api.CheckPassed}, {other, 0o460, api.CheckFailed}, {other, 0o444, api.CheckFailed}} {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, test.mode)))
		if check := checkKeyFile(path, test.userID); check.Result != test.expected {
			t.Errorf("mode %s and user %d give %+v, expected %s", test.mode, test.userID, check, test.expected)
		}
	}
}
