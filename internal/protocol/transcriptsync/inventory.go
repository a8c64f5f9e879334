package transcriptsync

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	hashSize   = len(chain.Hash{})
	digestSize = 16
	cursorSize = 1 + hashSize
	// maxPageLength keeps a page at 256 KiB.
	maxPageLength = 8192
)

// ComputePageLength returns the largest number of hashes in a page. The transcript of a small committee can exceed one
// page, so that simulations test the paging.
func ComputePageLength(memberCount int) int {
	return min(maxPageLength, memberCount*max(4, memberCount/4))
}

// Entry is a message that this member advertises.
type Entry struct {
	Hash    chain.Hash
	View    uint32
	Author  int
	Listing Listing
}

// Listing is how a summary shows an entry. A page shows all entries.
type Listing uint8

const (
	// ListedByAuthor sets the author's bit.
	ListedByAuthor Listing = iota
	// ListedByHash suits a message whose copies may have different authors.
	ListedByHash
	// ListedForAuthor shows the hash only to the message's author.
	ListedForAuthor
)

// groupMask has bit i set for group i.
type groupMask uint32

func (m groupMask) contains(group int) bool { return m&(1<<group) != 0 }

// inventory describes what this member holds. It builds each form of a group on first use after a change, so a message
// costs nothing until a peer asks.
type inventory struct {
	committee   *committee.Committee
	listEntries func(group int) []Entry
	pageLength  int
	groups      []group
	// workCount is the number of hashes that were sorted, hashed or encoded since takeWorkCount.
	workCount int
}

type group struct {
	// summary and page are nil while they are stale.
	summary *groupSummary
	page    *groupPage
}

type groupPage struct {
	sortedHashes []chain.Hash
	digest       []byte
}

func newInventory(config Config) inventory {
	return inventory{
		committee: config.Committee, listEntries: config.ListEntries,
		pageLength: ComputePageLength(config.Committee.CountMembers()), groups: make([]group, config.GroupCount),
	}
}

func (v *inventory) invalidateGroup(index int) {
	v.groups[index] = group{}
}

func (v *inventory) takeWorkCount() int {
	count := v.workCount
	v.workCount = 0
	return count
}

func (v *inventory) getPage(index int) *groupPage {
	if v.groups[index].page == nil {
		var hashes []chain.Hash
		for _, entry := range v.listEntries(index) {
			hashes = append(hashes, entry.Hash)
		}
		slices.SortFunc(hashes, CompareHashes)
		v.groups[index].page = &groupPage{hashes, computeDigest(JoinHashes(hashes))}
		v.workCount += len(hashes)
	}
	return v.groups[index].page
}

func computeDigest(hashes []byte) []byte {
	digest := sha256.Sum256(hashes)
	return digest[:digestSize]
}

func (v *inventory) joinDigests() []byte {
	var digests []byte
	for index := range v.groups {
		digests = append(digests, v.getPage(index).digest...)
	}
	return digests
}

func (v *inventory) buildReply(requester int, request *wire.InventoryRequest) (*wire.Inventory, error) {
	if size := len(request.GetCursor()); size != 0 && size != cursorSize {
		return nil, fmt.Errorf("inventory request has a cursor of %d bytes, expected 0 or %d", size, cursorSize)
	}
	var reply *wire.Inventory
	if request.GetWantsSummary() {
		reply = v.buildSummary(requester)
	}
	if reply == nil {
		reply = v.buildPage(request)
	}
	reply.Id = request.GetId()
	v.workCount += len(reply.GetHashes())/hashSize + len(reply.GetAuthorSets())
	return reply, nil
}

// buildPage lists the hashes after the cursor, in the requested groups whose digest differs from the requester's.
func (v *inventory) buildPage(request *wire.InventoryRequest) *wire.Inventory {
	digests, cursor := request.GetGroupDigests(), request.GetCursor()
	var page []chain.Hash
	for index := range v.groups {
		if groupMask(request.GetExcludedGroups()).contains(index) || (len(cursor) > 0 && index < int(cursor[0])) {
			continue
		}
		own := v.getPage(index)
		if bytes.HasPrefix(digests[min(len(digests), index*digestSize):], own.digest) {
			continue
		}
		hashes := own.sortedHashes
		if len(cursor) > 0 && index == int(cursor[0]) {
			start, isFound := slices.BinarySearchFunc(hashes, chain.Hash(cursor[1:]), CompareHashes)
			if isFound {
				start++
			}
			hashes = hashes[start:]
		}
		page = append(page, hashes[:min(len(hashes), v.pageLength-len(page))]...)
		if len(page) == v.pageLength {
			return &wire.Inventory{Hashes: JoinHashes(page), NextCursor: append([]byte{byte(index)}, page[len(page)-1][:]...)}
		}
	}
	return &wire.Inventory{Hashes: JoinHashes(page)}
}

func (v *inventory) validateReply(reply *wire.Inventory) error {
	if size := len(reply.GetNextCursor()); size != 0 && size != cursorSize {
		return fmt.Errorf("inventory has a next_cursor of %d bytes, expected 0 or %d", size, cursorSize)
	}
	if !reply.GetIsSummary() {
		return validateHashes("inventory", reply.GetHashes(), v.pageLength)
	}
	if err := validateHashes("summary", reply.GetHashes(), maxPageLength); err != nil {
		return err
	}
	return v.validateAuthorSets("summary", reply.GetAuthorSets(), maxSummaryLength)
}

// CompareHashes orders hashes by their bytes.
func CompareHashes(a, b chain.Hash) int {
	return bytes.Compare(a[:], b[:])
}

// JoinHashes returns the wire form of a list of hashes.
func JoinHashes(hashes []chain.Hash) []byte {
	data := make([]byte, 0, len(hashes)*hashSize)
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data
}

// SplitHashes is the inverse of JoinHashes. It ignores a trailing partial hash.
func SplitHashes(data []byte) []chain.Hash {
	hashes := make([]chain.Hash, len(data)/hashSize)
	for index := range hashes {
		hashes[index] = chain.Hash(data[index*hashSize:])
	}
	return hashes
}

// validateHashes checks that a field holds at most maxCount whole hashes.
func validateHashes(field string, hashes []byte, maxCount int) error {
	if len(hashes)%hashSize != 0 || len(hashes) > maxCount*hashSize {
		return fmt.Errorf("%s has %d bytes, expected at most %d hashes of %d bytes", field, len(hashes), maxCount, hashSize)
	}
	return nil
}
