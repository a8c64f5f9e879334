//go:build e2e

package main

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/lightclient"
)

// followerRoundCount fills one data page and part of a head.
const followerRoundCount = 40

// followerContent is what a follower serves of epoch 2.
type followerContent struct {
	handover api.Handover
	message  api.MessageSignature
	rounds   [followerRoundCount]api.BeaconRound
}

func readFollowerContent(ctx context.Context, client *api.Client) (content followerContent, err error) {
	var errs [followerRoundCount + 2]error
	content.handover, errs[0] = client.GetHandover(ctx, 2)
	content.message, errs[1] = client.GetMessage(ctx, 2, 0)
	for index := range content.rounds {
		content.rounds[index], errs[index+2] = client.GetBeaconRound(ctx, 2, uint64(index+1))
	}
	return content, errors.Join(errs[:]...)
}

func TestFollowerServesTheSameAfterPowerLoss(t *testing.T) {
	runWithLoopDevices(t, func() {
		localnet.Run(t, localnet.Options{NodeCount: 4}, func(ctx context.Context, network *localnet.Network) error {
			for epoch := uint64(1); epoch <= 2; epoch++ {
				_, err := network.RunEpoch(ctx, observer.Plan{Epoch: epoch, Members: network.Nodes, CeremonyTimeout: time.Minute,
					Protocol: manifest.Protocol{ProtocolVersion: chain.ProtocolVersion3}, BeaconPeriod: chain.ChainPaced})
				require.NoError(t, err)
				require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
					_, err := network.Connect(node).ReleaseRound(ctx, epoch, followerRoundCount)
					return errors.Join(err, network.Connect(node).ReleaseMessage(ctx, epoch, 0, []byte("state root")))
				}))
			}
			certificate, err := network.Connect(network.Nodes[0]).GetCertificate(ctx, 1)
			require.NoError(t, err)
			mountPoint := filepath.Join(t.TempDir(), "disk")
			createDisk(t, mountPoint)
			trustedKey := lightclient.TrustedKey{Epoch: 1, GroupKey: certificate.GroupKey}
			follower := localnet.StartFollower(t, filepath.Join(mountPoint, "new", "data"), trustedKey.String(), network.Nodes[0].APIAddress)
			client := api.NewClient(follower.Address, "")
			var served followerContent
			require.NoError(t, network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() (err error) {
				served, err = readFollowerContent(ctx, client)
				return err
			}))
			follower.Kill()
			dropUnsyncedWrites(t, mountPoint)

			network.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(network.Nodes))
			network.Launcher.Kill(network.Nodes...)
			follower.Start()
			require.NoError(t, network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error { return client.CheckLive(ctx) }))
			restored, err := readFollowerContent(ctx, client)
			if !reflect.DeepEqual(restored, served) {
				t.Errorf("the follower serves %+v, expected %+v", restored, served)
			}
			return err
		})
	})
}
