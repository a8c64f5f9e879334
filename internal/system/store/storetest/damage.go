// Package storetest damages database files for tests.
package storetest

import (
	"bytes"
	"encoding/binary"
)

// The layout of a bbolt branch page.
const (
	pageSize         = 4096
	flagsOffset      = 8
	countOffset      = 10
	firstChildOffset = 24
	entrySize        = 16
	branchFlag       = 1
)

// ListCyclicVariants returns a copy of file for each child of each branch page, in which that child is the page itself.
func ListCyclicVariants(file []byte) (variants [][]byte) {
	order := binary.NativeEndian
	for id := range len(file) / pageSize {
		page := file[id*pageSize:]
		if order.Uint64(page) != uint64(id) || order.Uint16(page[flagsOffset:]) != branchFlag {
			continue
		}
		for child := range int(order.Uint16(page[countOffset:])) {
			variant := bytes.Clone(file)
			order.PutUint64(variant[id*pageSize+firstChildOffset+child*entrySize:], uint64(id))
			variants = append(variants, variant)
		}
	}
	return variants
}
