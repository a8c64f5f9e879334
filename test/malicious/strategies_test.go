//go:build e2e

package malicious

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim/ceremonysim"
)

// lateVictimStrategy needs a victim that gets the announcement after all others have their key.
const lateVictimStrategy = "bad_share_for_offline"

// lotteryTime is how long after ceremony_start the victim of a proposer joins at the latest.
const lotteryTime = 10 * time.Second

// defaultStrategies produce each kind of evidence and a recovery.
var defaultStrategies = []string{"rogue_key", "false_complaint/wrong_shared_point", "double_votes", "dependent_messages", lateVictimStrategy}

// needsLottery selects the strategies that act only once the leaderless views have failed. Their victim joins late, so that each
// quorum needs a malicious vote.
func needsLottery(name string) bool {
	return *versionFlag >= chain.ProtocolVersion2 && (strings.HasSuffix(name, "_proposer") || name == "padded_proposal")
}

// addPrerequisites returns a strategy with those that give it an occasion to act.
func addPrerequisites(name string) []string {
	switch {
	case name == "withheld_fetch_replies":
		return []string{name, "withheld_votes", "withheld_dealing"}
	case needsLottery(name):
		return []string{name, "useless_leaderless_votes"}
	default:
		return []string{name}
	}
}

// listCeremonies returns the strategies of each ceremony. All malicious members use the same one, except that the
// variants of a strategy share a ceremony if there are enough members.
func listCeremonies() (ceremonies [][]string) {
	if *memberCountFlag == 0 {
		return slices.Collect(slices.Chunk(defaultStrategies, 1))
	}
	for _, name := range ceremonysim.ListStrategies(uint32(*versionFlag)) {
		last := len(ceremonies) - 1
		if family := path.Dir(name); family != "." && family == path.Dir(ceremonies[last][0]) && len(ceremonies[last]) < (*memberCountFlag-1)/3 {
			ceremonies[last] = append(ceremonies[last], name)
		} else {
			ceremonies = append(ceremonies, []string{name})
		}
	}
	return ceremonies
}

// announceUntilSuccess lets the victim join late if the strategy needs that.
func (c *attackedCeremony) announceUntilSuccess(ctx context.Context, strategyName string) error {
	connect := func(ends link) { c.connectMesh(ends, true) }
	first := c.honest
	if strategyName == lateVictimStrategy || needsLottery(strategyName) {
		first = c.honest[:len(c.honest)-1]
	}
	if err := c.announce(ctx, first, connect); err != nil {
		return err
	}
	firstContext := ctx
	if needsLottery(strategyName) {
		// Without the victim more than f members are faulty, so no key is promised until it has joined.
		var cancel context.CancelFunc
		firstContext, cancel = context.WithTimeout(ctx, *leadTimeFlag+lotteryTime)
		defer cancel()
	}
	if err := c.waitForSuccess(firstContext, first); err != nil && firstContext.Err() == nil {
		return err
	}
	if err := c.announce(ctx, c.honest[len(first):], connect); err != nil {
		return err
	}
	return c.waitForSuccess(ctx, c.honest)
}

func TestHonestProcessesAgreeOnKey(t *testing.T) {
	// The windows are the defaults at 150 members.
	window := max(time.Second, time.Duration(*memberCountFlag)*200*time.Millisecond)
	for _, names := range listCeremonies() {
		t.Run(names[0], func(t *testing.T) {
			t.Parallel()
			runCeremony(t, chain.Network{DealingWindow: window, ComplaintWindow: (window / 3).Truncate(time.Millisecond)}, func(ctx context.Context, c *attackedCeremony) error {
				c.start(ctx, t, func(member int) []string {
					return addPrerequisites(names[member%len(names)])
				})
				// The victim may join late.
				c.runCoalition(c.maliciousCount * (len(c.honest) - 1))
				if err := c.announceUntilSuccess(ctx, names[0]); err != nil {
					return err
				}
				useErr := c.waitForUse(ctx, names)
				view, err := c.finish(ctx)
				if err == nil {
					t.Logf("%v: key after %v in views %d and %d; %d qualified, %d disqualified, %d proofs", names, computeTimeToKey(view),
						view.DealingRound, view.ComplaintRound, len(view.Qualified), len(view.Disqualified), view.EvidenceCount)
				}
				return errors.Join(useErr, err)
			})
		})
	}
}
