package gossipservice

import (
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestRecordsAndCertificatesReachAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 8)
		_, err := nodes[5].Publish(t.Context(), []string{"Node.Example:7400"})
		require.NoError(t, err)
		waitForAddress(t, nodes, 5, "node.example:7400")
		require.NoError(t, nodes[7].certificates.AcceptCertificate(gossiptest.MakeCertificate(1)))
		waitForAll(t, nodes, "the certificate is held", func(node *testNode) bool { return node.certificates.held.Load() != nil })
		if count := len(nodes[0].Peers()); count == 0 || count > gossip.MaxLinkCount {
			t.Errorf("the seed has %d peers, expected 1 to %d", count, gossip.MaxLinkCount)
		}
	})
}

func TestRestartKeepsRecordsAndNeedsNoSeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 3)
		directory := t.TempDir()
		var receivedCount, visibleCount atomic.Int32
		first := startNode(t, network, 3, 3, directory, func(config *Config) {
			config.OnAddressChange = func(*addresstable.Entry) { receivedCount.Add(1) }
			config.OnRecord = func(*addresstable.Entry) { visibleCount.Add(1) }
		})
		waitUntil(t, "both callbacks report all 4 records", func() bool { return receivedCount.Load() == 4 && visibleCount.Load() == 4 })
		first.stop()
		nodes[0].stop()
		second := startNode(t, network, 3, 3, directory)
		if actual, expected := second.ListRecords(), first.ListRecords(); len(expected) != 4 || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("records after the restart are %v, expected the 4 records %v", actual, expected)
		}
		second.stop()
		startNode(t, network, 3, 100, directory)
		waitForAddress(t, nodes[1:], 3, transporttest.DeriveAddress(100))
	})
}

func TestLowerInstanceStandsByUntilTheOtherStops(t *testing.T) {
	for name, isBlocked := range map[string]bool{"direct probe": false, "probe through peers": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, nodes := startNetwork(t, 3)
				network.SetFilter(func(source, target netip.Addr) bool {
					return isBlocked && source == transporttest.DeriveIP(3) && target == transporttest.DeriveIP(100)
				})
				var isStandby atomic.Bool
				old := startNode(t, network, 3, 3, t.TempDir(), func(config *Config) { config.OnStandby = isStandby.Store })
				waitForAddress(t, nodes, 3, transporttest.DeriveAddress(3))
				replacement := startNode(t, network, 3, 100, t.TempDir(), confirmTakeover)
				waitUntil(t, "the old instance is in standby", isStandby.Load)
				if _, err := old.Publish(t.Context(), []string{"a.example:1"}); !errors.Is(err, standby.ErrStandby) || replacement.Standby() {
					t.Fatalf("Publish in standby returned %v; standby of the replacement: %t", err, replacement.Standby())
				}
				waitForAddress(t, nodes, 3, transporttest.DeriveAddress(100))
				replacement.stop()
				waitForAddress(t, nodes, 3, transporttest.DeriveAddress(3))
				waitUntil(t, "the old instance has left standby", func() bool { return !isStandby.Load() })
			})
		})
	}
}

func TestPublishOfNewDirectoryWaitsForProbes(t *testing.T) {
	for isFirstRunning, expected := range map[bool]error{true: standby.ErrStandby, false: nil} {
		synctest.Test(t, func(t *testing.T) {
			network, nodes := startNetwork(t, 4)
			if !isFirstRunning {
				nodes[3].stop()
			}
			isStandby := make(chan bool, 2)
			second := startNode(t, network, 3, 100, t.TempDir(), func(config *Config) { config.OnStandby = func(value bool) { isStandby <- value } })
			<-isStandby
			startedAt := time.Now()
			if _, err := second.Publish(t.Context(), []string{"a.example:1"}); !errors.Is(err, expected) || time.Since(startedAt) > 30*time.Second {
				t.Errorf("Publish returned %v after %v, expected %v", err, time.Since(startedAt), expected)
			}
		})
	}
}

func TestCheckReachabilityCountsOnlyThisProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 5)
		for host, expected := range map[int]int{1: standby.PeerCount, 2: 0, 100: 0} { // own, foreign and unused address
			_, err := nodes[1].Publish(t.Context(), []string{transporttest.DeriveAddress(host)})
			require.NoError(t, err)
			askedCount, reachedCount, err := nodes[1].CheckReachability(t.Context(), standby.PeerCount, 0)
			if err != nil || askedCount != standby.PeerCount || reachedCount != expected {
				t.Errorf("host %d: %d of %d peers reached the node, error %v, expected %d of %d", host, reachedCount, askedCount, err, expected, standby.PeerCount)
			}
		}
	})
}

func TestPeersWithoutIPv6DoNotFailAnIPv6Address(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 5)
		published := []string{transporttest.DeriveAddress(1), transporttest.DeriveAddress(100), "[2001:db8::1]:7400"}
		record, err := nodes[1].Publish(t.Context(), published)
		require.NoError(t, err)
		for index, expected := range []standby.Result{{AskedCount: 2, ReachedCount: 2}, {AskedCount: 2}, {}} {
			askedCount, reachedCount, err := nodes[1].CheckReachability(t.Context(), 2, uint32(slices.Index(record.Addresses, published[index])+1))
			if err != nil || (standby.Result{AskedCount: askedCount, ReachedCount: reachedCount}) != expected {
				t.Errorf("%s: %d of %d peers reached the node, error %v, expected %+v", published[index], reachedCount, askedCount, err, expected)
			}
		}
	})
}

func TestCheckReachabilityWaitsForLookupAsLongAsADial(t *testing.T) {
	for lookupDelay, expected := range map[time.Duration]int{transport.LookupTimeout - time.Second: standby.PeerCount, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			network, nodes := startNetwork(t, 5)
			network.SetName("node.example", transporttest.DeriveIP(1))
			network.SetLookupDelay(lookupDelay)
			_, err := nodes[1].Publish(t.Context(), []string{"node.example:7400"})
			require.NoError(t, err)
			askedCount, reachedCount, err := nodes[1].CheckReachability(t.Context(), standby.PeerCount, 0)
			if err != nil || askedCount != standby.PeerCount || reachedCount != expected {
				t.Errorf("lookups of %s: %d of %d peers reached the node, error %v, expected %d of %d", lookupDelay, reachedCount, askedCount, err, expected, standby.PeerCount)
			}
		})
	}
}

func TestSetValidatorsFetchesIgnoredRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startNetwork(t, 3)
		node := startNode(t, network, 3, 3, t.TempDir(), func(config *Config) { config.Validators = gossiptest.IDs[:2] })
		waitForAddress(t, []*testNode{node}, 1, transporttest.DeriveAddress(1))
		if record, isHeld := node.Record(gossiptest.IDs[2]); isHeld {
			t.Fatalf("the node holds record %v of an unregistered validator", record)
		}
		node.SetValidators(gossiptest.IDs)
		waitForAddress(t, []*testNode{node}, 2, transporttest.DeriveAddress(2))
	})
}

func TestFailedPublishShowsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 2)
		node, expected := nodes[1], nodes[1].ListRecords()
		if _, err := node.Publish(t.Context(), []string{"10.0.0.1:1"}); !errors.Is(err, addresstable.ErrInvalidAddress) {
			t.Errorf("Publish of a private address returned %v", err)
		}
		require.NoError(t, node.store.Close())
		if _, err := node.Publish(t.Context(), []string{"a.example:1"}); !errors.Is(err, ErrStopped) {
			t.Errorf("Publish with a closed store returned %v", err)
		}
		if err := <-node.runResult; !errors.Is(err, store.ErrClosed) {
			t.Errorf("Run returned %v, expected the write error", err)
		}
		if actual := node.ListRecords(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("records are %v, expected %v", actual, expected)
		}
	})
}

