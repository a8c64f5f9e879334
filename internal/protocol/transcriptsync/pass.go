package transcriptsync

import (
	"bytes"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Need says how much of a group this member repairs.
type Need uint8

const (
	// NeedConflicts repairs only what differs although this member has a message of each of the peer's authors.
	NeedConflicts Need = iota
	// NeedAuthors fetches by author. It suits messages that their author and view determine.
	NeedAuthors
	// NeedMessages fetches by author, and then by hash what still differs.
	NeedMessages
	// NeedHashes fetches only by hash. It suits messages that are often useless, because a refused hash is not fetched again.
	NeedHashes
)

// key names a message by its hash, or else all messages of an author in a subgroup.
type key struct {
	hash     chain.Hash
	subgroup Subgroup
	// author is 0 in a key by hash.
	author int
}

type passStep uint8

const (
	// readingSummary is the first step, and the only one between members that hold the same messages.
	readingSummary passStep = iota
	fetchingSummarized
	readingPages
	fetchingLastPage
)

// pass brings this member up to what one peer held at its start.
type pass struct {
	step passStep
	// missing holds the keys of the last inventory that were not requested yet.
	missing []key
	// differences holds the author sets of the summary that did not match.
	differences []*wire.AuthorSet
	// listedGroups are read page by page, from cursor on.
	listedGroups groupMask
	cursor       []byte
	// isBlocked means that other peers held the claims on all of missing. It is scanned again when the first is dropped,
	// so that no peer can make each of its replies cost a scan of every page.
	isBlocked bool
	// hasRefusal means that a fetched message was not admitted. It may have preceded a message that it depends on, so the
	// pages are read again, once.
	hasRefusal, isRepetition bool
}

// allGroups is listed by a peer that sends no summary.
const allGroups = ^groupMask(0)

// AnswerInventoryRequest sends a summary or a page. It returns the work that this took, in hashes.
func (s *Syncer) AnswerInventoryRequest(member int, request *wire.InventoryRequest) (workCount int, err error) {
	s.inventory.takeWorkCount()
	reply, err := s.inventory.buildReply(member, request)
	if err != nil {
		return 0, err
	}
	s.config.Send(member, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: reply}})
	p := &s.peers[member]
	p.lacksSummaries = p.lacksSummaries || (!request.GetWantsSummary() && request.GetExcludedGroups() == 0)
	s.renewRequest(p)
	return s.inventory.takeWorkCount(), nil
}

// HandleInventory takes a summary or a page from a member. It returns the work that this took, in hashes.
func (s *Syncer) HandleInventory(member int, reply *wire.Inventory) (workCount int, err error) {
	if err := s.inventory.validateReply(reply); err != nil {
		return 0, err
	}
	p := &s.peers[member]
	if p.request == nil || p.request.keys != nil || reply.GetId() != p.request.id {
		return 0, nil
	}
	s.inventory.takeWorkCount()
	s.finishRequest(p)
	hashes := SplitHashes(reply.GetHashes())
	for _, hash := range hashes {
		if s.config.IsMissing(hash) {
			p.pass.missing = append(p.pass.missing, key{hash: hash})
		}
	}
	if reply.GetIsSummary() {
		s.readSummary(p.pass, reply.GetAuthorSets())
	} else {
		p.readPage(reply.GetNextCursor())
	}
	s.sendRequests()
	return len(hashes) + s.inventory.takeWorkCount(), nil
}

// readSummary leaves the authors beyond maxPageLength to the pages, which bounds the memory of a pass.
func (s *Syncer) readSummary(pass *pass, sets []*wire.AuthorSet) {
	pass.step = fetchingSummarized
	for _, set := range sets {
		relation, authors := s.inventory.compareSet(set)
		if relation == holdsAll {
			continue
		}
		pass.differences = append(pass.differences, &wire.AuthorSet{
			Group: set.GetGroup(), View: set.GetView(), Authors: bytes.Clone(set.GetAuthors()), Digest: bytes.Clone(set.GetDigest()),
		})
		subgroup := Subgroup{int(set.GetGroup()), set.GetView()}
		if !s.isFetchedByAuthor(subgroup.Group) {
			continue
		}
		if len(pass.missing)+len(authors) > maxPageLength {
			pass.listedGroups |= 1 << subgroup.Group
			continue
		}
		for _, author := range authors {
			pass.missing = append(pass.missing, key{subgroup: subgroup, author: author})
		}
	}
}

func (p *peer) readPage(nextCursor []byte) {
	if p.pass.step == readingSummary {
		p.lacksSummaries = true
		p.pass.listedGroups = allGroups
	}
	p.pass.cursor = bytes.Clone(nextCursor)
	p.pass.step = readingPages
	if len(nextCursor) == 0 {
		p.pass.step = fetchingLastPage
	}
}

func (s *Syncer) isFetchedByAuthor(group int) bool {
	need := s.config.SelectNeed(group)
	return need == NeedAuthors || need == NeedMessages
}

func (s *Syncer) isMissing(sought key) bool {
	if sought.author == 0 {
		return s.config.IsMissing(sought.hash)
	}
	return s.isFetchedByAuthor(sought.subgroup.Group) && s.config.LacksAuthor(sought.subgroup, sought.author)
}

// continuePass sends the next request of a pass, unless it is blocked or has ended.
func (s *Syncer) continuePass(p *peer) {
	pass := p.pass
	if pass.isBlocked && s.claims[pass.missing[0]] {
		return
	}
	keys := s.takeKeys(&pass.missing, passHashLimit, s.claims)
	pass.isBlocked = keys == nil && len(pass.missing) > 0
	if keys != nil {
		s.startRequest(p, keys)
		return
	}
	if pass.isBlocked {
		return
	}
	if pass.step == fetchingSummarized {
		pass.listedGroups |= s.selectDifferingGroups(pass.differences)
		pass.differences = nil
		if pass.listedGroups != 0 {
			pass.step = readingPages
			pass.hasRefusal = false
		}
	}
	if pass.step == fetchingLastPage && pass.hasRefusal && !pass.isRepetition {
		pass.step = readingPages
		pass.isRepetition = true
	}
	if pass.step == readingSummary || pass.step == readingPages {
		s.startRequest(p, nil)
		return
	}
	s.finishPass(p)
}

// selectDifferingGroups runs after the fetches by author, and returns the groups in which only hashes can show what is missing.
func (s *Syncer) selectDifferingGroups(sets []*wire.AuthorSet) (groups groupMask) {
	for _, set := range sets {
		subgroup := Subgroup{int(set.GetGroup()), set.GetView()}
		if groups.contains(subgroup.Group) {
			continue
		}
		relation, authors := s.inventory.compareSet(set)
		isDifferent := relation != holdsAll
		switch s.config.SelectNeed(subgroup.Group) {
		case NeedConflicts:
			isDifferent = relation == differsInContent
		case NeedAuthors:
			isDifferent = slices.ContainsFunc(authors, func(author int) bool { return s.config.LacksAuthor(subgroup, author) })
		}
		if isDifferent {
			groups |= 1 << subgroup.Group
		}
	}
	return groups
}

func (s *Syncer) buildInventoryRequest(p *peer) *wire.InventoryRequest {
	request := &wire.InventoryRequest{
		Id: p.request.id, NeedsShare: s.config.NeedsShare(), WantsSummary: p.pass.step == readingSummary, Cursor: p.pass.cursor,
	}
	if p.pass.step != readingSummary {
		request.ExcludedGroups = uint32(^p.pass.listedGroups)
	}
	if p.lacksSummaries {
		request.GroupDigests = s.inventory.joinDigests()
	}
	return request
}
