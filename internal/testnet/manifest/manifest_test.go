//go:build e2e

package manifest

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

func requireUniqueAddresses(t *testing.T, nodes []Node) {
	t.Helper()
	seen := map[string]bool{}
	for _, node := range nodes {
		for _, address := range []string{node.PeerAddress, node.APIAddress, node.SpareAddress} {
			if normalized, err := chain.NormalizeAddress(address); normalized != address || seen[address] {
				t.Fatalf("address %q is repeated or not canonical (error %v)", address, err)
			}
			seen[address] = true
		}
	}
}

func TestGeneratedNetworkLoadsFromAnotherPath(t *testing.T) {
	nodes, err := ParseHosts("alpha\nbeta 5", 7400, true)
	require.NoError(t, err)
	source, destination := filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "destination")
	if _, err := Generate(source, chain.Network{AllowPrivateAddresses: true}, nodes); err == nil {
		t.Fatal("an empty chain ID was accepted")
	}
	generated, err := Generate(source, chain.Network{ChainID: "test", AllowPrivateAddresses: true}, nodes)
	require.NoError(t, err)
	require.NoError(t, os.Rename(source, destination))

	loaded, err := Load(destination)
	require.NoError(t, err)
	network, err := chain.LoadNetwork(loaded.NetworkPath())
	require.NoError(t, err)
	if !slices.Equal(loaded.Nodes, generated.Nodes) || loaded.Token != generated.Token || len(network.Seeds) != SeedCount {
		t.Errorf("loaded %+v with seeds %v, generated %+v", loaded, network.Seeds, generated)
	}
	for index, node := range loaded.Nodes {
		key, err := keyfile.Load(loaded.KeyPath(node))
		require.NoError(t, err)
		if key.Validator() != network.Validators[index] || node.CommitteeEligible != (index == 0) {
			t.Errorf("node %d is %+v, and its key belongs to %s", index, node, key.ID())
		}
	}
	if selected, err := loaded.SelectByHost(" BETA"); err != nil || len(selected) != 5 {
		t.Errorf("selected %d nodes with error %v, expected 5", len(selected), err)
	}
	if _, err := loaded.SelectByHost("gamma"); err == nil {
		t.Error("an unknown host was accepted")
	}
}

func TestParseHostsIgnoresCaseSpacingAndComments(t *testing.T) {
	expected, err := ParseHosts("alpha 1\nbeta 2\n2001:db8::1 1", 7400, false)
	require.NoError(t, err)
	actual, err := ParseHosts("# hosts\r\n ALPHA\r\n\r\nBeta\t2 # two\r\n2001:DB8:0::1\r\n", 7400, false)
	require.NoError(t, err)
	if !slices.Equal(actual, expected) || actual[2].PeerAddress != "beta:7403" {
		t.Errorf("nodes are %+v, expected %+v", actual, expected)
	}
}

func TestParseHostsAcceptsEveryLineBreakAndByteOrderMark(t *testing.T) {
	const text = "alpha # first\nbeta 2 # second\ngamma\n"
	expected, err := ParseHosts(text, 7400, false)
	require.NoError(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	variants := []string{"\ufeff" + text, utf16}
	for _, lineBreak := range []string{"\r", "\r\n", "\r\r\n", "\u0085", "\u2028"} {
		variants = append(variants, strings.ReplaceAll(text, "\n", lineBreak))
	}
	for _, variant := range variants {
		if actual, err := ParseHosts(variant, 7400, false); !slices.Equal(actual, expected) || len(actual) != 4 {
			t.Errorf("%q gives %+v with error %v, expected %+v", variant, actual, err, expected)
		}
	}
}

func TestParseHostsAppliesAttributesToEachNodeOfTheHost(t *testing.T) {
	nodes, err := ParseHosts("alpha 2 region=EU link_mbit=25\nbeta members=false", 7400, false)
	require.NoError(t, err)
	if second := nodes[1]; second.Region != "eu" || second.LinkMbit != 25 || !second.CommitteeEligible || nodes[2].CommitteeEligible {
		t.Errorf("nodes are %+v", nodes)
	}
}

func TestParseHostsNamesTheInvalidValue(t *testing.T) {
	for text, expected := range map[string]string{
		"":                        "no host",
		"alpha\nALPHA":            `line 2: host "alpha" is listed twice`,
		"alpha 0":                 `node count "0"`,
		"alpha many":              `node count "many"`,
		"alpha 1 2":               "3 fields",
		"alpha zone=eu":           `attribute "zone"`,
		"alpha link_mbit=0":       `link_mbit "0"`,
		"alpha members=some":      `members is "some"`,
		"a\rb\rc 0":               "line 3",
		"alpha:7400":              `host "alpha:7400"`,
		"alpha 19500":             "ports outside",
		"alpha 15000\nbeta 15000": "total limit",
	} {
		if _, err := ParseHosts(text, 7400, false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("alpha 2\n192.0.2.1 # comment\n::1 3", uint16(65527))
	f.Fuzz(func(t *testing.T, text string, basePort uint16) {
		if nodes, err := ParseHosts(text, basePort, false); err == nil {
			requireUniqueAddresses(t, nodes)
		}
	})
}

func TestRotationReplacesOneThird(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(chain.MinCommitteeSize, 150).Draw(t, "size")
		spareCount := rapid.IntRange(0, 100).Draw(t, "spareCount")
		rotation := rapid.UintMax(1000).Draw(t, "rotation")
		m := &Manifest{Nodes: []Node{{Name: "ineligible"}}}
		for index := range size + spareCount {
			m.Nodes = append(m.Nodes, Node{Validator: chain.Validator{ID: chain.ValidatorID{1, byte(index)}}, CommitteeEligible: true})
		}
		before, _ := m.SelectCommittee(size, rotation)
		after, err := m.SelectCommittee(size, rotation+1)
		if err != nil || len(Subtract(m.Nodes[1:], after)) != spareCount {
			t.Fatalf("committee %v (error %v) does not have %d distinct eligible members", after, err, size)
		}
		if replacedCount := len(Subtract(after, before)); replacedCount != min(size/3, spareCount) {
			t.Errorf("%d members were replaced", replacedCount)
		}
	})
}

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	for _, reserve := range []func(int) ([]Node, io.Closer, error){ReserveLoopback, reservePorts} {
		var all []Node
		for range 3 {
			nodes, reservation, err := reserve(20)
			require.NoError(t, err)
			t.Cleanup(func() { reservation.Close() })
			all = append(all, nodes...)
		}
		requireUniqueAddresses(t, all)
	}
	requireUniqueAddresses(t, assignBlockAddresses(firstIPBlock, MaxNodeCount))
}
