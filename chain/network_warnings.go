package chain

import (
	"fmt"
	"unicode"
)

// ListWarnings describes each value of a valid network that is probably not what
// its author meant. Normalizing such a value instead would give this node other
// committees than nodes of earlier releases derive from the same file.
func (n *Network) ListWarnings() []string {
	if n.Schedule == nil {
		return nil
	}
	seed := n.Schedule.applyDefaults().Seed
	for _, character := range seed {
		if description := describeAmbiguousCharacter(character); description != "" {
			return []string{fmt.Sprintf("schedule.seed %+.*q contains %U, %s; a seed that looks the same but has other bytes "+
				"gives other committees, so check that every node has a copy of the same network file",
				maxQuotedLength, seed, character, description)}
		}
	}
	return nil
}

// hangulJamo holds the letters into which Unicode normalization decomposes a Korean syllable.
var hangulJamo = &unicode.RangeTable{R16: []unicode.Range16{{Lo: 0x1100, Hi: 0x11ff, Stride: 1}}}

// describeAmbiguousCharacter returns "" unless editors, clipboards or file systems are known to insert character.
func describeAmbiguousCharacter(character rune) string {
	switch {
	case character == unicode.ReplacementChar:
		return "the result of a failed encoding conversion"
	case character != ' ' && unicode.IsSpace(character):
		return "white space other than an ASCII space"
	case !unicode.IsPrint(character):
		return "an invisible character"
	case unicode.In(character, unicode.Mn, hangulJamo):
		return "a combining character, as in a decomposed accent"
	case unicode.ToLower(unicode.ToUpper(character)) != character || character == 'ß':
		return "a letter whose upper case gives another seed"
	}
	return ""
}
