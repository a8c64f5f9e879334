package merkle

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func TestOpeningGivesItsItemsAndBindsEveryByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		itemCount := rapid.OneOf(rapid.IntRange(1, 70), rapid.IntRange(4090, 4096)).Draw(t, "item count")
		start := rapid.IntRange(0, itemCount-1).Draw(t, "start")
		opened := Range{start, rapid.IntRange(start+1, itemCount).Draw(t, "end")}
		items := make([]byte, itemCount*ItemSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(items)
		opening, expectedRoot := Open(items, opened), ComputeRoot(items)
		actual, root, err := ParseOpening(itemCount, opened, opening)
		if err != nil || root != expectedRoot || !bytes.Equal(actual, items[opened.Start*ItemSize:opened.End*ItemSize]) {
			t.Fatalf("opening gives other items or another root, with error %v", err)
		}
		if _, _, err := ParseOpening(itemCount, opened, opening[1:]); err == nil {
			t.Fatal("a truncated opening is accepted")
		}
		opening[rapid.IntRange(0, len(opening)-1).Draw(t, "offset")] ^= 1
		if _, root, _ := ParseOpening(itemCount, opened, opening); root == expectedRoot {
			t.Fatal("a modified opening gives the same root")
		}
	})
}
