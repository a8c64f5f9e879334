package tuvara

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/doctor"
)

// checkInterval limits how often an API call without the token can make peers probe this node.
const checkInterval = 5 * time.Second

// checkCache holds the last result of the reachability check.
type checkCache struct {
	mutex        sync.Mutex
	checkedAt    time.Time
	reachability api.Check
}

// RunChecks diagnoses the node's readiness, key file, disk space, clock, reachability and CPU capacity.
// It asks a few peers to probe the advertised addresses, which can take several seconds.
func (n *Node) RunChecks(ctx context.Context) ([]api.Check, error) {
	reachability, err := callService(ctx, n, n.checkReachability)
	if err != nil {
		return nil, err
	}
	status := n.GetStatus()
	memberCount, timeout := n.findCeremonyLoad(status)
	return []api.Check{
		doctor.CheckReadiness(status),
		doctor.CheckKeyFile(n.config.KeyFile),
		doctor.CheckDiskSpace(doctor.ReadFreeBytes(n.config.DataDirectory)),
		doctor.CheckClock(status),
		reachability,
		doctor.CheckCPU(memberCount, n.pacer.ProjectDuration(memberCount), timeout),
	}, nil
}

func (n *Node) checkReachability(ctx context.Context) (api.Check, error) {
	n.checks.mutex.Lock()
	defer n.checks.mutex.Unlock()
	if time.Since(n.checks.checkedAt) >= checkInterval {
		askedCount, reachedCount, err := n.gossip.CheckReachability(ctx)
		if err != nil {
			return api.Check{}, err
		}
		ownRecord, _ := n.gossip.Record(n.ID())
		n.checks.reachability = doctor.CheckReachability(ownRecord.Addresses, askedCount, reachedCount)
		if askedCount > 0 {
			n.checks.checkedAt = time.Now()
		}
	}
	return n.checks.reachability, nil
}

// findCeremonyLoad returns the committee size and timeout of the next or active epoch, else the network's defaults.
func (n *Node) findCeremonyLoad(status api.Status) (memberCount int, timeout time.Duration) {
	if epoch := n.findEpoch(cmp.Or(status.NextEpoch, status.ActiveEpoch)); epoch != nil {
		return epoch.MemberCount, epoch.CeremonyDeadline.Sub(epoch.CeremonyStart)
	}
	if schedule := n.config.Network.Schedule; schedule != nil {
		return schedule.CommitteeSize, schedule.CeremonyTimeout
	}
	return min(status.ValidatorCount, chain.DefaultCommitteeSize), chain.DefaultCeremonyTimeout
}
