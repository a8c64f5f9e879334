package main

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestEnvironmentAsPeopleWriteIt(t *testing.T) {
	for name, value := range map[string]string{
		"TUVARA_KEY": "key\r", "TUVARA_NETWORK": createJSONFile(t, nodetest.NewNetwork(t, 1).File), "TUVARA_DATA": "data", "TUVARA_LISTEN": ":1",
		"TUVARA_BURN": "soon", "TUVARA_WORKERS": "", "TUVARA_API": "", "TUVARA_LOG_FORMAT": " ", "TUVARA_LOG_LEVEL": "WARN",
		"TUVARA_API_ALLOWED_HOST": "a.example, b.example,",
	} {
		t.Setenv(name, value)
	}
	var commands commandLine
	_, err := newParser(t.Context(), &commands, io.Discard, io.Discard).Parse([]string{"run", "--burn", "1s"})
	require.NoError(t, err)
	config, err := commands.Run.buildConfig(nil)
	require.NoError(t, err)
	if config.KeyFile != "key" || config.Burn != time.Second || config.Workers != 0 || config.APIAddress != defaultAPIAddress ||
		!slices.Equal(config.APIAllowedHosts, []string{"a.example", "b.example"}) {
		t.Errorf("config is %+v", config)
	}
	expectCommand(t, 1, `TUVARA_BURN="soon"`, "run")
	t.Setenv("TUVARA_KEY", "")
	expectCommand(t, 1, "missing flags: --key", "keygen")
}

func TestProxyDefaultsToTheStandardVariable(t *testing.T) {
	t.Setenv("ALL_PROXY", "socks5://standard")
	for own, expected := range map[string]string{"": "socks5://standard", "socks5://own": "socks5://own", "none": ""} {
		t.Setenv("TUVARA_PROXY", own)
		var commands commandLine
		_, err := newParser(t.Context(), &commands, io.Discard, io.Discard).Parse([]string{"run", "--key=key", "--network=network", "--data=data", "--listen=:1"})
		require.NoError(t, err)
		if config, err := commands.Run.buildConfig(nil); err != nil || config.Proxy != expected {
			t.Errorf("with TUVARA_PROXY=%q the proxy is %q and the error %v, expected %q", own, config.Proxy, err, expected)
		}
	}
}
