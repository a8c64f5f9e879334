package chain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// Each lower-case letter in expandingLetters has an upper case of several characters, as "ß" has "SS".
var expandingLetters = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x00df, Hi: 0x00df, Stride: 1}, {Lo: 0x0149, Hi: 0x0149, Stride: 1}, {Lo: 0x01f0, Hi: 0x01f0, Stride: 1},
	{Lo: 0x0390, Hi: 0x03b0, Stride: 32}, {Lo: 0x0587, Hi: 0x0587, Stride: 1}, {Lo: 0x1e96, Hi: 0x1e9a, Stride: 1},
	{Lo: 0x1f50, Hi: 0x1f56, Stride: 2}, {Lo: 0x1f80, Hi: 0x1fa7, Stride: 1}, {Lo: 0x1fb2, Hi: 0x1fc7, Stride: 1},
	{Lo: 0x1fd2, Hi: 0x1fd7, Stride: 1}, {Lo: 0x1fe2, Hi: 0x1fe4, Stride: 1}, {Lo: 0x1fe6, Hi: 0x1ff7, Stride: 1},
	{Lo: 0xfb00, Hi: 0xfb17, Stride: 1},
}}

// dottedI is the lower case of "İ" in Unicode. That of package strings is "i".
const dottedI = "i\u0307"

// computeSeedHash needs a schedule with defaults.
func (s *Schedule) computeSeedHash() Hash { return cmp.Or(s.SeedHash, sha256.Sum256([]byte(s.Seed))) }

// validateSeed needs a schedule with defaults. It refuses a seed whose hash depends on its letter case. Case folding
// would instead give this node other committees than earlier releases derive from the same file.
func (s *Schedule) validateSeed() error {
	if s.Seed != "" && s.SeedHash != (Hash{}) {
		return errors.New("schedule has both seed and seed_hash, expected at most one")
	}
	if letter, found := findCaseSensitiveLetter(s.Seed); found {
		return fmt.Errorf("schedule.seed %s contains %q, whose upper case would select other committees: in an existing network, "+
			`replace the field with "seed_hash": "%s", which keeps its committees; in a new one, use an ASCII seed`,
			quoteValue(s.Seed), letter, s.computeSeedHash())
	}
	return nil
}

// findCaseSensitiveLetter returns the first letter of lowerCaseText that strings.ToLower does not restore from its upper case.
func findCaseSensitiveLetter(lowerCaseText string) (letter string, found bool) {
	for _, character := range lowerCaseText {
		isExpanding := unicode.IsLower(character) && unicode.Is(expandingLetters, character)
		if isExpanding || unicode.ToLower(unicode.ToUpper(character)) != character {
			return string(character), true
		}
	}
	return dottedI, strings.Contains(lowerCaseText, dottedI)
}
