package chain_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

// canonicalAddresses maps an invalid address to "".
var canonicalAddresses = map[string]string{
	" Node-1.Example.ORG:07400 ": "node-1.example.org:7400",
	"node_1.:1":                  "node_1.:1",
	"[2001:DB8:0::1]:65535":      "[2001:db8::1]:65535",
	"[::ffff:10.0.0.1]:7400":     "10.0.0.1:7400",

	"": "", "host": "", ":7400": "", "host:0": "", "host:65536": "", "host:http": "", "host:+1": "", "::1:7400": "",
	"0.0.0.0:1": "", "[::]:1": "", "[::ffff:0.0.0.0]:1": "", "224.0.0.1:1": "", "[fe80::1%eth0]:1": "",
	"127.1:1": "", "010.0.0.1:1": "", "0x7f000001:1": "", "a..b:1": "", "-a.b:1": "", "a b:1": "", "a\nb:1": "",
	"<b>:1": "", "\u212aelvin.org:1": "", "tcp://host:1": "",
	strings.Repeat("a", 64) + ".org:1":  "",
	strings.Repeat("a.", 126) + "org:1": "",
	strings.Repeat("a.", 200) + "org:1": "",
}

func TestNormalizeAddress(t *testing.T) {
	for address, expected := range canonicalAddresses {
		if actual, err := chain.NormalizeAddress(address); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("NormalizeAddress(%q) = %q, %v; expected %q", address, actual, err, expected)
		}
	}
}

func FuzzParseSeed(f *testing.F) {
	for address := range canonicalAddresses {
		f.Add(strings.Repeat("aB", 32) + "@" + address)
	}
	f.Fuzz(func(t *testing.T, text string) {
		seed, err := chain.ParseSeed(text)
		if err != nil {
			return
		}
		if reparsed, err := chain.ParseSeed(seed.String()); err != nil || reparsed != seed {
			t.Errorf("%q parses to %v, which parses to %v, %v", text, seed, reparsed, err)
		}
	})
}

func TestIsPublicIP(t *testing.T) {
	for expected, addresses := range map[bool]string{
		true: "203.0.113.7 ::ffff:203.0.113.7 100.128.0.1 172.32.0.1 2001:db8::1",
		false: "127.0.1.1 10.0.0.1 172.16.0.1 192.168.0.1 169.254.0.1 100.64.0.1 0.1.2.3 198.18.0.1 224.0.0.1 255.255.255.255 " +
			":: ::1 fe80::1 fd00::1 fec0::1 ff02::1 ::ffff:127.0.0.1 ::10.0.0.1 64:ff9b::a00:1 2002:a00:1:: 2001::1 2001:db8::1%eth0",
	} {
		for address := range strings.FieldsSeq(addresses) {
			if chain.IsPublicIP(netip.MustParseAddr(address)) != expected {
				t.Errorf("IsPublicIP(%s) = %t", address, !expected)
			}
		}
	}
}
