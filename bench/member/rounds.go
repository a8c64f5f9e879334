package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	signatures "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// The real member collects every collectedInterval-th round. For the others, pushCount peers send it the group signature.
	collectedInterval = 8
	pushCount         = 3
)

// roundDriver is the chain node and the rest of the first epoch's committee. The peers answer as soon as the real member's
// partial signature arrives, so a round's delay is the time that it spends in that member.
type roundDriver struct {
	client   *api.Client
	encoding signatures.Encoding
	// peers is indexed by position minus 1, and is nil for the real member.
	peers []*peer
	// The peers' shares lie on the line through groupSecret and the real member's share, which no aggregate can tell.
	groupSecret, slope fr.Element

	mutex  sync.Mutex
	rounds map[uint64]*drivenRound
}

type drivenRound struct {
	expected signatures.Signature
	// replies is nil once the peers have sent them.
	replies    map[*peer][]byte
	releasedAt time.Time
	// delay is 0 until the real member has served the round.
	delay time.Duration
}

// runEpochsWithRounds gives the delays as p50 / p90 / maximum.
func (b *benchmark) runEpochsWithRounds(ctx context.Context) (first, handover cost, err error) {
	if first, err = b.runEpoch(ctx, epochPlan{number: 1, timeout: chain.DefaultCeremonyTimeout, period: chain.ChainPaced}); err != nil {
		return first, handover, err
	}
	driver, err := b.newRoundDriver(first.announcement, first.epoch.Qualified)
	if err != nil {
		return first, handover, err
	}
	b.rounds.Store(driver)
	events, err := b.client.StreamEvents(ctx, api.EventRound)
	if err != nil {
		return first, handover, err
	}
	var tasks errgroup.Group
	roundContext, stopRounds := context.WithCancel(ctx)
	tasks.Go(func() error { return driver.recordRounds(events) })
	tasks.Go(func() error { return driver.releaseRounds(roundContext, b.blockInterval) })
	_ = observer.Sleep(ctx, settleTime) // runHandover reports the end of ctx.
	idleAt := time.Now()
	_ = observer.Sleep(ctx, settleTime)
	announcedAt := time.Now()
	handover, err = b.runHandover(ctx)
	if err == nil {
		err = observer.Sleep(ctx, settleTime)
	}
	stopRounds()
	if err := errors.Join(err, events.Close(), tasks.Wait()); err != nil {
		return first, handover, err
	}
	times := []time.Time{idleAt, announcedAt, handover.epoch.CeremonyStart, handover.epoch.Timeline[len(handover.epoch.Timeline)-1].At}
	for index, window := range []string{"before the announcement", "in the lead time", "in the ceremony"} {
		text, err := driver.describeDelays(times[index], times[index+1])
		if err != nil {
			return first, handover, err
		}
		handover.details += fmt.Sprintf("\n  rounds %s:%s", window, text)
	}
	return first, handover, nil
}

// newRoundDriver repeats the constant terms of the qualified dealings, to learn the group's secret.
func (b *benchmark) newRoundDriver(announcement *chain.Announcement, qualified []chain.ValidatorID) (*roundDriver, error) {
	ceremonyID, position := announcement.CeremonyID(b.network.ChainID), announcement.Position(b.member.ID())
	key, err := keyfile.Load(b.network.KeyPath(b.member))
	if err != nil {
		return nil, err
	}
	constantSession, err := newSession(announcement, ceremonyID, 1, position)
	if err != nil {
		return nil, err
	}
	session, err := newSession(announcement, ceremonyID, announcement.Threshold, position)
	if err != nil {
		return nil, err
	}
	computeShare := func(session *dkg.Session, dealer int, seed [32]byte) *fr.Element {
		verdict := dkgtest.VerifyDealing(session, dealer, session.Deal(dealer, seed), position, key.EncryptionSecret())
		return new(fr.Element).SetBytes(verdict.Shares[0][:])
	}
	d := &roundDriver{client: b.client, encoding: signatures.Compressed, rounds: map[uint64]*drivenRound{}}
	if announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		d.encoding = signatures.Uncompressed
	}
	for index, member := range announcement.Members {
		d.peers = append(d.peers, b.peers[member.ID])
		switch {
		case !slices.Contains(qualified, member.ID):
		case index+1 != position:
			d.groupSecret.Add(&d.groupSecret, computeShare(constantSession, index+1, ceremonyID))
		default:
			constant := computeShare(constantSession, position, key.DealingSeed())
			d.groupSecret.Add(&d.groupSecret, constant)
			d.slope.Sub(computeShare(session, position, key.DealingSeed()), constant)
			d.slope.Div(&d.slope, new(fr.Element).SetUint64(uint64(position)))
		}
	}
	return d, nil
}

