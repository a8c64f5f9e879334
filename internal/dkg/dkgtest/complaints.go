package dkgtest

import (
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// ComplaintFault is a way to accuse an honest dealer.
type ComplaintFault string

// The faults of MakeFalseComplaint.
const (
	ValidShare                 ComplaintFault = "valid_share"
	WellFormedDealing          ComplaintFault = "well_formed_dealing"
	InvalidComplaintProof      ComplaintFault = "invalid_complaint_proof"
	TruncatedComplaint         ComplaintFault = "truncated_complaint"
	WrongSharedPoint           ComplaintFault = "wrong_shared_point"
	SharedPointOutsideSubgroup ComplaintFault = "shared_point_outside_subgroup"
	SharedPointAtInfinity      ComplaintFault = "shared_point_at_infinity"
)

// ListComplaintFaults returns every ComplaintFault.
func ListComplaintFaults() []ComplaintFault {
	return []ComplaintFault{
		ValidShare, WellFormedDealing, InvalidComplaintProof, TruncatedComplaint, WrongSharedPoint,
		SharedPointOutsideSubgroup, SharedPointAtInfinity,
	}
}

// MakeFalseComplaint returns a complaint against a valid dealing. Session.VerifyComplaint must reject it.
func MakeFalseComplaint(
	session *dkg.Session, dealer int, dealing []byte, complainer int, secret *dkg.EncryptionSecret, fault ComplaintFault,
) []byte {
	// The value and its proof do not depend on the ciphertext, so they are correct for dealing too.
	firstIndex, _ := session.ShareRange(complainer)
	complaint := VerifyDealing(session, dealer, CorruptShares(session, dealing, firstIndex), complainer, secret).Complaint
	var opening []byte
	if len(complaint) > layout.ShareComplaintSize {
		complaint, opening = complaint[:layout.ShareComplaintSize], ExtractPart(session, dealer, dealing, complainer).Opening()
	}
	encodedSharedPoint, sharedPointProof, err := layout.SplitShareComplaint(complaint)
	if err != nil {
		panic(fmt.Sprintf("dealing from member %d is not valid: %v", dealer, err))
	}
	sharedPoint, err := curve.DecodeSubgroupPoint(encodedSharedPoint)
	if err != nil {
		panic(err)
	}
	switch fault {
	case ValidShare:
	case WellFormedDealing:
		return []byte{layout.KindMalformedDealing}
	case InvalidComplaintProof:
		flipLastBit(sharedPointProof)
	case TruncatedComplaint:
		return complaint[:len(complaint)-1]
	case WrongSharedPoint:
		sharedPoint.Double(&sharedPoint)
	case SharedPointOutsideSubgroup:
		torsion := newOrderThreePoint()
		sharedPoint.Add(&sharedPoint, &torsion)
	case SharedPointAtInfinity:
		sharedPoint = bls.G1Affine{}
	default:
		panic(fmt.Sprintf("unknown complaint fault %q", fault))
	}
	return append(layout.EncodeShareComplaint(sharedPoint.Bytes(), sharedPointProof), opening...)
}
