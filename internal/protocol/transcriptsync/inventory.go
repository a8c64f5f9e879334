package transcriptsync

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	hashSize        = len(chain.Hash{})
	groupDigestSize = 16
	cursorSize      = 1 + hashSize
	// maxPageLength keeps a page at 256 KiB.
	maxPageLength = 8192
)

// ComputePageLength returns the largest number of hashes in a page. The transcript of a small committee can exceed one
// page, so that simulations test the paging.
func ComputePageLength(memberCount int) int {
	return min(maxPageLength, memberCount*max(4, memberCount/4))
}

// inventory caches the sorted hashes and the digest of each group. A new message costs the sorting of its group only.
type inventory struct {
	groups     []group
	pageLength int
	listHashes func(group int) []chain.Hash
}

type group struct {
	hashes []chain.Hash
	// digest is nil when the group is stale.
	digest []byte
}

func newInventory(groupCount, pageLength int, listHashes func(group int) []chain.Hash) inventory {
	return inventory{groups: make([]group, groupCount), pageLength: pageLength, listHashes: listHashes}
}

func (v *inventory) invalidateGroup(index int) {
	v.groups[index].digest = nil
}

// update rebuilds the stale groups, and returns the number of their hashes. The other methods require it.
func (v *inventory) update() (hashCount int) {
	for index := range v.groups {
		if v.groups[index].digest == nil {
			hashes := v.listHashes(index)
			v.groups[index] = group{hashes, sortAndDigest(hashes)[:groupDigestSize]}
			hashCount += len(hashes)
		}
	}
	return hashCount
}

func sortAndDigest(hashes []chain.Hash) []byte {
	slices.SortFunc(hashes, CompareHashes)
	digest := sha256.Sum256(JoinHashes(hashes))
	return digest[:]
}

func (v *inventory) joinDigests() []byte {
	digests := make([]byte, 0, len(v.groups)*groupDigestSize)
	for _, group := range v.groups {
		digests = append(digests, group.digest...)
	}
	return digests
}

func (v *inventory) buildReply(request *wire.InventoryRequest) (reply *wire.Inventory, isDifferent bool, err error) {
	digests, cursor := request.GetGroupDigests(), request.GetCursor()
	if len(cursor) != 0 && len(cursor) != cursorSize {
		return nil, false, fmt.Errorf("inventory request has a cursor of %d bytes, expected 0 or %d", len(cursor), cursorSize)
	}
	reply = v.buildPage(digests, cursor)
	reply.Id = request.GetId()
	return reply, !bytes.HasPrefix(digests, v.joinDigests()), nil
}

// buildPage lists the hashes after cursor in the groups whose digest differs from the requester's.
func (v *inventory) buildPage(digests, cursor []byte) *wire.Inventory {
	var page []chain.Hash
	for index, group := range v.groups {
		hashes := group.hashes
		if bytes.HasPrefix(digests[min(len(digests), index*groupDigestSize):], group.digest) || (len(cursor) > 0 && index < int(cursor[0])) {
			continue
		}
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

// SplitHashes is the inverse of JoinHashes. It ignores a trailing partial hash, which ValidateHashes refuses.
func SplitHashes(data []byte) []chain.Hash {
	hashes := make([]chain.Hash, len(data)/hashSize)
	for index := range hashes {
		hashes[index] = chain.Hash(data[index*hashSize:])
	}
	return hashes
}

// ValidateHashes checks that a field holds at most maxCount whole hashes.
func ValidateHashes(field string, hashes []byte, maxCount int) error {
	if len(hashes)%hashSize != 0 || len(hashes) > maxCount*hashSize {
		return fmt.Errorf("%s has %d bytes, expected at most %d hashes of %d bytes", field, len(hashes), maxCount, hashSize)
	}
	return nil
}
