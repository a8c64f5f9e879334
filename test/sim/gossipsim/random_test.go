package gossipsim

import (
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	faultPhaseLength = 2 * time.Minute
	// settleTimeout exceeds the maximum backoff between superseding records.
	settleTimeout = 15 * time.Minute
	epochCount    = 3
)

// faultRun injects random faults. Host 0 is an honest seed that keeps its IP, so a path between all nodes exists.
type faultRun struct {
	*World
	endAt    time.Time
	backups  map[int][]store.Record // by validator
	retired  map[*Host]bool
	outcomes [epochCount]chain.Outcome
}

var faults = []struct {
	name   string
	inject func(*faultRun, *Host)
}{
	{"address change", func(_ *faultRun, h *Host) { h.ChangeAddress() }},
	{"address burst", (*faultRun).publishBurst},
	{"crash", func(r *faultRun, h *Host) { r.restart(h) }},
	{"crash near a commit", (*faultRun).crashNearCommit},
	{"crash of all", (*faultRun).restartAll},
	{"backup", func(r *faultRun, h *Host) { r.backups[h.Validator] = h.Disk.Snapshot() }},
	{"old disk", func(r *faultRun, h *Host) { r.restart(h); h.RestoreDisk(r.backups[h.Validator]) }},
	{"empty disk", func(r *faultRun, h *Host) { r.restart(h); h.RestoreDisk(nil) }},
	{"clock step", func(r *faultRun, h *Host) { r.restart(h); h.ClockSkew = r.drawSkew() }},
	{"pause", func(r *faultRun, h *Host) { h.Pause(r.drawOutage()) }},
	{"move", func(r *faultRun, h *Host) { r.addInstance(h, true) }},
	{"second instance", func(r *faultRun, h *Host) { r.addInstance(h, false) }},
	{"activity", (*faultRun).changeActivity},
	{"confirmation", func(_ *faultRun, h *Host) { h.callProcess((*process).ConfirmTakeover) }},
	{"partition", (*faultRun).partition},
	{"one-way links", (*faultRun).blockLinks},
	{"heal", func(r *faultRun, _ *Host) { r.Network.Heal() }},
	{"busy", func(r *faultRun, h *Host) { h.SetBusy(r.DrawBool(0.8)) }},
	{"registry change", func(r *faultRun, h *Host) { h.SetValidators(r.IDs[:len(r.IDs)-r.Rand.IntN(3)]) }},
	{"certificate", (*faultRun).storeCertificate},
}

func (r *faultRun) drawOutage() time.Duration {
	return min(r.DrawDuration(0, time.Second<<r.Rand.IntN(8)), r.endAt.Sub(r.Now()))
}

func (r *faultRun) drawSkew() time.Duration {
	return []time.Duration{0, 0, -5 * time.Hour, 24 * 365 * time.Hour}[r.Rand.IntN(4)]
}

func (r *faultRun) restart(h *Host) {
	h.Stop(r.DrawBool(0.5))
	r.After(r.drawOutage(), func() {
		if !r.retired[h] {
			h.Start()
		}
	})
}

func (r *faultRun) restartAll(*Host) {
	if r.DrawBool(0.3) {
		for _, h := range r.ListRunningHosts() {
			r.restart(h)
		}
	}
}

func (r *faultRun) crashNearCommit(h *Host) {
	h.ChangeAddress()
	r.After(r.DrawDuration(0, 2*r.config.MaxCommitTime), func() { r.restart([]*Host{h, r.drawHost()}[r.Rand.IntN(2)]) })
}

func (r *faultRun) publishBurst(h *Host) {
	for range 20 {
		r.After(r.DrawDuration(0, time.Second), h.ChangeAddress)
	}
}

func (r *faultRun) addInstance(old *Host, stopsOld bool) {
	if old.Validator == 0 || old.Tamper != nil {
		return
	}
	added := r.AddHost(old.Validator)
	added.ClockSkew = r.drawSkew()
	added.RestoreDisk([][]store.Record{nil, r.backups[old.Validator], old.Disk.Snapshot()}[r.Rand.IntN(3)])
	if stopsOld {
		r.retired[old] = true
		old.Stop(r.DrawBool(0.5))
	}
	added.Start()
}

func (r *faultRun) changeActivity(h *Host) {
	h.Activity.IsVoting, h.Activity.AnnouncedEpoch = r.DrawBool(0.5), r.Rand.Uint64N(3)
}

