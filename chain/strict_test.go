package chain_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestUnmarshalIsAsStrictAsTheParsers(t *testing.T) {
	for name, destination := range map[string]json.Unmarshaler{
		"announcement": &chain.Announcement{}, "registry": &chain.Registry{}, "network": &chain.Network{}, "success": &chain.Certificate{},
	} {
		data := readSample(t, name)
		require.NoError(t, json.Unmarshal(data, destination))
		misspelled := bytes.Replace(data, []byte("{"), []byte(`{"treshold": 3,`), 1)
		checkErrorText(t, json.Unmarshal(misspelled, destination), `unknown field "treshold"`)
	}
	var announcement chain.Announcement
	require.NoError(t, json.Unmarshal(readSample(t, "announcement"), &announcement))
	if expected := parseSample(t, "announcement", chain.ParseAnnouncement); !reflect.DeepEqual(&announcement, expected) {
		t.Errorf("json.Unmarshal gives %v, expected %v", announcement, expected)
	}
}

func TestFieldNamesAreASCIIAndTextIsUTF8(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{`"signatures"`, "\"\u017fignatures\"", `unknown field "\u017fignatures"`},
		{`"signatures"`, `"\u017fignatures"`, `unknown field "\u017fignatures"`},
		{`"group_key"`, "\"group_\u212aey\"", `unknown field "group_\u212aey"`},
		{`"success"`, "\"succ\xe8s\"", "line 4 is not valid UTF-8"},
	} {
		_, err := chain.ParseCertificate([]byte(strings.Replace(string(readSample(t, "success")), testCase.old, testCase.replacement, 1)))
		checkErrorText(t, err, testCase.expected)
	}
}

func TestAmbiguousScheduleSeedGivesAWarning(t *testing.T) {
	for seed, expected := range map[string]string{
		"main net": "", "caf\u00e9": "", "\u00a0main\r\n": "", "\ud55c": "",
		"main\u00a0net": "U+00A0", "main\tnet": "U+0009", "cafe\u0301": "U+0301", "main\u200b": "U+200B",
		"caf\ufffd": "U+FFFD", "\u1112\u1161\u11ab": "U+1112",
	} {
		warnings := strings.Join((&chain.Network{Schedule: &chain.Schedule{Seed: seed}}).ListWarnings(), "\n")
		if (warnings == "") != (expected == "") || !strings.Contains(warnings, expected) {
			t.Errorf("seed %+q gives the warnings %q, expected %q", seed, warnings, expected)
		}
	}
}

func TestSyntaxErrorsNameTheEditingMistake(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"epoch\": 7,\r\n}": "remove the comma", `{"members": [{}, ]}`: "remove the comma",
		"// epoch 7\n{}": "no comments", "{\n# epoch 7\n}": "no comments", "```json\n{}\n```": "code fence",
	} {
		_, err := chain.ParseAnnouncement([]byte(text))
		checkErrorText(t, err, expected)
	}
}
