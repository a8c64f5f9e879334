package chain_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// canonicalizers parse the document kind of each sample and encode the result.
var canonicalizers = map[string]func(*testing.T, []byte) ([]byte, error){
	"network":      newCanonicalizer(chain.ParseNetwork),
	"registry":     newCanonicalizer(chain.ParseRegistry),
	"announcement": newCanonicalizer(chain.ParseAnnouncement),
	"success":      newCanonicalizer(chain.ParseCertificate),
	"failure":      newCanonicalizer(chain.ParseCertificate),
}

// newCanonicalizer also requires that the encoding parses to the same value.
func newCanonicalizer[Value chain.Network | chain.Registry | chain.Announcement | chain.Certificate](parse func([]byte) (*Value, error)) func(*testing.T, []byte) ([]byte, error) {
	return func(t *testing.T, data []byte) ([]byte, error) {
		value, err := parse(data)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		if reparsed, err := parse(encoded); err != nil || !reflect.DeepEqual(value, reparsed) {
			t.Fatalf("%s parses to %+v, %v; expected %+v", encoded, reparsed, err, value)
		}
		return encoded, nil
	}
}

func FuzzParseJSON(f *testing.F) {
	for name := range canonicalizers {
		f.Add(readSample(f, name))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, canonicalize := range canonicalizers {
			if _, err := canonicalize(t, data); err != nil && strings.ContainsAny(err.Error(), "\n\r\x1b") {
				t.Errorf("error %q contains a control character", err)
			}
		}
	})
}

func TestSpellingDoesNotChangeTheResult(t *testing.T) {
	hexPattern := regexp.MustCompile(`[0-9a-f]{64,}|c0ffee|example|45s|success`)
	variants := map[string]func(string) string{
		"CRLF":               strings.NewReplacer("\n", "\r\n").Replace,
		"byte order mark":    func(text string) string { return "\ufeff" + text },
		"upper case":         func(text string) string { return hexPattern.ReplaceAllStringFunc(text, strings.ToUpper) },
		"padded values":      strings.NewReplacer(`": "`, `": " `, `",`, ` ",`).Replace,
		"time zone":          strings.NewReplacer("2027-01-01T00:00:00Z", "2026-12-31t18:30:00.000-05:30").Replace,
		"strftime offset":    strings.NewReplacer("2027-01-01T00:00:00Z", "2027-01-01 02:00:00+0200").Replace,
		"null for a default": strings.NewReplacer(`"members"`, `"threshold": null, "members"`).Replace,
		"stated defaults":    strings.NewReplacer(`"members"`, `"threshold": 2, "protocol_version": 1, "members"`).Replace,
	}
	for name, canonicalize := range canonicalizers {
		expected, err := canonicalize(t, readSample(t, name))
		require.NoError(t, err)
		for variant, rewrite := range variants {
			if actual, err := canonicalize(t, []byte(rewrite(string(readSample(t, name))))); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s with %s = %s, %v; expected %s", name, variant, actual, err, expected)
			}
		}
	}
}

