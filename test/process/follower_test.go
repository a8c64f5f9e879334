//go:build e2e

package process_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/lightclient"
)

var signaturePattern = regexp.MustCompile(`"signature":"[0-9a-f]+"`)

// forgingWriter replaces each signature by a valid point that signs something else.
type forgingWriter struct {
	http.ResponseWriter
	forged api.BeaconRound
}

func (w forgingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w forgingWriter) Write(content []byte) (int, error) {
	return w.ResponseWriter.Write(signaturePattern.ReplaceAll(content, fmt.Appendf(nil, `"signature":"%s"`, w.forged.Signature)))
}

// faultyProxy stands between a follower and a validator.
type faultyProxy struct {
	*httptest.Server
	honest  http.Handler
	current atomic.Pointer[http.HandlerFunc]
}

func startFaultyProxy(t *testing.T, node manifest.Node) *faultyProxy {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.APIAddress})
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	proxy := &faultyProxy{honest: forwarder}
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*proxy.current.Load())(writer, request)
	}))
	t.Cleanup(proxy.Close)
	proxy.setHandler(forwarder.ServeHTTP)
	return proxy
}

func (p *faultyProxy) setHandler(handler http.HandlerFunc) {
	p.current.Store(&handler)
	p.CloseClientConnections()
}

func (p *faultyProxy) forgeSignatures(forged api.BeaconRound) {
	p.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		p.honest.ServeHTTP(forgingWriter{writer, forged}, request)
	})
}

func (p *faultyProxy) withholdReplies() {
	p.setHandler(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

// publicReply is what must be equal on a validator and a follower. An error's text may differ.
type publicReply struct {
	statusCode                               int
	body, allowedOrigin, cache, lastModified string
}

func readPublicReply(address, path string) (publicReply, error) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return publicReply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		body = nil
	}
	header := response.Header
	return publicReply{response.StatusCode, string(bytes.TrimSpace(body)), header.Get("Access-Control-Allow-Origin"),
		header.Get("Cache-Control"), header.Get("Last-Modified")}, err
}

// compareReplies waits until the follower serves each of paths as the first validator does. A different 200 fails at once.
func (d chainDriver) compareReplies(follower *localnet.Follower, paths ...string) {
	d.t.Helper()
	for _, path := range paths {
		require.NoError(d.t, d.WaitUntil(d.ctx, time.Now().Add(localnet.Timeout), func() error {
			actual, actualErr := readPublicReply(follower.Address, path)
			expected, err := readPublicReply(d.Nodes[0].APIAddress, path)
			if err := errors.Join(actualErr, err); err != nil || actual == expected {
				return err
			}
			err = fmt.Errorf("%s: the follower replies %+v, expected %+v", path, actual, expected)
			if actual.statusCode == http.StatusOK && expected.statusCode == http.StatusOK {
				d.t.Fatal(err)
			}
			return err
		}))
	}
}

// activateVersion3Epoch returns paths of the epoch that never change.
func (d chainDriver) activateVersion3Epoch(epoch uint64, members []manifest.Node, period chain.BeaconPeriod) (paths []string) {
	d.t.Helper()
	announcement := buildAnnouncement(epoch, members, driverLeadTime)
	announcement.ProtocolVersion, announcement.BeaconPeriod = chain.ProtocolVersion3, period
	d.announceEpoch(announcement)
	d.waitForState(members, epoch, api.StateSucceeded)
	d.waitForState(manifest.Subtract(d.listRunning(), members), epoch, api.StateCertified)
	if period == chain.ChainPaced {
		d.produceRound(d.listRunning(), epoch, 3)
	} else {
		certificate := d.readCertificate(members[0], epoch)
		d.callEach(d.listRunning(), func(client *api.Client) error { return client.PutCertificate(d.ctx, certificate) })
		d.waitForRound(epoch, announcement.EpochStart)
	}
	d.callEach(d.listRunning(), func(client *api.Client) error { return client.ReleaseMessage(d.ctx, epoch, 7, []byte("state root")) })
	d.pollEach(d.Nodes[:1], func(client *api.Client) error {
		_, err := client.GetMessage(d.ctx, epoch, 7)
		if err == nil && epoch > 1 {
			_, err = client.GetHandover(d.ctx, epoch)
		}
		return err
	})
	for _, suffix := range []string{"handover", "beacon/public/1", "beacon/public/3", "messages/7"} {
		paths = append(paths, fmt.Sprintf("/v1/epochs/%d/%s", epoch, suffix))
	}
	if epoch > 1 {
		paths = append(paths, fmt.Sprintf("/v1/epochs/%d/beacon/info", epoch), fmt.Sprintf("/v1/epochs/%d/beacon/chains", epoch))
	}
	return paths
}

