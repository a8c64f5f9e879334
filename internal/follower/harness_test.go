package follower

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/lightclient"
)

const (
	testChainID = "follower-test"
	clockPaced  = chain.BeaconPeriod(2 * time.Second)
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func deriveSecret(epoch uint64) dkg.Share {
	return dkg.Share{15: 1, 30: byte(epoch >> 8), 31: byte(epoch)}
}

// testChain is an honest source that signs with one secret per epoch.
type testChain struct {
	apiserver.Follower
	events events.Broker

	mutex         sync.Mutex
	announcements map[uint64]*chain.Announcement
	handovers     []api.Handover
	activeEpoch   uint64
	highestRounds map[uint64]uint64
	messages      map[roundKey]api.MessageSignature
}

func (c *testChain) startEpoch(epoch uint64, period chain.BeaconPeriod) {
	now := time.Now().UTC().Truncate(time.Second)
	announcement := &chain.Announcement{Epoch: epoch, ProtocolVersion: chain.ProtocolVersion3, BeaconPeriod: period,
		CeremonyStart: now.Add(-time.Hour), CeremonyDeadline: now.Add(-time.Minute), EpochStart: now}
	for index := range 4 {
		announcement.Members = append(announcement.Members, chaintest.DeriveKey(index).Validator())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.announcements[epoch], c.activeEpoch = announcement, max(c.activeEpoch, epoch)
}

func (c *testChain) getTrustedKey(epoch uint64) lightclient.TrustedKey {
	announcement, _ := c.GetAnnouncement(epoch)
	return lightclient.TrustedKey{Epoch: epoch, GroupKey: deriveSecret(epoch).PublicShare(), CeremonyID: announcement.CeremonyID(testChainID)}
}

// signHandover returns the handover to an epoch that has started.
func (c *testChain) signHandover(previousEpoch, epoch uint64) api.Handover {
	key := c.getTrustedKey(epoch)
	announcement, _ := c.GetAnnouncement(epoch)
	handover := api.Handover{PreviousEpoch: previousEpoch, Epoch: epoch, CeremonyID: key.CeremonyID, GroupKey: key.GroupKey,
		EpochStart: announcement.EpochStart, BeaconPeriod: announcement.BeaconPeriod}
	handover.Signature = beacon.Sign(deriveSecret(previousEpoch), handover.SigningBytes())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handovers = append(c.handovers, handover)
	c.events.Publish(api.Event{Kind: api.EventHandover, Handover: &handover})
	return handover
}

// handOver starts an epoch with roundCount rounds. As on a validator, those precede the handover.
func (c *testChain) handOver(previousEpoch, epoch uint64, period chain.BeaconPeriod, roundCount int) api.Handover {
	c.startEpoch(epoch, period)
	c.signRounds(epoch, roundCount)
	return c.signHandover(previousEpoch, epoch)
}

func (c *testChain) buildRound(epoch, round uint64) api.Round {
	announcement, _ := c.GetAnnouncement(epoch)
	signature := beacon.Sign(deriveSecret(epoch), beacon.RoundMessage(round))
	built := api.Round{Epoch: epoch, Round: round, Signature: signature, Randomness: signature.Randomness()}
	if announcement.BeaconPeriod != chain.ChainPaced {
		built.Time = announcement.EpochStart.Add(time.Duration(round-1) * time.Duration(announcement.BeaconPeriod))
	}
	return built
}

// signRounds returns the last of the roundCount new rounds.
func (c *testChain) signRounds(epoch uint64, roundCount int) (last api.Round) {
	for range roundCount {
		c.mutex.Lock()
		c.highestRounds[epoch]++
		number := c.highestRounds[epoch]
		c.mutex.Unlock()
		round := c.buildRound(epoch, number)
		c.events.Publish(api.Event{Kind: api.EventRound, Round: &round})
		last = round
	}
	return last
}

func (c *testChain) signMessage(epoch, index uint64) api.MessageSignature {
	message := api.MessageSignature{Epoch: epoch, CeremonyID: c.getTrustedKey(epoch).CeremonyID, Index: index, MessageHash: chain.Hash{1, byte(index)}}
	message.Signature = beacon.Sign(deriveSecret(epoch), message.SigningBytes())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.messages[roundKey{epoch, index}] = message
	c.events.Publish(api.Event{Kind: api.EventMessage, Message: &message})
	return message
}

func (c *testChain) GetAnnouncement(epoch uint64) (*chain.Announcement, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.announcements[epoch] == nil {
		return nil, api.ErrNotFound
	}
	return c.announcements[epoch], nil
}

func (c *testChain) GetBeaconInfo(epoch uint64) (api.BeaconInfo, error) {
	announcement, err := c.GetAnnouncement(epoch)
	if err != nil || announcement.BeaconPeriod == chain.ChainPaced {
		return api.BeaconInfo{}, api.ErrConflict
	}
	key := c.getTrustedKey(epoch)
	schedule := beacon.Schedule{Start: announcement.EpochStart, Period: time.Duration(announcement.BeaconPeriod)}
	return api.NewBeaconInfo(testChainID, epoch, key.CeremonyID, key.GroupKey, schedule), nil
}

func (c *testChain) GetLatestRound(context.Context) (api.Round, error) {
	c.mutex.Lock()
	epoch, round := c.activeEpoch, c.highestRounds[c.activeEpoch]
	c.mutex.Unlock()
	if round == 0 {
		return api.Round{}, api.ErrUnavailable
	}
	return c.buildRound(epoch, round), nil
}

func (c *testChain) GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	c.mutex.Lock()
	round := c.highestRounds[epoch]
	c.mutex.Unlock()
	return c.GetBeaconRound(ctx, epoch, round)
}

func (c *testChain) GetBeaconRound(_ context.Context, epoch, round uint64) (api.BeaconRound, error) {
	c.mutex.Lock()
	exists := round > 0 && round <= c.highestRounds[epoch]
	c.mutex.Unlock()
	if !exists {
		return api.BeaconRound{}, api.ErrNotFound
	}
	built := c.buildRound(epoch, round)
	return api.BeaconRound{Round: round, Randomness: built.Randomness, Signature: built.Signature}, nil
}

// ListHandovers has pages of one epoch, so that every test follows several.
func (c *testChain) ListHandovers(afterEpoch uint64) (page []api.Handover, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for epoch := afterEpoch + 1; epoch <= c.activeEpoch && len(page) == 0; epoch++ {
		for _, handover := range c.handovers {
			if handover.Epoch == epoch {
				page = append(page, handover)
			}
		}
	}
	return page, nil
}

func (c *testChain) GetMessage(_ context.Context, epoch, index uint64) (api.MessageSignature, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if message, found := c.messages[roundKey{epoch, index}]; found {
		return message, nil
	}
	return api.MessageSignature{}, api.ErrNotFound
}

// pipeListener accepts in-memory connections, which follow the clock of synctest.
type pipeListener struct {
	connections chan net.Conn
	lifetime    context.Context
	stop        context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
func (l *pipeListener) Close() error   { l.stop(); return nil }
func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// testNetwork connects followers, upstreams and the test's clients by host name.
type testNetwork struct {
	*testChain
	t         *testing.T
	honest    http.Handler
	listeners sync.Map
}

// runNetworkTest starts epoch 1, without a round.
func runNetworkTest(t *testing.T, period chain.BeaconPeriod, test func(*testing.T, *testNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source := &testChain{announcements: map[uint64]*chain.Announcement{}, highestRounds: map[uint64]uint64{}, messages: map[roundKey]api.MessageSignature{}}
		source.startEpoch(1, period)
		handler := apiserver.NewFollowerHandler(apiserver.FollowerConfig{Follower: source, Events: &source.events, Clock: clock.NewSystem()})
		test(t, &testNetwork{testChain: source, t: t, honest: handler})
	})
}

func (n *testNetwork) listen(host string) net.Listener {
	listener := &pipeListener{connections: make(chan net.Conn)}
	listener.lifetime, listener.stop = context.WithCancel(context.Background())
	n.listeners.Store(host+":80", listener)
	return listener
}

func (n *testNetwork) dial(_ context.Context, _, address string) (net.Conn, error) {
	if stored, found := n.listeners.Load(address); found {
		client, server := net.Pipe()
		select {
		case stored.(*pipeListener).connections <- server:
			return client, nil
		case <-stored.(*pipeListener).lifetime.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: connection refused", address)
}

// runUntilStopped returns a function that stops run and waits for it. The end of the test calls it too.
func (n *testNetwork) runUntilStopped(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(n.t, <-result)
	})
	n.t.Cleanup(stop)
	return stop
}

func (n *testNetwork) startUpstream(host string, handler http.Handler) (stop func()) {
	listener := n.listen(host)
	return n.runUntilStopped(func(ctx context.Context) error {
		return apiserver.Serve(ctx, listener, handler, slog.New(slog.DiscardHandler))
	})
}

func (n *testNetwork) newConfig(upstreams ...string) Config {
	return Config{Upstreams: upstreams, TrustedKey: n.getTrustedKey(1), DataDirectory: n.t.TempDir(), RetainEpochs: 28, MaxConnections: 200,
		Logger: slog.New(slog.NewTextHandler(n.t.Output(), nil)), Dial: n.dial}
}

// testFollower is a running follower and a client of its API.
type testFollower struct {
	*api.Client
	t    *testing.T
	host string
	stop func()
}

func (n *testNetwork) startFollower(host string, config Config) *testFollower {
	opened, err := Open(config)
	require.NoError(n.t, err)
	listener, client := n.listen(host), api.NewClient(host, "")
	client.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: n.dial, DisableKeepAlives: true}}
	return &testFollower{Client: client, t: n.t, host: host, stop: n.runUntilStopped(func(ctx context.Context) error {
		defer opened.Close()
		return opened.Run(ctx, listener)
	})}
}

