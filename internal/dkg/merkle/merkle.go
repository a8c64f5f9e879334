// Package merkle commits to a dealing's ciphertexts, so that any consecutive ones can be sent with a short proof.
//
// Invariant: the tree's shape follows from the ciphertext count alone, which prover and verifier both know. An opening
// therefore has one size and one valid encoding.
package merkle

import (
	"crypto/sha256"
	"fmt"
)

const (
	// ItemSize is the size of one ciphertext in bytes.
	ItemSize = 32
	// maxLeafItemCount makes a whole tree a third as costly to hash as leaves of one item would, for at most 128 more bytes
	// per opening.
	maxLeafItemCount = 8

	leafPrefix = 0
	nodePrefix = 1
)

// Hash is the hash of a subtree.
type Hash = [sha256.Size]byte

// Range holds the items from Start to End - 1, counted from 0.
type Range struct{ Start, End int }

func (r Range) overlaps(other Range) bool { return r.Start < other.End && other.Start < r.End }

func (r Range) isLeaf() bool { return r.End-r.Start <= maxLeafItemCount }

func (r Range) split() (left, right Range) {
	middle := (r.Start + r.End) / 2
	return Range{r.Start, middle}, Range{middle, r.End}
}

func (r Range) getSize() int { return (r.End - r.Start) * ItemSize }

// SelectItems returns the range's items, which alias the concatenated ones.
func (r Range) SelectItems(items []byte) []byte { return items[r.Start*ItemSize : r.End*ItemSize] }

func hashLeaf(items []byte) Hash {
	var input [1 + maxLeafItemCount*ItemSize]byte
	input[0] = leafPrefix
	return sha256.Sum256(input[:1+copy(input[1:], items)])
}

func hashNode(left, right Hash) Hash {
	input := [1 + 2*sha256.Size]byte{nodePrefix}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}

// ComputeRoot returns the hash that commits to at least one concatenated item.
func ComputeRoot(items []byte) Hash {
	span := Range{0, len(items) / ItemSize}
	if span.isLeaf() {
		return hashLeaf(items)
	}
	left, _ := span.split()
	return hashNode(ComputeRoot(items[:left.getSize()]), ComputeRoot(items[left.getSize():]))
}

// Open returns, from left to right, the items of each leaf that overlaps opened, and the hash of each largest subtree that
// does not. It costs as much as ComputeRoot, which is less than sending the items, so no tree is kept.
func Open(items []byte, opened Range) []byte {
	return appendOpening(nil, items, Range{0, len(items) / ItemSize}, opened)
}

func appendOpening(opening, items []byte, span, opened Range) []byte {
	switch {
	case !span.overlaps(opened):
		hash := ComputeRoot(span.SelectItems(items))
		return append(opening, hash[:]...)
	case span.isLeaf():
		return append(opening, span.SelectItems(items)...)
	}
	left, right := span.split()
	return appendOpening(appendOpening(opening, items, left, opened), items, right, opened)
}

// GetOpeningSize returns the size in bytes of Open's result in a tree of itemCount items.
func GetOpeningSize(itemCount int, opened Range) int {
	return getOpeningSize(Range{0, itemCount}, opened)
}

func getOpeningSize(span, opened Range) int {
	switch {
	case !span.overlaps(opened):
		return sha256.Size
	case span.isLeaf():
		return span.getSize()
	}
	left, right := span.split()
	return getOpeningSize(left, opened) + getOpeningSize(right, opened)
}

// ParseOpening returns the opened items and the root that they imply. The caller must compare that root.
func ParseOpening(itemCount int, opened Range, opening []byte) (items []byte, root Hash, err error) {
	if expected := GetOpeningSize(itemCount, opened); len(opening) != expected {
		return nil, root, fmt.Errorf("opening has %d bytes, expected %d", len(opening), expected)
	}
	consume := func(size int) []byte {
		consumed := opening[:size]
		opening = opening[size:]
		return consumed
	}
	var computeHash func(span Range) Hash
	computeHash = func(span Range) Hash {
		switch {
		case !span.overlaps(opened):
			return Hash(consume(sha256.Size))
		case span.isLeaf():
			leaf := consume(span.getSize())
			start, end := max(span.Start, opened.Start)-span.Start, min(span.End, opened.End)-span.Start
			items = append(items, leaf[start*ItemSize:end*ItemSize]...)
			return hashLeaf(leaf)
		}
		left, right := span.split()
		return hashNode(computeHash(left), computeHash(right))
	}
	root = computeHash(Range{0, itemCount})
	return items, root, nil
}
