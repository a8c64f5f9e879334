package ceremony

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

var (
	testStart    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	testDeadline = testStart.Add(time.Minute)
)

func toInstant(wall time.Time) timing.Instant {
	return timing.Instant{Wall: wall, Monotonic: time.Hour + wall.Sub(testStart)}
}

// fixture is member 1 of a committee whose other members the test plays.
type fixture struct {
	*Ceremony
	*parameters
	t       testing.TB
	keys    []*keyfile.Key
	records map[string]Record
	// inventoryIDs holds the id of the last inventory request to each member.
	inventoryIDs map[int]uint64
}

func newFixture(t testing.TB) *fixture { return newFixtureOfSize(t, 4) }

func newFixtureOfSize(t testing.TB, memberCount int) *fixture {
	return newVersionedFixture(t, memberCount, chain.ProtocolVersion)
}

func newVersionedFixture(t testing.TB, memberCount int, protocolVersion uint32) *fixture {
	return newCustomFixture(t, memberCount, &chain.Announcement{ProtocolVersion: protocolVersion})
}

// newWeightedFixture gives member m the weight weights[m-1].
func newWeightedFixture(t testing.TB, dealers chain.Dealers, weights ...int) *fixture {
	return newCustomFixture(t, len(weights), &chain.Announcement{ProtocolVersion: chain.ProtocolVersion3, Weights: weights, Dealers: dealers})
}

// newCustomFixture adds the members and the times to announcement.
func newCustomFixture(t testing.TB, memberCount int, announcement *chain.Announcement) *fixture {
	f := newUnstartedFixture(t, memberCount, announcement)
	f.restart(testStart.Add(-time.Second))
	f.storeOutput(f.HandleTimer(toInstant(testStart)))
	return f
}

// newUnstartedFixture has only a config.
func newUnstartedFixture(t testing.TB, memberCount int, announcement *chain.Announcement) *fixture {
	f := &fixture{t: t, records: map[string]Record{}, inventoryIDs: map[int]uint64{}}
	announcement.Epoch = 1
	announcement.CeremonyStart = testStart
	announcement.CeremonyDeadline = testDeadline
	announcement.EpochStart = testStart.Add(time.Hour)
	if announcement.ProtocolVersion >= chain.ProtocolVersion2 {
		announcement.BeaconPeriod = chain.ChainPaced
	}
	for index := range memberCount {
		f.keys = append(f.keys, keyfile.FromSeed([32]byte{byte(index), byte(index >> 8)}))
		announcement.Members = append(announcement.Members, f.keys[index].Validator())
	}
	announcement, err := announcement.Normalize()
	if err != nil {
		t.Fatal(err)
	}
	f.Ceremony = &Ceremony{config: Config{ChainID: "test", Announcement: announcement, Key: f.keys[0], JobLimit: 100}}
	return f
}

func (f *fixture) restart(now time.Time) {
	config := f.config
	config.StartedAt = toInstant(now).Monotonic
	var err error
	if f.Ceremony, err = New(config, slices.Collect(maps.Values(f.records))); err != nil {
		f.t.Fatal(err)
	}
	f.parameters = f.Ceremony.parameters
	for member := 2; member <= f.memberCount; member++ {
		f.storeOutput(f.HandleConnection(toInstant(now), member, true))
	}
}

func (f *fixture) storeOutput(output Output) {
	for _, record := range output.Records {
		f.records[record.Key] = record
	}
	for _, envelope := range output.Envelopes {
		if request := envelope.Frame.GetInventoryRequest(); request != nil {
			f.inventoryIDs[envelope.Recipients[0]] = request.GetId()
		}
	}
}

func (f *fixture) signAs(author int, message Message) *Message {
	message.Author = author
	if message.Kind == KindDealing && f.hasDealingDigests() {
		message.Subject = f.computeDealingSubject(author, message.Body)
	}
	message.Sign(f.id, f.keys[author-1])
	return &message
}

func (f *fixture) buildBatchFrame(messages ...*Message) *wire.CeremonyFrame {
	return &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_Batch{Batch: EncodeBatch(messages)}}
}

func (f *fixture) deliverFrame(sender int, frame *wire.CeremonyFrame) Output {
	f.t.Helper()
	output, err := f.HandleFrame(f.clock.Instant, sender, frame)
	if err != nil {
		f.t.Fatal(err)
	}
	f.storeOutput(output)
	return output
}

func (f *fixture) deliverMessages(messages ...*Message) Output {
	f.t.Helper()
	return f.deliverFrame(2, f.buildBatchFrame(messages...))
}

// runUntil calls HandleTimer at each wake time up to end, and returns the envelopes.
func (f *fixture) runUntil(end time.Time) (output Output) {
	for f.clock.Wall.Before(end) {
		delay := end.Sub(f.clock.Wall)
		if f.clock.wakeAt.IsArmed() {
			delay = min(delay, f.clock.wakeAt.GetTime()-f.clock.Monotonic)
		}
		next := f.HandleTimer(f.clock.Add(delay))
		f.storeOutput(next)
		output.Envelopes = append(output.Envelopes, next.Envelopes...)
	}
	return output
}

// runWithAnswers lets the given members answer each inventory request within a second.
func (f *fixture) runWithAnswers(end time.Time, members ...int) {
	for f.clock.Wall.Before(end) {
		f.runUntil(f.clock.Wall.Add(time.Second))
		for _, member := range members {
			f.finishSync(member)
		}
	}
}

func (f *fixture) finishSync(member int) Output { return f.deliverInventory(member, nil) }

func (f *fixture) deliverInventory(member int, hashes []byte) Output {
	payload := &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: f.inventoryIDs[member], Hashes: hashes}}
	return f.deliverFrame(member, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload})
}
