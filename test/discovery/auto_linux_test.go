//go:build e2e

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// The public IPs of the subject's site. Tuvara treats the documentation ranges as public.
const (
	routerIP, secondRouterIP = "203.0.113.1", "203.0.113.2"
	hostIPv4                 = "203.0.113.3"
	hostIPv6, hostPrefix     = "2001:db8:2::2", "2001:db8:2::/64"
)

// site is a network of dual-stack peers on public IPs, and one stopped subject with --advertise auto behind a router.
type site struct {
	*localNetwork
	*namespace.NAT
	t       *testing.T
	subject manifest.Node
	peers   []manifest.Node
}

func runSite(t *testing.T, test func(*site)) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		nodes := localnet.ReserveNodes(t, failoverNodeCount)
		for index := range nodes {
			nodes[index].PeerAddress = fmt.Sprintf("198.51.100.%d:%d", index+1, 7500+index)
		}
		runLocalNetwork(t, localnet.Options{Nodes: nodes, HasPublicAddresses: true, StartsStopped: true}, func(ctx context.Context, n *localNetwork) error {
			nat, err := namespace.AddNAT(ctx, 0, netip.MustParseAddr(routerIP))
			require.NoError(t, errors.Join(err,
				namespace.AddLocalRange(ctx, netip.MustParsePrefix("198.51.100.0/24")), namespace.AddLocalRange(ctx, netip.MustParsePrefix("2001:db8:1::/64")),
				namespace.Root.RunIP(ctx, "address add 2001:db8:1::ffff dev lo")))
			s := &site{localNetwork: n, NAT: nat, t: t, subject: n.listNonSeeds()[0], peers: n.Manifest.SelectSeeds()}
			s.subject.APIAddress = formatAddress(nat.ManagementIP, apiPort)
			n.Launcher.SetOverrides(s.subject, launcher.Overrides{
				CommandPrefix: nat.Host.GetCommandPrefix(), AdvertiseAddress: "auto",
				ListenAddress: fmt.Sprint(":", peerPort), APIListenAddress: fmt.Sprint(":", apiPort),
			})
			for _, peer := range s.peers {
				port := netip.MustParseAddrPort(peer.PeerAddress).Port()
				n.Launcher.SetOverrides(peer, launcher.Overrides{
					ListenAddress: fmt.Sprint(":", port), AdvertiseAddress: fmt.Sprintf("[2001:db8:1::%d]:%[1]d,%s", port, peer.PeerAddress),
				})
			}
			test(s)
			return nil
		})
	})
}

// setRouterRules forwards the API and IPv4 connections to publicIP, and translates outbound IPv4 connections to it.
func (s *site) setRouterRules(publicIP string, forwardRules ...string) {
	require.NoError(s.t, s.Router.SetRules(s.t.Context(), fmt.Sprintf(`chain prerouting {
type nat hook prerouting priority dstnat;
iifname "uplink" ip daddr { %[1]s, %[2]s } dnat ip to %[3]s
}
chain postrouting {
type nat hook postrouting priority srcnat;
oifname "uplink" meta nfproto ipv4 snat ip to %[1]s
}
chain input {
type filter hook input priority filter;
meta l4proto tcp drop
}
chain forward {
type filter hook forward priority filter;
%[4]s
}`, publicIP, s.ManagementIP, namespace.PrivateIPv4, strings.Join(forwardRules, "\n"))))
}

func (s *site) routeToRouter(prefix string) {
	require.NoError(s.t, namespace.Root.RunIP(s.t.Context(), fmt.Sprintf("route add %s via inet6 fe80::2 dev %s", prefix, s.Router)))
}

// routeToHost gives the host an address of prefix, which the router does not translate.
func (s *site) routeToHost(prefix, addressArguments string) {
	s.routeToRouter(prefix)
	ctx := s.t.Context()
	require.NoError(s.t, errors.Join(
		s.Router.RunIP(ctx, fmt.Sprintf("route add %s via inet6 fe80::2 dev %s", prefix, s.Host)),
		s.Host.RunIP(ctx, "address add dev uplink "+addressArguments),
	))
}

func (s *site) startNodes() {
	_, err := s.StartNodes(s.t.Context(), s.peers)
	require.NoError(s.t, errors.Join(err, s.Launcher.Start(s.subject)))
}

// waitForRecord waits, for at most a minute, until all peers list exactly ips for the subject.
func (s *site) waitForRecord(ips ...string) {
	s.t.Helper()
	var expected []string
	for _, ip := range ips {
		expected = append(expected, formatAddress(netip.MustParseAddr(ip), peerPort))
	}
	ctx, startedAt := s.t.Context(), time.Now()
	require.NoError(s.t, s.WaitForEach(ctx, s.peers, startedAt.Add(history.GossipTimeLimit), func(peer manifest.Node) error {
		record, err := s.Connect(peer).GetAddress(ctx, s.subject.ID())
		if err == nil && !slices.Equal(record.Addresses, expected) {
			return fmt.Errorf("the record lists %v, expected %v", record.Addresses, expected)
		}
		return err
	}))
	s.t.Logf("all peers listed %v after %.1f s", expected, time.Since(startedAt).Seconds())
}