func (r *faultRun) partition(*Host) {
	sides := make([][]int, 2+r.Rand.IntN(3))
	for index := range r.Hosts {
		side := r.Rand.IntN(len(sides))
		sides[side] = append(sides[side], index)
	}
	r.Network.Partition(sides...)
}

func (r *faultRun) blockLinks(h *Host) {
	for range r.Hosts {
		r.Network.BlockLink(h.Index, r.drawHost().Index)
	}
}

func (r *faultRun) storeCertificate(h *Host) {
	epoch := r.Rand.Uint64N(epochCount)
	h.StoreOutcome(epoch, "")
	r.Hosts[0].StoreOutcome(epoch, []chain.Outcome{chain.OutcomeFailure, chain.OutcomeSuccess}[r.Rand.IntN(2)])
	r.outcomes[epoch] = r.Hosts[0].Outcomes[epoch]
}

func (w *World) drawHost() *Host { return w.Hosts[w.Rand.IntN(len(w.Hosts))] }

func selectValidatorCount(seed uint64) int {
	switch {
	case seed%1000 == 99:
		return 150
	case seed%50 == 0:
		return 31
	}
	return 4 + int(seed%10)
}

func runRandomFaults(seed uint64) (*World, error) {
	w := NewWorld(Config{
		Seed: seed, ValidatorCount: selectValidatorCount(seed), SeedCount: 1 + int(seed%3), IsChecked: true,
		MaxCommitTime: 5 * time.Millisecond << (seed % 9),
		Conditions:    sim.Conditions{MaxDelay: 4 * time.Millisecond << (seed % 7), LossRate: 0.002, DuplicateRate: 0.02},
	})
	if index := w.Rand.IntN(2 * len(adversaries)); index < len(adversaries) {
		w.Counters[adversaries[index].name]++
		for _, host := range w.Hosts[len(w.Hosts)-(len(w.Hosts)-1)/3:] {
			host.Tamper = adversaries[index].newTamper(w)
		}
	}
	w.StartHosts(w.DrawDuration(0, 10*time.Second))
	r := &faultRun{World: w, endAt: w.Now().Add(faultPhaseLength), backups: map[int][]store.Record{}, retired: map[*Host]bool{}}
	for range 10 + w.Rand.IntN(40+len(w.Hosts)) {
		w.After(w.DrawDuration(0, faultPhaseLength-5*time.Second), func() {
			fault := faults[w.Rand.IntN(len(faults))]
			w.Counters[fault.name]++
			fault.inject(r, w.drawHost())
		})
	}
	w.RunFor(faultPhaseLength)
	return w, r.healAndCheck()
}

func (r *faultRun) healAndCheck() error {
	r.Network.Heal()
	r.Network.Conditions.LossRate = 0
	for _, host := range r.Hosts {
		host.SetValidators(r.IDs)
		for epoch := range uint64(epochCount) {
			host.StoreOutcome(epoch, "") // a late announcement
		}
	}
	if _, err := r.WaitForRecords(G7Timeout); err != nil {
		return err
	}
	_, err := r.WaitUntil(G7Timeout, func() (err error) {
		for epoch, outcome := range r.outcomes {
			err = errors.Join(err, r.CheckOutcome(uint64(epoch), outcome))
		}
		return err
	})
	if err == nil {
		_, err = r.WaitUntil(settleTimeout, r.CheckActiveInstances)
	}
	return err
}

func TestRandomFaults(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: randomSeedCount}, func(seed uint64, counters sim.Counters) error {
		w, err := runRandomFaults(seed)
		counters.Merge(w.Counters)
		return err
	})
	t.Logf("\n%v", counters)
	paths := []string{"standby entered", "standby left", "unsynced commit lost", "certificate received", "invalid record rejected"}
	for _, adversary := range adversaries {
		paths = append(paths, adversary.name)
	}
	if err := counters.RequireCoverage(5, paths...); err != nil && checksCoverage && !sim.HasSeedOverride() {
		t.Error(err)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		first, _ := runRandomFaults(seed)
		second, _ := runRandomFaults(seed)
		if first.Fingerprint() != second.Fingerprint() {
			t.Errorf("seed %d has fingerprints %x and %x", seed, first.Fingerprint(), second.Fingerprint())
		}
	}
}
