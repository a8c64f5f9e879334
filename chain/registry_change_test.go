package chain_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestComputedRegistryChangeSurvivesJSON(t *testing.T) {
	removed, kept, rekeyed, added := chain.ValidatorID{1}, chain.ValidatorID{1, 31: 1}, chain.ValidatorID{1, 31: 2}, chain.ValidatorID{4}
	newKey := chain.Validator{ID: rekeyed, EncryptionKey: chain.EncryptionKey{9}}
	before := chain.Registry{Height: 5, Validators: []chain.Validator{{ID: rekeyed}, {ID: removed}, {ID: kept}}}
	after := chain.Registry{Height: 8, Validators: []chain.Validator{{ID: added}, {ID: kept}, newKey}}
	expected := chain.RegistryChange{Height: 8, PreviousHeight: 5, Add: []chain.Validator{newKey, {ID: added}}, Remove: []chain.ValidatorID{removed, rekeyed}}
	encoded, err := json.Marshal(chain.NewRegistrySnapshot(before).ComputeChange(chain.NewRegistrySnapshot(after)))
	var actual chain.RegistryChange
	if err == nil {
		err = json.Unmarshal(encoded, &actual)
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the change is %s with error %v, expected %+v", encoded, err, expected)
	}
}

func TestInvalidRegistryChangeNamesTheField(t *testing.T) {
	id := fmt.Sprintf("%q", chain.ValidatorID{1})
	validator := fmt.Sprintf(`{"id":%s,"encryption_key":"%x"}`, id, make([]byte, len(chain.EncryptionKey{})))
	for body, expected := range map[string]string{
		`{"previous_height":1}`:                                                        "height is missing",
		`{"height":2}`:                                                                 "previous_height is missing",
		`{"height":2,"previous_height":2}`:                                             "expected more than previous_height 2",
		`{"height":2,"previous_height":1,"validators":[]}`:                             "validators",
		`{"height":2,"previous_height":1,"remove":["00"]}`:                             "remove[0]",
		`{"height":2,"previous_height":1,"remove":[` + id + `,` + id + `]}`:            "is a duplicate of remove[0]",
		`{"height":2,"previous_height":1,"add":[{"id":` + id + `}]}`:                   "add[0].encryption_key",
		`{"height":2,"previous_height":1,"add":[` + validator + `,` + validator + `]}`: "is a duplicate of add[0].id",
	} {
		if _, err := chain.ParseRegistryChange([]byte(body)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected one containing %q", body, err, expected)
		}
	}
}
