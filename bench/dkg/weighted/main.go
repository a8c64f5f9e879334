// Command weighted measures one member's CPU time for the mathematics of a whole ceremony of protocol version 3, by phase.
//
// The member starts from encoded keys and parts, and every run checks its verdicts and its final shares. The other dealers
// encrypt only this member's shares, which makes no difference to its work.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/bench/dkg/cputime"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
)

// ceremony holds the input of the measured member, which is the last but two: its indexes are among the costliest.
type ceremony struct {
	id        [32]byte
	threshold int
	members   []dkg.Member
	self      int
	secret    *dkg.EncryptionSecret
	// Each dealer has a valid part, and one with an invalid share.
	validParts, invalidParts []encodedPart
}

type encodedPart struct {
	digest                        dkg.Digest
	header, packedHeader, opening []byte
}

type scenario struct {
	batchSize, cheaterCount int
}

func main() {
	memberCount := flag.Int("members", 150, "member count")
	totalWeight := flag.Int("total-weight", 0, "share count (default: one per member)")
	weight := flag.Int("weight", 1, "weight of the measured member; the others share the rest evenly")
	dealerCount := flag.Int("dealers", 0, "dealer count (default: all members)")
	runCount := flag.Int("runs", 3, "runs per scenario")
	flag.Parse()
	log.SetFlags(0)
	*totalWeight = max(*totalWeight, *memberCount+*weight-1)
	if *dealerCount == 0 {
		*dealerCount = *memberCount
	}
	if *memberCount < 4 || *dealerCount < 4 || *dealerCount > *memberCount {
		log.Fatalf("-members %d -dealers %d: expected 4 <= dealers <= members", *memberCount, *dealerCount)
	}
	c := prepareCeremony(*memberCount, *totalWeight, *weight, *dealerCount)
	part := c.validParts[0]
	fmt.Printf("%d members, %d dealers, %d shares, threshold %d, weight %d. Bytes: dealing %d, header %d, packed %d, opening %d\n",
		*memberCount, *dealerCount, *totalWeight, c.threshold, *weight,
		c.newSession(c.members).DealingSize(), len(part.header), len(part.packedHeader), len(part.opening))
	fmt.Println("| batch | cheaters | deal | parse | verify | result | total, ms | unpack |\n|---|---|---|---|---|---|---|---|")
	runtime.GOMAXPROCS(1)
	for range *runCount {
		for _, next := range []scenario{{1, 0}, {128, 0}, {*dealerCount, 0}, {128, 1}, {128, (*dealerCount - 1) / 3}} {
			fmt.Println(c.measureRun(next))
		}
	}
}

func mustSucceed[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func (c *ceremony) newSession(members []dkg.Member) *dkg.Session {
	return mustSucceed(dkg.NewWeightedSession(c.id, c.threshold, members))
}

func prepareCeremony(memberCount, totalWeight, weight, dealerCount int) *ceremony {
	label := rand.Text()
	c := &ceremony{
		id: dkgtest.DeriveSeed(label, "ceremony", 0), threshold: totalWeight - (totalWeight-1)/3*2, self: memberCount - 2,
		validParts: make([]encodedPart, dealerCount), invalidParts: make([]encodedPart, dealerCount),
	}
	for position := range memberCount - 1 {
		key := dkg.DeriveEncryptionSecret(dkgtest.DeriveSeed(label, "encryption", position)).PublicKey()
		c.members = append(c.members, dkg.Member{EncryptionKey: key, Weight: (totalWeight - weight + position) / (memberCount - 1)})
	}
	c.secret = dkg.DeriveEncryptionSecret(dkgtest.DeriveSeed(label, "own encryption", 0))
	c.members = slices.Insert(c.members, c.self-1, dkg.Member{EncryptionKey: c.secret.PublicKey(), Weight: weight})

	// A dealer skips the members with invalid keys.
	keylessMembers := slices.Clone(c.members)
	for position := range keylessMembers {
		if position != c.self-1 {
			keylessMembers[position].EncryptionKey = [48]byte{}
		}
	}
	session := c.newSession(keylessMembers)
	firstIndex, _ := session.ShareRange(c.self)
	encodePart := func(dealer int, dealing []byte) encodedPart {
		part := dkgtest.ExtractPart(session, dealer, dealing, c.self)
		return encodedPart{part.Digest(), slices.Clone(part.Header()), part.PackHeader(), part.Opening()}
	}
	var group sync.WaitGroup
	for position := range dealerCount {
		group.Go(func() {
			dealing := session.Deal(position+1, dkgtest.DeriveSeed(label, "dealing", position))
			c.validParts[position] = encodePart(position+1, dealing)
			c.invalidParts[position] = encodePart(position+1, dkgtest.CorruptShares(session, dealing, firstIndex+weight-1))
		})
	}
	group.Wait()
	return c
}

// measureRun returns a table row. Cheaters are spread evenly over the batches.
func (c *ceremony) measureRun(run scenario) string {
	isCheater := func(position int) bool {
		return run.cheaterCount > 0 && position%(len(c.validParts)/run.cheaterCount) == 0 &&
			position/(len(c.validParts)/run.cheaterCount) < run.cheaterCount
	}
	runtime.GC()
	row, start := fmt.Sprintf("| %d | %d |", run.batchSize, run.cheaterCount), cputime.Read()
	phaseStart := start
	recordPhase := func(since time.Duration) {
		phaseStart = cputime.Read()
		row += fmt.Sprintf(" %d |", (phaseStart - since).Milliseconds())
	}

	session := c.newSession(c.members)
	mustSucceed(session.ComputeDigest(c.self, session.Deal(c.self, c.id)))
	recordPhase(phaseStart)

	parts := make([]*dkg.Part, len(c.validParts))
	for position, encoded := range c.validParts {
		if isCheater(position) {
			encoded = c.invalidParts[position]
		}
		parts[position] = mustSucceed(session.ParsePart(position+1, encoded.digest, c.self, encoded.header, encoded.opening))
	}
	recordPhase(phaseStart)

	var qualified []*dkg.Part
	var subtotals []*dkg.Subtotal
	var shareLists [][]dkg.Share
	for batch := range slices.Chunk(parts, run.batchSize) {
		verdicts, subtotal, err := session.VerifyParts(c.self, c.secret, batch)
		subtotals = append(subtotals, subtotal)
		for offset, verdict := range mustSucceed(verdicts, err) {
			if dealer := batch[offset].Dealer(); (verdict.Complaint != nil) != isCheater(dealer-1) {
				log.Fatalf("wrong verdict for dealer %d: the complaint is %x", dealer, verdict.Complaint)
			}
			if verdict.Complaint == nil {
				qualified, shareLists = append(qualified, batch[offset]), append(shareLists, verdict.Shares)
			}
		}
	}
	recordPhase(phaseStart)

	polynomial := mustSucceed(session.AggregateParts(qualified, subtotals...))
	polynomial.ListCommitments()
	firstIndex, _ := session.ShareRange(c.self)
	if err := polynomial.VerifyShares(firstIndex, mustSucceed(dkg.SumWeightedShares(shareLists))); err != nil {
		log.Fatal(err)
	}
	recordPhase(phaseStart)
	recordPhase(start)

	for _, encoded := range c.validParts {
		mustSucceed(session.UnpackHeader(encoded.packedHeader))
	}
	recordPhase(phaseStart)
	return row
}
