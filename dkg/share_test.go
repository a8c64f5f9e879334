package dkg_test

import (
	"encoding/gob"
	"encoding/xml"
	"io"
	"testing"

	"github.com/tuvara-chain/tuvara/dkg"
)

func TestEncodersRefuseAShare(t *testing.T) {
	type container struct{ Share dkg.Share }
	for name, encode := range map[string]func(any) error{"gob": gob.NewEncoder(io.Discard).Encode, "xml": xml.NewEncoder(io.Discard).Encode} {
		if encode(container{dkg.Share{1}}) == nil {
			t.Errorf("%s encoded a share, expected an error", name)
		}
	}
}
