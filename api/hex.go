package api

import (
	"encoding/hex"
	"fmt"
)

// HexBytes is a byte string that JSON carries as hex text.
type HexBytes []byte

// MarshalText encodes b as lower-case hex.
func (b HexBytes) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, b), nil
}

// UnmarshalText decodes hex of either letter case.
func (b *HexBytes) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode([]byte{}, text)
	if err != nil {
		return fmt.Errorf("%.80q is not hex: %w", text, err)
	}
	*b = decoded
	return nil
}