func TestFollowerServesAValidatorsRepliesThroughUpstreamFaultsAndRestarts(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 6}, func(d chainDriver) {
		paths := d.activateVersion3Epoch(1, d.Nodes[:4], chain.ChainPaced)
		trustedKey := lightclient.TrustedKey{Epoch: 1, GroupKey: d.readCertificate(d.Nodes[0], 1).GroupKey}.String()
		proxies := []*faultyProxy{startFaultyProxy(t, d.Nodes[0]), startFaultyProxy(t, d.Nodes[1])}
		forged := d.readRound(d.Nodes[0], 1, 3)
		proxies[0].forgeSignatures(forged)
		follower := localnet.StartFollower(t, t.TempDir(), trustedKey, proxies[0].URL, proxies[1].URL, d.Nodes[4].APIAddress)
		d.compareReplies(follower, paths...)

		// Epoch 2 fails, and takes the third upstream with it.
		absent := d.Nodes[3:]
		d.Kill(absent)
		failed := buildAnnouncement(2, d.Nodes[:5], driverLeadTime)
		failed.ProtocolVersion, failed.BeaconPeriod = chain.ProtocolVersion3, chain.ChainPaced
		d.announceEpoch(failed)
		d.waitForState(d.listRunning(), 2, api.StateFailed)
		d.restartNodes([]manifest.Node{d.Nodes[3], d.Nodes[5]})
		proxies[0].setHandler(proxies[0].honest.ServeHTTP)
		proxies[1].withholdReplies()
		paths = append(paths, d.activateVersion3Epoch(3, manifest.Subtract(d.Nodes[1:], d.Nodes[4:5]), chain.BeaconPeriod(time.Second))...)
		d.compareReplies(follower, paths...)

		// The follower misses a whole epoch.
		follower.Kill()
		paths = append(paths, d.activateVersion3Epoch(4, d.Nodes[:4], chain.ChainPaced)...)
		paths = append(paths, d.activateVersion3Epoch(5, d.Nodes[:4], chain.ChainPaced)...)
		proxies[0].forgeSignatures(forged)
		proxies[1].setHandler(proxies[1].honest.ServeHTTP)
		follower.Start()
		d.compareReplies(follower, paths...)
		paths = append(paths, "/v1/handovers?after=0", "/v1/handovers?after=3", "/v1/epochs/5/beacon/public/latest")
		absentPaths := []string{"/v1/epochs/2/handover", "/v1/epochs/2/beacon/public/1", "/v1/epochs/5/beacon/public/4", "/v1/epochs/5/messages/8"}
		d.compareReplies(follower, slices.Concat(paths, absentPaths, []string{"/v1/beacon/latest"})...)

		// Its disk is now the only source of right replies, also for a follower of its own.
		follower.Kill()
		proxies[1].forgeSignatures(forged)
		follower.Start()
		d.compareReplies(follower, paths...)
		second := localnet.StartFollower(t, t.TempDir(), trustedKey, follower.Address)
		d.compareReplies(second, "/v1/epochs/5/handover")
		d.compareReplies(second, paths...)
	})
}
