package gossipservice

import (
	"cmp"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

func TestParseAdvertisement(t *testing.T) {
	for _, c := range []struct {
		configured, listenAddress string
		expected                  gossip.Advertisement
		expectedError             string
	}{
		{configured: "auto", expected: gossip.Advertisement{AutoPort: 7400}},
		{configured: " AUTO:443 ", expected: gossip.Advertisement{AutoPort: 443}},
		{configured: "Auto.Example:1", expected: gossip.Advertisement{Addresses: []string{"auto.example:1"}}},
		{listenAddress: "203.0.113.1:5", expected: gossip.Advertisement{Addresses: []string{"203.0.113.1:5"}}},
		{configured: "auto:0", expectedError: `has port "0"`},
		{configured: "auto:", expectedError: `has port ""`},
		{configured: "auto:65536", expectedError: `has port "65536"`},
		{configured: "a.example:1,auto", expectedError: "cannot be combined"},
		{expectedError: `does not name one IP: pass "auto"`},
		{listenAddress: "192.168.0.2:7400", expectedError: `pass "auto"`},
	} {
		configured := strings.FieldsFunc(c.configured, func(r rune) bool { return r == ',' })
		actual, err := ParseAdvertisement(configured, netip.MustParseAddrPort(cmp.Or(c.listenAddress, "[::]:7400")), false)
		if !reflect.DeepEqual(actual, c.expected) || (err == nil) != (c.expectedError == "") || (err != nil && !strings.Contains(err.Error(), c.expectedError)) {
			t.Errorf("%q on %q gives %+v and error %v, expected %+v and %q", c.configured, c.listenAddress, actual, err, c.expected, c.expectedError)
		}
	}
}
