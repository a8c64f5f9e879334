package addresstable

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var (
	testRules = Rules{ChainID: "test"}
	testKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func TestNormalizeAddressesMergesVariants(t *testing.T) {
	actual, err := NormalizeAddresses([]string{" Node.Example.COM:07400\r\n", "node.example.com:7400", "[2001:DB8:0::1]:1"}, false)
	if expected := []string{"node.example.com:7400", "[2001:db8::1]:1"}; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("got %q, %v, expected %q", actual, err, expected)
	}
}

func TestNormalizeAddressesNamesTheFault(t *testing.T) {
	for expected, addresses := range map[string][]string{
		"has 0 entries":                           nil,
		"has 9 entries":                           slices.Repeat([]string{"a.example:1"}, MaxAddressCount+1),
		`addresses[1]: address "no-port"`:         {"a.example:1", "no-port"},
		`addresses[0] "10.0.0.1:1" is not public`: {"[::ffff:10.0.0.1]:1"},
		`"[::1]:1" is not public`:                 {"[::1]:1"},
	} {
		if _, err := NormalizeAddresses(addresses, false); !errors.Is(err, ErrInvalidAddress) || !strings.Contains(err.Error(), expected) {
			t.Errorf("addresses %q: error %v, expected %s", addresses, err, expected)
		}
	}
}

func TestVerifyRejectsSignedInvalidRecords(t *testing.T) {
	for name, entry := range map[string]*Entry{
		"version 0":       testRules.Sign(testKey, 0, []string{"a.example:1"}),
		"version 2^53":    testRules.Sign(testKey, MaxVersion+1, []string{"a.example:1"}),
		"no address":      testRules.Sign(testKey, 1, nil),
		"not canonical":   testRules.Sign(testKey, 1, []string{"A.example:1"}),
		"private address": testRules.Sign(testKey, 1, []string{"127.0.0.1:1"}),
		"other chain":     Rules{ChainID: "other"}.Sign(testKey, 1, []string{"a.example:1"}),
	} {
		if testRules.Verify(entry) == nil {
			t.Errorf("%s: record was accepted", name)
		}
	}
}

func TestSignatureCoversEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		addresses := rapid.SliceOfNDistinct(rapid.StringMatching(`[a-z]{1,9}\.example:[1-9]`), 2, MaxAddressCount, rapid.ID).Draw(t, "addresses")
		entry := testRules.Sign(testKey, rapid.Uint64Range(2, MaxVersion).Draw(t, "version"), addresses)
		if err := testRules.Verify(entry); err != nil {
			t.Fatal(err)
		}
		modified := slices.Repeat([]Record{entry.Record}, 5)
		bit := rapid.IntRange(0, 511).Draw(t, "bit")
		modified[0].Version--
		modified[1].Addresses = addresses[1:]
		modified[2].Addresses = slices.Concat(addresses[1:], addresses[:1])
		modified[3].Validator[bit/16] ^= 1 << (bit % 8)
		modified[4].Signature[bit/8] ^= 1 << (bit % 8)
		for index, record := range modified {
			if testRules.Verify(NewEntry(record)) == nil {
				t.Fatalf("modification %d was accepted", index)
			}
		}
	})
}
