package observer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

func TestChainNodeRepeatsEveryLostAnnouncement(t *testing.T) {
	var announced sync.Map
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/epochs/{epoch}", func(_ http.ResponseWriter, request *http.Request) { announced.Store(request.PathValue("epoch"), true) })
	routes.HandleFunc("/v1/epochs/{epoch}/release", func(writer http.ResponseWriter, request *http.Request) {
		if _, found := announced.Load(request.PathValue("epoch")); !found {
			writer.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(writer, `{"round":1}`)
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)

	blocks, start := NewChain(make([]manifest.Node, 1), time.Millisecond), time.Now()
	var members []chain.Validator
	for index := range byte(4) {
		members = append(members, chain.Validator{ID: chain.ValidatorID{9, index}, EncryptionKey: chain.EncryptionKey{9, index}})
	}
	for epoch := range uint64(4) {
		blocks.AdoptEpoch(&chain.Announcement{Epoch: epoch, Members: members, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour)})
	}
	blocks.SetHalted(true)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		blocks.Run(t.Context(), func(manifest.Node) *api.Client { return api.NewClient(server.URL, "") })
	})
	waitForAnnouncements := func(epochs ...string) {
		for _, epoch := range epochs {
			require.Poller{Interval: time.Millisecond, Timeout: 10 * time.Second}.WaitUntil(t, "epoch "+epoch+" is announced", func() bool {
				_, found := announced.Load(epoch)
				return found
			})
		}
	}
	waitForAnnouncements("3")
	announced.Clear()
	waitForAnnouncements("0", "1", "2", "3")
	// A restored disk can lack the oldest epoch and the newest, and have those in between.
	announced.Delete("0")
	announced.Delete("3")
	waitForAnnouncements("0")
}