// requireNoFurtherRecord waits for the end of the running search and of the next check.
func (s *site) requireNoFurtherRecord() {
	s.t.Helper()
	before, beforeErr := s.Connect(s.subject).GetAddress(s.t.Context(), s.subject.ID())
	<-time.After(25 * time.Second)
	after, afterErr := s.Connect(s.subject).GetAddress(s.t.Context(), s.subject.ID())
	require.NoError(s.t, errors.Join(beforeErr, afterErr))
	if after.Version != before.Version {
		s.t.Errorf("the record changed from %v to %v", before, after)
	}
}

func TestMemberFollowsRouterThatKeepsOldConnections(t *testing.T) {
	runSite(t, func(s *site) {
		s.setRouterRules(routerIP)
		s.startNodes()
		s.waitForRecord(routerIP)
		start := time.Now().Add(time.Hour).Truncate(time.Second)
		announcement := &chain.Announcement{Epoch: 1, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour)}
		for _, node := range s.Nodes {
			announcement.Members = append(announcement.Members, node.Validator)
		}
		for _, node := range append(s.peers, s.subject) {
			_, err := s.Connect(node).AnnounceEpoch(t.Context(), announcement)
			require.NoError(t, err)
		}
		s.requireNoFurtherRecord()
		s.routeToRouter(secondRouterIP)
		s.setRouterRules(secondRouterIP)
		s.waitForRecord(secondRouterIP)
	})
}

// The router makes all peers observe an IP at which the subject does not answer, as a seed's load balancer does.
func TestInterfaceAddressIsPublishedAlthoughPeersObserveAnother(t *testing.T) {
	t.Parallel()
	for name, observedIP := range map[string]string{"public": secondRouterIP, "private": "10.0.0.1"} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(s *site) {
				s.routeToHost(hostIPv4, hostIPv4)
				s.routeToRouter(observedIP)
				s.setRouterRules(observedIP, "ct original ip daddr "+observedIP+" drop")
				s.peers = s.peers[:1] // too few for a poll
				s.startNodes()
				s.waitForRecord(hostIPv4)
				s.requireNoFurtherRecord()
			})
		})
	}
}

func TestOnlyReachableFamiliesArePublished(t *testing.T) {
	runSite(t, func(s *site) {
		const blockInboundIPv6 = `iifname "uplink" meta nfproto ipv6 ct state new drop`
		s.routeToHost(hostPrefix, hostIPv6+" nodad")
		s.setRouterRules(routerIP, blockInboundIPv6)
		s.startNodes()
		s.waitForRecord(routerIP)
		s.requireNoFurtherRecord()
		for _, step := range []struct {
			rule     string
			expected []string
		}{{"", []string{routerIP, hostIPv6}}, {blockInboundIPv6, []string{routerIP}}} {
			s.setRouterRules(routerIP, step.rule)
			s.waitForRecord(step.expected...)
		}
	})
}

func TestPrivacyAddressIsNotPublished(t *testing.T) {
	runSite(t, func(s *site) {
		arguments := append(s.Host.GetCommandPrefix(), "tee", "/proc/sys/net/ipv6/conf/uplink/use_tempaddr")
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Stdin = strings.NewReader("2") // the source of all connections
		require.NoError(t, command.Run())
		s.routeToHost(hostPrefix, hostIPv6+"/64 nodad mngtmpaddr")
		s.setRouterRules(routerIP, "ct original ip daddr "+routerIP+" drop") // carrier-grade NAT
		<-time.After(3 * time.Second)                                        // duplicate address detection
		s.startNodes()
		s.waitForRecord(hostIPv6)
		s.requireNoFurtherRecord()
	})
}

func TestSpareReplacesNodeWithoutInboundPorts(t *testing.T) {
	t.Parallel()
	for name, advertise := range map[string]string{"fixed addresses": "", "automatic addresses": "auto"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			localnet.RunInNamespaces(t, func() {
				runLocalNetwork(t, localnet.Options{NodeCount: failoverNodeCount, StartsStopped: true}, func(ctx context.Context, n *localNetwork) error {
					old := n.listNonSeeds()[0]
					require.NoError(t, namespace.Root.SetInputRules(ctx, "tcp dport { 7400, 7402 } drop"))
					listenAt := func(address string) launcher.Overrides {
						return launcher.Overrides{ListenAddress: address, AdvertiseAddress: cmp.Or(advertise, address)}
					}
					n.Launcher.SetOverrides(old, listenAt("127.0.0.1:7400"))
					_, err := n.StartNodes(ctx, n.Manifest.SelectSeeds())
					require.NoError(t, errors.Join(err, n.Launcher.Start(old)))
					n.readFirstStatus(t, old)
					<-time.After(10 * time.Second) // until it has linked to the rendezvous peers
					first, second := old, n.startSpare(t, old, listenAt("127.0.0.1:7402"))
					if advertise == "auto" { // without a record, both directories take themselves for the first, and either can stay
						require.NoError(t, n.WaitUntil(ctx, time.Now().Add(maxTakeoverTime), func() error {
							if n.readFirstStatus(t, first).Standby {
								first, second = second, first
							} else if !n.readFirstStatus(t, second).Standby {
								return errors.New("both processes are active")
							}
							return nil
						}))
					}
					n.requireWaiting(t, first, second, time.Minute)
					n.Launcher.Kill(first)
					return n.WaitUntil(ctx, time.Now().Add(maxTakeoverTime), func() error {
						if n.readFirstStatus(t, second).Standby {
							return errors.New("the remaining process is in standby")
						}
						return nil
					})
				})
			})
		})
	}
}
