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

// Tree is immutable.
type Tree struct {
	items []byte
	// hashes has the root at index 1, and the children of node i at 2i and 2i+1.
	hashes []Hash
}

// NewTree hashes at least one concatenated item. It retains items.
func NewTree(items []byte) *Tree {
	all, leafCount := Range{0, len(items) / ItemSize}, 1
	for leafCount*maxLeafItemCount < all.End {
		leafCount *= 2
	}
	tree := &Tree{items: items, hashes: make([]Hash, 2*leafCount)}
	tree.computeHash(1, all)
	return tree
}

func (t *Tree) computeHash(node int, span Range) Hash {
	if left, right := span.split(); span.isLeaf() {
		t.hashes[node] = hashLeaf(t.getItems(span))
	} else {
		t.hashes[node] = hashNode(t.computeHash(2*node, left), t.computeHash(2*node+1, right))
	}
	return t.hashes[node]
}

func (t *Tree) getItems(span Range) []byte { return t.items[span.Start*ItemSize : span.End*ItemSize] }

// GetRoot returns the hash that commits to all items.
func (t *Tree) GetRoot() Hash { return t.hashes[1] }

// Open returns, from left to right, the items of each leaf that overlaps opened, and the hash of each largest subtree that
// does not.
func (t *Tree) Open(opened Range) []byte {
	return t.appendOpening(nil, 1, Range{0, len(t.items) / ItemSize}, opened)
}

func (t *Tree) appendOpening(opening []byte, node int, span, opened Range) []byte {
	switch {
	case !span.overlaps(opened):
		return append(opening, t.hashes[node][:]...)
	case span.isLeaf():
		return append(opening, t.getItems(span)...)
	}
	left, right := span.split()
	return t.appendOpening(t.appendOpening(opening, 2*node, left, opened), 2*node+1, right, opened)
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
