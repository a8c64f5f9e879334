package transcriptsync

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// maxSummaryLength is the largest number of author sets in a summary. A member with more answers with a page.
	maxSummaryLength = 2048
	// membersPerWorkUnit converts the scan of an author set to the work for one hash.
	membersPerWorkUnit = 8
)

// Subgroup holds the messages of one group and view. An honest author has one of them, or only a few.
type Subgroup struct {
	Group int
	View  uint32
}

// groupSummary is a group in the form of a summary.
type groupSummary struct {
	// subgroups ascend by view.
	subgroups []subgroupSummary
	// named holds the entries that are not ListedByAuthor.
	named []Entry
}

type subgroupSummary struct {
	// entries ascend by author.
	entries []Entry
	authors *committee.Set
	encoded *wire.AuthorSet
}

func (v *inventory) getSummary(index int) *groupSummary {
	if v.groups[index].summary != nil {
		return v.groups[index].summary
	}
	summary, entries := &groupSummary{}, v.listEntries(index)
	v.workCount += len(entries)
	entries = slices.DeleteFunc(entries, func(entry Entry) bool {
		if entry.Listing != ListedByAuthor {
			summary.named = append(summary.named, entry)
		}
		return entry.Listing != ListedByAuthor
	})
	for len(entries) > 0 {
		authors, count := v.committee.NewSet(), 0
		for ; count < len(entries) && entries[count].View == entries[0].View; count++ {
			authors.Add(entries[count].Author)
		}
		subgroup := subgroupSummary{entries: entries[:count], authors: authors}
		subgroup.encoded = encodeAuthorSet(Subgroup{index, entries[0].View}, authors)
		subgroup.encoded.Digest = subgroup.computeDigest(authors)
		summary.subgroups = append(summary.subgroups, subgroup)
		entries = entries[count:]
	}
	v.groups[index].summary = summary
	return summary
}

func encodeAuthorSet(subgroup Subgroup, authors *committee.Set) *wire.AuthorSet {
	return &wire.AuthorSet{Group: uint32(subgroup.Group), View: subgroup.View, Authors: bytes.TrimRight(authors.Encode(), "\x00")}
}

// findSubgroup returns an empty summary if this member holds nothing of the subgroup that a validated set names.
func (v *inventory) findSubgroup(set *wire.AuthorSet) subgroupSummary {
	subgroups := v.getSummary(int(set.GetGroup())).subgroups
	index, isFound := slices.BinarySearchFunc(subgroups, set.GetView(), func(subgroup subgroupSummary, view uint32) int {
		return cmp.Compare(subgroup.encoded.GetView(), view)
	})
	if !isFound {
		return subgroupSummary{authors: v.committee.NewSet()}
	}
	return subgroups[index]
}

// computeDigest returns the digest that a peer would send if it held just this member's messages of authors.
func (s subgroupSummary) computeDigest(authors *committee.Set) []byte {
	hashes := make([]byte, 0, len(s.entries)*hashSize)
	for index := range s.entries {
		if entry := &s.entries[index]; authors.Contains(entry.Author) {
			hashes = append(hashes, entry.Hash[:]...)
		}
	}
	return computeDigest(hashes)
}

// appendHashes appends the hashes of one author's messages.
func (s subgroupSummary) appendHashes(hashes []chain.Hash, author int) []chain.Hash {
	index, _ := slices.BinarySearchFunc(s.entries, author, func(entry Entry, author int) int { return entry.Author - author })
	for ; index < len(s.entries) && s.entries[index].Author == author; index++ {
		hashes = append(hashes, s.entries[index].Hash)
	}
	return hashes
}

// buildSummary returns nil if the summary would exceed its limits. It names the requester's own messages by hash, so that
// the requester adopts them even from a group that it no longer repairs.
func (v *inventory) buildSummary(requester int) *wire.Inventory {
	reply := &wire.Inventory{IsSummary: true}
	var hashes []chain.Hash
	for index := range v.groups {
		summary := v.getSummary(index)
		for _, entry := range summary.named {
			if entry.Listing == ListedByHash || entry.Author == requester {
				hashes = append(hashes, entry.Hash)
			}
		}
		for _, subgroup := range summary.subgroups {
			reply.AuthorSets = append(reply.AuthorSets, subgroup.encoded)
			hashes = subgroup.appendHashes(hashes, requester)
		}
	}
	if len(reply.AuthorSets) > maxSummaryLength || len(hashes) > maxPageLength {
		return nil
	}
	reply.Hashes = JoinHashes(hashes)
	return reply
}

func (v *inventory) validateAuthorSets(field string, sets []*wire.AuthorSet, maxCount int) error {
	if len(sets) > maxCount {
		return fmt.Errorf("%s has %d author sets, expected at most %d", field, len(sets), maxCount)
	}
	maxSize := (v.committee.CountMembers() + 7) / 8
	for _, set := range sets {
		if int64(set.GetGroup()) >= int64(len(v.groups)) || len(set.GetAuthors()) > maxSize || len(set.GetDigest()) > digestSize {
			return fmt.Errorf("%s has an author set with group %d, %d bytes of authors and %d of digest, expected below %d, at most %d and at most %d",
				field, set.GetGroup(), len(set.GetAuthors()), len(set.GetDigest()), len(v.groups), maxSize, digestSize)
		}
	}
	return nil
}

func (v *inventory) decodeAuthors(set *wire.AuthorSet) *committee.Set {
	v.workCount += 1 + v.committee.CountMembers()/membersPerWorkUnit
	return v.committee.DecodeSet(set.GetAuthors())
}

// comparison is the relation of a peer's author set to this member's messages.
type comparison uint8

const (
	// holdsAll means that this member has exactly the peer's messages of each author in the set.
	holdsAll comparison = iota
	// lacksAuthors means that it has no message of some, so the digest says nothing.
	lacksAuthors
	// differsInContent means that an author has signed several messages, of which the two hold different ones.
	differsInContent
)

// compareSet also returns the authors of the set of which this member has no message.
func (v *inventory) compareSet(set *wire.AuthorSet) (comparison, []int) {
	own := v.findSubgroup(set)
	if own.encoded != nil && bytes.Equal(own.encoded.GetDigest(), set.GetDigest()) {
		return holdsAll, nil
	}
	authors := v.decodeAuthors(set)
	var lacking []int
	for author := range authors.All() {
		if !own.authors.Contains(author) {
			lacking = append(lacking, author)
		}
	}
	switch {
	case len(lacking) > 0:
		return lacksAuthors, lacking
	case bytes.Equal(own.computeDigest(authors), set.GetDigest()):
		return holdsAll, nil
	default:
		return differsInContent, nil
	}
}
