//go:build e2e

package health_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

// nginxConfig leaves every proxy setting at its default. The rest lets nginx run without root.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server { listen %s; location / { proxy_pass http://%s; } }
}`

func TestEventsPassADefaultNginx(t *testing.T) {
	prepareTest(t)
	runNetwork(t, localnet.Options{NodeCount: 4}, func(n *network) {
		directory, proxyAddress := t.TempDir(), localnet.ReserveNodes(t, 1)[0].APIAddress
		configPath := filepath.Join(directory, "nginx.conf")
		require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, proxyAddress, n.subject.APIAddress), 0o600))
		startServer(t, exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", configPath), directory)
		client := api.NewClient(proxyAddress, n.files.Token)
		waitUntil(t, "nginx forwards requests", func() bool { return client.CheckLive(t.Context()) == nil })

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		stream, err := client.StreamEvents(ctx, api.EventRegistry)
		require.NoError(t, err)
		defer stream.Close()
		require.NoError(t, client.PutValidators(ctx, chain.Registry{Height: 1, Validators: listValidators(n.Nodes)}))
		_, err = stream.Next()
		require.NoError(t, err)
	})
}
