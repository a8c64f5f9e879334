package standby

import "github.com/tuvara-chain/tuvara/internal/protocol/addresstable"

// Of each versionBlockSize versions, the first markSize have markSpare, and the next markSize have markFailback.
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

// markVersion returns the lowest version from minVersion on that has this directory's mark.
func (d *Detector) markVersion(minVersion uint64, isAddressChange bool) uint64 {
	mark := markSpare
	switch isMissing := d.right.current.State == RightMissing; {
	case !isMissing && isAddressChange:
		return minVersion
	case !isMissing:
		mark = markHolder
	case isAddressChange:
		mark = min(getMark(d.own.Version), markFailback)
	case d.supersedeCount > 0:
		mark = markFailback
	}
	version := minVersion
	for getMark(version) != mark {
		version++
	}
	return version
}