func (d *roundDriver) prepareRound(round uint64) (*drivenRound, error) {
	key, message := beacon.Key{Epoch: 1, Round: round}, signatures.RoundMessage(round)
	driven := &drivenRound{expected: signatures.Sign(d.groupSecret.Bytes(), message), replies: map[*peer][]byte{}}
	if round%collectedInterval != 0 {
		for _, index := range rand.Perm(len(d.peers))[:pushCount] {
			driven.replies[d.peers[index]] = beaconservice.EncodeMessage(beacon.Message{Key: key, Kind: beacon.KindRound, Signature: driven.expected}, true)
		}
		return driven, nil
	}
	var point, step bls.G2Affine
	if _, err := point.SetBytes(driven.expected[:]); err != nil {
		return nil, err
	}
	step.ScalarMultiplication(&point, new(fr.Element).Div(&d.slope, &d.groupSecret).BigInt(new(big.Int)))
	for _, scripted := range d.peers {
		partial := point.Add(&point, &step).Marshal()
		if d.encoding == signatures.Compressed {
			compressed := point.Bytes()
			partial = compressed[:]
		}
		driven.replies[scripted] = beaconservice.EncodeMessage(beacon.Message{Key: key, Kind: beacon.KindPartial, Partial: partial}, true)
	}
	return driven, nil
}

// releaseRounds runs until ctx ends. Like a chain, it releases on time, also while earlier calls have no reply.
func (d *roundDriver) releaseRounds(ctx context.Context, interval time.Duration) error {
	for round, releaseAt := uint64(1), time.Now(); ; round, releaseAt = round+1, releaseAt.Add(interval) {
		driven, err := d.prepareRound(round)
		if err != nil || observer.Sleep(ctx, time.Until(releaseAt)) != nil {
			return err
		}
		driven.releasedAt = time.Now()
		d.mutex.Lock()
		d.rounds[round] = driven
		d.mutex.Unlock()
		go func() { _, _ = d.client.ReleaseRound(ctx, 1, round) }() // A failed release shows as a missing round.
	}
}

// answerPartial is called for each partial signature that a peer gets from the real member.
func (d *roundDriver) answerPartial(round uint64) {
	d.mutex.Lock()
	var replies map[*peer][]byte
	if driven := d.rounds[round]; driven != nil {
		replies, driven.replies = driven.replies, nil
	}
	d.mutex.Unlock()
	for scripted, payload := range replies {
		if scripted != nil {
			scripted.conn.Load().Send(transport.PriorityControl, payload)
		}
	}
}

// recordRounds returns when the stream ends, or at a wrong round.
func (d *roundDriver) recordRounds(events *api.EventStream) error {
	for event, err := events.Next(); err == nil; event, err = events.Next() {
		d.mutex.Lock()
		driven := d.rounds[event.Round.Round]
		isExpected := driven != nil && driven.expected == event.Round.Signature
		if isExpected {
			driven.delay = time.Since(driven.releasedAt)
		}
		d.mutex.Unlock()
		if !isExpected {
			return fmt.Errorf("round %d has the signature %s, which is not the group's", event.Round.Round, event.Round.Signature)
		}
	}
	return nil
}

// describeDelays covers the rounds that were released from start to before end.
func (d *roundDriver) describeDelays(start, end time.Time) (text string, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delays := map[string][]time.Duration{}
	for round, driven := range d.rounds {
		switch {
		case driven.releasedAt.Before(start) || !driven.releasedAt.Before(end):
		case driven.delay == 0:
			return "", fmt.Errorf("round %d was not served", round)
		case round%collectedInterval == 0:
			delays["collected"] = append(delays["collected"], driven.delay)
		default:
			delays["received"] = append(delays["received"], driven.delay)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(delays)) {
		sorted := slices.Sorted(slices.Values(delays[kind]))
		getPercentile := func(percent int) int64 { return sorted[(len(sorted)*percent-1)/100].Milliseconds() }
		text += fmt.Sprintf(" %d %s in %d / %d / %d ms;", len(sorted), kind, getPercentile(50), getPercentile(90), getPercentile(100))
	}
	return text, nil
}