func TestRecordLogCompactsWithoutLoss(t *testing.T) {
	log, database := RecordLog{}, openStore(t, t.TempDir(), 0)
	table := addresstable.NewTable(nil, nil)
	own := gossiptest.SignRecord(0, 1)
	commit := &gossip.Commit{Entries: []*addresstable.Entry{own}, Own: own}
	for version := range uint64(40) {
		require.NoError(t, database.Write(log.EncodeCommit(commit, table)...))
		table = addresstable.NewTable(nil, append(table.Entries(), commit.Entries...))

		log = RecordLog{}
		entries, loadedOwn, err := log.Load(database)
		require.NoError(t, err)
		if !reflect.DeepEqual(addresstable.NewTable(nil, entries), table) || !reflect.DeepEqual(loadedOwn, own) {
			t.Fatalf("commit %d: the loaded state differs from the written one", version)
		}
		if limit := 2*minCompactedLength + len(gossiptest.IDs); len(entries) > limit {
			t.Fatalf("commit %d: the log has %d entries, limit %d", version, len(entries), limit)
		}
		commit = &gossip.Commit{Entries: gossiptest.MakeList(len(gossiptest.IDs)-1, func(index uint64) *addresstable.Entry { return gossiptest.SignRecord(int(index)+1, version+1) })}
	}
}

func TestFullSeedTakesTheRecordOfEveryJoiner(t *testing.T) {
	require.E2E(t)
	t.Run("sequential sends", func(t *testing.T) { checkFullSeedTakesRecords(t, 10*time.Millisecond) })
	// The scheduler decides how simultaneous frames interleave, so one run can miss an eviction before a first frame.
	for range 8 {
		t.Run("simultaneous sends", func(t *testing.T) { checkFullSeedTakesRecords(t, 0) })
	}
}

func checkFullSeedTakesRecords(t *testing.T, sendInterval time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 1)
		var joiners sync.WaitGroup
		t.Cleanup(joiners.Wait)
		for validator := 1; validator < len(gossiptest.IDs); validator++ {
			joiner, err := transport.Listen(network.NewConfig(validator, transporttest.DeriveIP(validator)))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, joiner.Close()) })
			// Each joiner dials once, and all handshakes end before the first record is sent.
			joiners.Go(func() {
				conn, err := joiner.Dial(t.Context(), transport.KindGossip, gossiptest.IDs[0], []string{transporttest.DeriveAddress(0)})
				if err != nil {
					t.Error(err)
					return
				}
				time.AfterFunc(time.Duration(validator)*sendInterval+100*time.Millisecond, func() {
					connection{conn}.SendMessage(&gossip.Message{Pushed: []*addresstable.Entry{gossiptest.SignRecord(validator, 1)}})
				})
				for err == nil {
					_, err = conn.Receive()
				}
			})
		}
		waitUntil(t, "the seed has all records", func() bool { return nodes[0].RecordCount() == len(gossiptest.IDs) })
	})
}

func TestPublishOnContestedRecordWaitsForTheProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 4)
		network.SetFilter(func(_, target netip.Addr) bool { return target == transporttest.DeriveIP(200) })
		higher := gossiptest.Rules.Sign(transporttest.DeriveKey(0), addresstable.MaxVersion/2, []string{transporttest.DeriveAddress(200)})
		newFlooder(t, network)(&gossip.Message{Pushed: []*addresstable.Entry{higher}})
		startedAt := time.Now()
		record, err := nodes[0].Publish(t.Context(), []string{"a.example:1"})
		if elapsed := time.Since(startedAt); err != nil || record.Version <= higher.Version || record.Addresses[0] != "a.example:1" || elapsed < ProbeTimeout/2 {
			t.Errorf("Publish returned %v and error %v after %v, expected a version above %d after the probes", record, err, elapsed, higher.Version)
		}
	})
}

// topicRecorder counts the events of a topic.
type topicRecorder struct{ linkCount, payloadSize atomic.Int32 }

func (r *topicRecorder) HandleLinkOpened(Link)                { r.linkCount.Add(1) }
func (r *topicRecorder) HandleLinkClosed(Link)                { r.linkCount.Add(-1) }
func (r *topicRecorder) HandlePayload(_ Link, payload []byte) { r.payloadSize.Add(int32(len(payload))) }

func TestTopicReachesItsHandlerAndUnknownTopicIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 2)
		sender, received := nodes[1], nodes[0].topic
		link := sender.ListLinks()[0]
		sender.SendTopic(link.ID, 1000, []byte("unknown"))
		sender.SendTopic(link.ID, gossip.TopicHealth, []byte("abc"))
		waitUntil(t, "the payload arrives on an open link", func() bool { return received.payloadSize.Load() == 3 && received.linkCount.Load() > 0 })
		sender.stop()
		waitUntil(t, "every link is reported as closed", func() bool { return received.linkCount.Load() == 0 })
	})
}