func TestErrorsNameFieldAndValue(t *testing.T) {
	for _, test := range []struct{ sample, pattern, replacement, expected string }{
		{"network", `"chain_id".*`, ``, `chain_id is missing`},
		{"network", `tuvara-test`, `tuvara\ntest`, `chain_id is "tuvara\ntest"`},
		{"network", `true`, `"yes"`, `allow_private_addresses on line 3 is a JSON string, expected true or false (at "\"allow_private_addresses\": \"yes\"")`},
		{"network", `(?s)"seeds.*?\],`, ``, `seeds is missing`},
		{"network", `@127`, `127`, `seeds[0]: seed "8a88`},
		{"network", `@127`, `0@127`, `has 65 characters`},
		{"network", `org:7400`, `org`, `seeds[1]: seed address "seed.example.org"`},
		{"network", `"45s"`, `45`, `dealing_window on line 26 is a JSON number, expected a string`},
		{"network", `45s`, `45`, `dealing_window "45" is not a duration`},
		{"network", `dealing_window": "45s`, `complaint_window": "0s`, `complaint_window is 0s`},
		{"network", `dealing_window": "45s`, `beacon_period": "1.5s`, `beacon_period is 1.5s`},
		{"network", `dealing_window`, `dealing_windw`, `unknown field "dealing_windw"`},
		{"network", `,\s*"committee_size": 4`, ``, `schedule.committee_size is 150`},
		{"network", `size": 4`, `size": 4, "epoch_length": "1m"`, `schedule.ceremony_timeout 30m0s exceeds`},
		{"network", `T00:00:00Z`, ``, `schedule.genesis_time "2027-01-01" is not`},
		{"network", `size": 4`, `size": 4, "Seed": "other"`, `field "Seed" on line 30 is a duplicate`},
		{"registry", `"height": 12,`, ``, `height is missing`},
		{"registry", `: 12`, `: -1`, `height on line 2 is a JSON number -1`},
		{"registry", `\]`, `], "height": 13`, `field "height" on line 20 is a duplicate`},
		{"registry", `(?s)\[.*\]`, `[]`, `validators has 0 entries`},
		{"registry", `(?s)\[.*\]`, "[" + strings.Repeat("{},", 3*chain.MaxValidatorCount) + "{}]", `array on line 3 has more than 50000 entries`},
		{"registry", `"id": "\w+`, `"id": "` + strings.Repeat("ab", 32), `is a duplicate of validators[0].id`},
		{"registry", `"8a88`, `"8g88`, `validators[0].id "8g88`},
		{"registry", `"8a88`, `"` + strings.Repeat("0", 1<<20), `expected 64 hex digits`},
		{"registry", `\]`, `],`, `invalid JSON on line 21`},
		{"registry", `(?s)\].*`, ``, `JSON text ends after`},
		{"registry", `\z`, `{}`, `unexpected text "{}"`},
		{"announcement", `\z`, strings.Repeat(" ", chain.MaxEpochBytes), `limit of 1048576 bytes`},
		{"announcement", `"epoch": 7,`, ``, `epoch is missing`},
		{"announcement", `key": "`, `key": "00`, `members[0].encryption_key "00`},
		{"announcement", `\[[^}]*\},`, `[`, `members has 3 entries`},
		{"announcement", `7,`, `7, "threshold": 0,`, `threshold is 0`},
		{"announcement", `7,`, `7, "threshold": 1,`, `threshold is 1, expected 2 to 3`},
		{"announcement", `7,`, `7, "threshold": 4,`, `threshold is 4, expected 2 to 3`},
		{"announcement", `7,`, `7, "protocol_version": 4,`, `protocol_version is 4`},
		{"announcement", `7,`, `7, "protocol_version": 2,`, `beacon_period is missing`},
		{"announcement", `7,`, `7, "beacon_period": "chain",`, `beacon_period chain requires protocol_version 2`},
		{"announcement", `7,`, `7, "protocol_version": 1, "beacon_period": "30s",`, `beacon_period 30s requires protocol_version 2`},
		{"announcement", `7,`, `7, "protocol_version": 2, "beacon_period": "block",`, `beacon_period "block" is neither`},
		{"announcement", `7,`, `7, "protocol_version": 2, "beacon_period": "1500ms",`, `expected whole seconds`},
		{"announcement", `7,`, `7, "protocol_version": 2, "beacon_period": "-1ns",`, `beacon_period is -1ns`},
		{"announcement", `7,`, `7, "beacon_period": "0s",`, `beacon_period is 0s`},
		{"announcement", `"ceremony_start.*`, ``, `ceremony_start is missing`},
		{"announcement", `00:30:00Z`, `00:00:00Z`, `is not after ceremony_start`},
		{"announcement", `01:00:00Z`, `00:29:59Z`, `epoch_start 2027-01-01T00:29:59Z is before`},
		{"announcement", `01:00:00Z`, `01:00:00`, `epoch_start "2027-01-01T01:00:00" is not`},
		{"announcement", `2027-`, `9999-`, `outside the years`},
		{"success", `"epoch": 7,`, ``, `epoch is missing`},
		{"success", `"success"`, `"failure"`, `allows no group_key`},
		{"success", `"transcript_hash.*`, ``, `transcript_hash ""`},
		{"success", `index": 2`, `index": 1`, `share_index 1 after 1`},
		{"failure", `"failure"`, `"failed"`, `outcome is "failed"`},
		{"failure", `index": 1`, `index": 0`, `share_index 0`},
		{"failure", `signature": "`, `signature": "0`, `signatures[0].signature "0`},
	} {
		data := regexp.MustCompile(test.pattern).ReplaceAllLiteral(readSample(t, test.sample), []byte(test.replacement))
		_, err := canonicalizers[test.sample](t, data)
		checkErrorText(t, err, test.expected)
	}
}

func TestLoadNetworkAppliesDefaults(t *testing.T) {
	network, err := chain.LoadNetwork(filepath.Join("testdata", "network.json"))
	require.NoError(t, err)
	members := parseSample(t, "announcement", chain.ParseAnnouncement).Members
	expected := &chain.Network{
		ChainID: testChainID, AllowPrivateAddresses: true, Validators: members,
		Seeds:         []chain.Seed{{ID: members[0].ID, Address: "127.0.0.1:7400"}, {ID: members[1].ID, Address: "seed.example.org:7400"}},
		DealingWindow: 45 * time.Second, ComplaintWindow: 10 * time.Second, BeaconPeriod: 30 * time.Second,
		Schedule: &chain.Schedule{GenesisTime: testStart, Seed: "c0ffee", ProtocolVersion: 1, CommitteeSize: 4, EpochLength: 6 * time.Hour, CeremonyTimeout: 30 * time.Minute},
	}
	if !reflect.DeepEqual(network, expected) {
		t.Errorf("LoadNetwork = %+v, expected %+v", network, expected)
	}
	for _, path := range []string{"testdata", "testdata/absent.json", "testdata/registry.json"} {
		_, err := chain.LoadNetwork(path)
		checkErrorText(t, err, path)
	}
}