// advanceTime returns when the clock has advanced by duration, and all goroutines are blocked.
func advanceTime(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

// getReply also checks the CORS header.
func (f *testFollower) getReply(path string) (statusCode int, body string) {
	f.t.Helper()
	response, err := f.HTTPClient.Get("http://" + f.host + path)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	isPublic := strings.Contains(path, "beacon") || strings.Contains(path, "handover") || strings.Contains(path, "messages")
	if origin := response.Header.Get("Access-Control-Allow-Origin"); (origin == "*") != isPublic {
		f.t.Errorf("%s: allowed origin is %q, expected any origin: %t", path, origin, isPublic)
	}
	return response.StatusCode, strings.TrimSpace(string(content))
}

func (f *testFollower) expectStatus(path string, expectedStatusCode int) (body string) {
	f.t.Helper()
	statusCode, body := f.getReply(path)
	if statusCode != expectedStatusCode {
		f.t.Errorf("%s: reply is %d %s, expected %d", path, statusCode, body, expectedStatusCode)
	}
	return body
}

func (f *testFollower) expectReply(path string, expected any) {
	f.t.Helper()
	encoded, err := json.Marshal(expected)
	require.NoError(f.t, err)
	if body := f.expectStatus(path, http.StatusOK); body != string(encoded) {
		f.t.Errorf("%s: reply is %s, expected %s", path, body, encoded)
	}
}

// expectRounds compares rounds 1 to roundCount, and the newest, with the chain's.
func (f *testFollower) expectRounds(source *testNetwork, epoch, roundCount uint64) {
	f.t.Helper()
	for round := range roundCount + 1 {
		expected, err := source.GetBeaconRound(f.t.Context(), epoch, cmp.Or(round, roundCount))
		require.NoError(f.t, err)
		f.expectReply(fmt.Sprintf("/v1/epochs/%d/beacon/public/%d", epoch, round), expected)
	}
}

func (f *testFollower) expectConditions(expected string) {
	f.t.Helper()
	health, err := f.GetHealth(f.t.Context())
	require.NoError(f.t, err)
	var actual []string
	for _, condition := range health.Conditions {
		actual = append(actual, fmt.Sprint(condition.Code, ":", condition.Severity))
	}
	if strings.Join(actual, " ") != expected {
		f.t.Errorf("conditions are %q, expected %q", actual, expected)
	}
}

// recordEvents returns a function that takes the events since its last call.
func (f *testFollower) recordEvents() (takeEvents func() []api.Event) {
	stream, err := f.StreamEvents(f.t.Context(), api.EventRound, api.EventHandover, api.EventMessage)
	require.NoError(f.t, err)
	received := make(chan api.Event, events.QueueLength)
	go func() {
		defer stream.Close()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			received <- event
		}
	}()
	return func() (taken []api.Event) {
		for synctest.Wait(); len(received) > 0; {
			taken = append(taken, <-received)
		}
		return taken
	}
}

