package standby

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// Of each versionBlockSize versions, each mark before markHolder has markSize, and markHolder has the rest.
const (
	versionBlockSize = 4096
	markSize         = 32
)

// versionMark is what the version of a record says about its signer. Peers of every release relay it.
type versionMark uint64

const (
	// markSpare is a new directory without the voting right.
	markSpare versionMark = iota
	// markFailback is a directory without the right that has taken over because no other process answered.
	markFailback
	// markCandidate is a directory without the right that is the validator's first if the network is new.
	markCandidate
	// markHolder has the right. Its address changes count up by one, and so can reach a version with another mark.
	markHolder
)

func getMark(version uint64) versionMark {
	return min(versionMark(version%versionBlockSize/markSize), markHolder)
}

// IsSignedWithRight reports whether the version of record shows that its signer had the voting right. record may be nil.
func IsSignedWithRight(record *addresstable.Entry) bool {
	return record != nil && getMark(record.Version) == markHolder
}

// IsFailback reports whether the version of record shows that its signer has left standby without the voting right.
func IsFailback(record *addresstable.Entry) bool { return getMark(record.Version) == markFailback }

// IsFromNewDirectory reports whether record is a candidate's, or was signed after this directory became one.
func (d *Detector) IsFromNewDirectory(record *addresstable.Entry) bool {
	return getMark(record.Version) == markCandidate || (d.isCandidate() && record.Version > d.own.Version)
}

// MustReportNewDirectory reports whether peerRecord is that of a candidate which would count this directory as new, but has no
// record of it to pass to IsFromNewDirectory. peerRecord may be nil.
func (d *Detector) MustReportNewDirectory(peerRecord *addresstable.Entry) bool {
	return d.own == nil && peerRecord != nil && getMark(peerRecord.Version) == markCandidate && peerRecord.Version < d.firstRightVersion
}

func (d *Detector) isCandidate() bool {
	return (d.right.current.State == RightMissing || d.right.isConfirmedCandidate) && d.own != nil && d.missingMark == markCandidate && d.CanPublish()
}

// endCandidacy sets the mark of later records without the right. The directory can then no longer prove to be the first.
func (d *Detector) endCandidacy(missingMark versionMark) {
	d.missingMark = missingMark
	if d.right.isConfirmedCandidate {
		d.right.isConfirmedCandidate = false
		d.right.rewriteRight()
	}
}

// selectTakeoverMark returns markFailback only if this directory has yielded to a process on other addresses. That process
// may supersede such a record, which a replaced machine must not do to its spare.
func (d *Detector) selectTakeoverMark(highest *addresstable.Entry) versionMark {
	hasSameAddresses := highest != nil && slices.Equal(highest.Addresses, d.addresses)
	if (d.isStandby || d.missingMark == markFailback) && !hasSameAddresses {
		return markFailback
	}
	return markSpare
}

// markVersion returns the lowest version from minVersion on that has this directory's mark.
func (d *Detector) markVersion(minVersion uint64, isAddressChange bool) uint64 {
	mark := markHolder
	if d.right.current.State == RightMissing {
		mark = d.missingMark
	} else if isAddressChange {
		return minVersion
	}
	version := minVersion
	for getMark(version) != mark {
		version++
	}
	return version
}
