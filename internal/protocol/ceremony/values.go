package ceremony

import (
	"crypto/sha256"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
)

// valueTable holds the known values of one stage by their hashes, and resolves their entries in the transcript. It
// remembers how far it got, so repeated calls cost O(n) per value in total.
type valueTable struct {
	stage      Stage
	rules      stageRules
	transcript *transcript
	byHash     map[chain.Hash]*value
}

type value struct {
	// body holds the message hashes of the entries.
	body []byte
	// entries holds the messages of the longest prefix of body that this member holds and whose authors ascend.
	entries []*Message
	// validCount is the length of the longest prefix of entries that is known to be valid.
	validCount int
	// validWeight is the weight of that prefix's authors.
	validWeight committee.Weight
	// neededCount is the number of entries that a member which held just these would select. It is 0 until they are all valid.
	neededCount int
	// sortedHashes is built on first use.
	sortedHashes []chain.Hash
}

func newValueTable(stage Stage, rules stageRules, transcript *transcript) *valueTable {
	return &valueTable{stage: stage, rules: rules, transcript: transcript, byHash: map[chain.Hash]*value{}}
}

func (t *valueTable) addValue(hash chain.Hash, body []byte) {
	if t.byHash[hash] == nil {
		t.byHash[hash] = &value{body: body, entries: []*Message{}}
	}
}

// addEntries adds the value with these entries, and returns its hash.
func (t *valueTable) addEntries(entries []*Message) chain.Hash {
	body := make([]byte, 0, len(entries)*hashSize)
	for _, entry := range entries {
		body = append(body, entry.Hash[:]...)
	}
	hash := sha256.Sum256(body)
	t.addValue(hash, body)
	return hash
}

func (t *valueTable) hasValue(hash chain.Hash) bool {
	return t.byHash[hash] != nil
}

func (t *valueTable) getBody(hash chain.Hash) []byte {
	return t.byHash[hash].body
}

// resolve returns a value's entries, or nil unless this member holds them all and their authors ascend.
func (t *valueTable) resolve(hash chain.Hash) []*Message {
	v := t.byHash[hash]
	if v == nil {
		return nil
	}
	for index := len(v.entries); index < len(v.body)/hashSize; index++ {
		entry := t.transcript.find(t.rules.getEntryKind(), chain.Hash(v.body[index*hashSize:]))
		if entry == nil || (index > 0 && entry.Author <= v.entries[index-1].Author) {
			return nil
		}
		v.entries = append(v.entries, entry)
	}
	return v.entries
}

func (t *valueTable) isValid(hash chain.Hash) bool {
	if t.resolve(hash) == nil {
		return false
	}
	v := t.byHash[hash]
	for v.validCount < len(v.entries) && t.rules.isValidEntry(v.entries[v.validCount]) {
		v.validWeight += t.transcript.committee.GetWeight(v.entries[v.validCount].Author)
		v.validCount++
	}
	if v.validCount < len(v.entries) || v.validWeight < t.transcript.getRequiredEntryWeight(t.stage) {
		return false
	}
	if v.neededCount == 0 {
		v.neededCount = len(t.rules.selectValue(v.entries, 0))
	}
	return v.neededCount == len(v.entries)
}

func (t *valueTable) containsEntry(hash, entry chain.Hash) bool {
	v := t.byHash[hash]
	if v == nil {
		return false
	}
	if v.sortedHashes == nil {
		v.sortedHashes = transcriptsync.SplitHashes(v.body)
		slices.SortFunc(v.sortedHashes, transcriptsync.CompareHashes)
	}
	_, isFound := slices.BinarySearchFunc(v.sortedHashes, entry, transcriptsync.CompareHashes)
	return isFound
}