// rewritingWriter changes each write, which is one whole reply or event.
type rewritingWriter struct {
	http.ResponseWriter
	rewrite func(string) string
}

func (w rewritingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w rewritingWriter) WriteHeader(statusCode int) {
	w.Header().Del("Content-Length")
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w rewritingWriter) Write(content []byte) (int, error) {
	_, err := io.WriteString(w.ResponseWriter, w.rewrite(string(content)))
	return len(content), err
}

// replaceField returns an upstream that replaces the value of a JSON field wherever it occurs.
func (n *testNetwork) replaceField(name string, value any) http.Handler {
	encoded, err := json.Marshal(value)
	require.NoError(n.t, err)
	pattern := regexp.MustCompile(`"` + name + `":("[^"]*"|\d+)`)
	rewrite := func(content string) string {
		return pattern.ReplaceAllString(content, fmt.Sprintf("%q:%s", name, encoded))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		n.honest.ServeHTTP(rewritingWriter{writer, rewrite}, request)
	})
}

// replaceRoutes returns an upstream that is honest, except for the paths that match pattern.
func (n *testNetwork) replaceRoutes(pattern string, replacement http.HandlerFunc) http.Handler {
	paths := regexp.MustCompile(pattern)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if paths.MatchString(request.URL.Path) {
			replacement(writer, request)
		} else {
			n.honest.ServeHTTP(writer, request)
		}
	})
}

func withholdReply(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
