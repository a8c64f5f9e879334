package history

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// reader adds the entries of one file to a record.
type reader struct {
	*record
	fileHeader *Header
	// messages holds what Call.MessageIndexes refers to.
	messages []reference.SignedMessage
	// announcementBodies holds the last body parsed for each epoch, which is sent to thousands of nodes.
	announcementBodies map[int]json.RawMessage
	lastRepliedAt      map[validatorID]time.Time
	lastViews          map[replyKey]*epochView
}

func newRecord() *record {
	return &record{
		faults: faultTable{}, epochs: map[int]*epochRecord{},
		tables: series[versionTable]{}, ownRecords: series[versionTable]{}, meshPeers: series[connectionCounts]{},
		latestRounds: series[beaconRound]{},
	}
}

// ReadFile calls visit with each entry of a history file, in order. A Repeated call has its Reply.
func ReadFile(path string, visit func(Entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return decodeEntries(decompressor, visit)
}

func decodeEntries(input io.Reader, visit func(Entry) error) error {
	previousReplies := map[replyKey]json.RawMessage{}
	decoder := json.NewDecoder(input)
	for entryNumber := 1; ; entryNumber++ {
		var entry Entry
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) && entryNumber > 1 {
			return nil
		}
		if call := entry.Call; call != nil && call.Repeated {
			call.Reply = previousReplies[call.getReplyKey()]
		} else if call != nil && call.Error == "" && call.MessageIndexes == nil {
			previousReplies[call.getReplyKey()] = call.Reply
		}
		if err == nil {
			err = visit(entry)
		}
		if err != nil {
			return fmt.Errorf("entry %d: %w", entryNumber, err)
		}
	}
}

func (r *record) newReader() *reader {
	return &reader{record: r, announcementBodies: map[int]json.RawMessage{}, lastRepliedAt: map[validatorID]time.Time{}, lastViews: map[replyKey]*epochView{}}
}

func (r *reader) addEntry(entry Entry) error {
	switch {
	case entry.Header != nil:
		if r.chainID != "" && r.chainID != entry.Header.ChainID {
			return fmt.Errorf("chain_id is %q, but an earlier file has %q", entry.Header.ChainID, r.chainID)
		}
		r.fileHeader, r.chainID = entry.Header, entry.Header.ChainID
	case r.fileHeader == nil:
		return errors.New("the first entry is not a header")
	case entry.Fault != nil:
		for _, node := range entry.Fault.Nodes {
			r.faults.apply(hex.EncodeToString(node[:]), *entry.Fault)
			if entry.Fault.Kind == FaultDown {
				r.convergence.addCause(node, entry.Fault.At)
			}
		}
	case entry.Sample != nil:
		r.convergence.samples = append(r.convergence.samples, *entry.Sample)
	case entry.Call != nil:
		return r.addCall(entry.Call)
	case entry.Note == nil:
		return errors.New("none of header, call, fault, sample and note is set")
	}
	return nil
}

func (r *reader) addCall(call *Call) error {
	r.callCount++
	if r.fileHeader.ExternalFaults && call.Error != errorCanceled {
		if call.Error == "" {
			r.lastRepliedAt[call.getNodeID()] = call.End
		}
		r.faults.apply(call.getNodeID(), Fault{At: r.lastRepliedAt[call.getNodeID()], Kind: faultUnreachable, Ended: call.Error == ""})
	}
	suffix, isEpochCall := strings.CutPrefix(call.Path, "/v1/epochs/")
	numberText, resource, _ := strings.Cut(suffix, "/")
	if call.Error != "" && call.Method == http.MethodPut && call.Path == "/v1/node/addresses" {
		r.convergence.addCause(call.Node, call.Start)
	}
	// A release without a reply may have taken effect.
	if call.Error != "" && resource != releaseResource {
		return nil
	}
	if isEpochCall {
		number, err := strconv.Atoi(numberText)
		if err == nil {
			return r.addEpochCall(number, resource, call)
		}
		if call.Status == http.StatusOK {
			return fmt.Errorf("path %q has no epoch number", call.Path)
		}
	}
	switch route, _, _ := strings.Cut(call.Path, "?"); route {
	case "/v1/epochs":
		return r.addSummaries(call)
	case "/v1/events":
		return r.addRoundEvents(call)
	case "/v1/addresses":
		return addConverted(r.tables, call, newVersionTable)
	case "/v1/node/addresses", "/v1/addresses/" + call.getNodeID():
		r.convergence.addCall(call)
		return addConverted(r.ownRecords, call, func(own addressRecord) versionTable { return versionTable{own.ID: own.Version} })
	case "/v1/beacon/latest":
		return addConverted(r.latestRounds, call, func(round beaconRound) beaconRound {
			r.getEpoch(round.Epoch).timedRounds.add(call, &round)
			return round
		})
	case "/v1/peers":
		return addConverted(r.meshPeers, call, countMeshConnections)
	}
	return nil
}

func (r *reader) addEpochCall(number int, resource string, call *Call) error {
	epoch := r.getEpoch(number)
	if round, err := strconv.ParseUint(strings.TrimPrefix(resource, "beacon/public/"), 10, 64); err == nil && round > 0 {
		if epoch.rounds[round] == nil {
			epoch.rounds[round] = series[beaconRound]{}
		}
		if call.Status == http.StatusOK {
			epoch.roundServedAt[call.getNodeID()] = append(epoch.roundServedAt[call.getNodeID()], call.End)
		}
		return addReply(epoch.rounds[round], call)
	}
	switch resource {
	case "announcement":
		if epoch.announcement == nil && call.Status == http.StatusOK {
			var err error
			epoch.announcement, err = parseAnnouncement(number, call.Reply)
			return err
		}
	case releaseResource:
		return epoch.addRelease(call)
	case "beacon/public/latest", "beacon/public/0":
		return addReply(epoch.newestRounds, call)
	case "beacon/info":
		return addReply(epoch.beaconInfos, call)
	case "":
		if call.Method == http.MethodDelete {
			if call.Status < http.StatusBadRequest && !epoch.mayBeCancelledAt(call.Start) {
				epoch.cancelledAt = call.Start
			}
			return nil
		}
		if call.Method == http.MethodPut {
			return r.addAnnouncement(number, call)
		}
		return r.addView(epoch, call)
	case "certificate":
		if call.Method == http.MethodPut {
			return nil
		}
		return addReply(epoch.certificates, call)
	case "transcript":
		return r.addTranscript(epoch, call)
	case "evidence":
		return addReply(epoch.evidence, call)
	case "sign":
		var request struct{ Message reference.HexBytes }
		if err := json.Unmarshal(call.Request, &request); err != nil && call.Status == http.StatusOK {
			return fmt.Errorf("request to %s: %w", call.Path, err)
		}
		return addConverted(epoch.signatures, call, func(reply partialSignature) partialSignature {
			reply.message = request.Message
			return reply
		})
	}
	return nil
}

func (r *reader) addView(epoch *epochRecord, call *Call) error {
	key := call.getReplyKey()
	if call.Repeated && call.Status == http.StatusOK {
		epoch.views.add(call, r.lastViews[key]) // Most polls repeat, and decoding them dominates the check.
		return nil
	}
	return addConverted(epoch.views, call, func(reply epochReply) epochView {
		view := newEpochView(call.getNodeID(), reply)
		r.lastViews[key] = &view
		return view
	})
}

func (r *reader) addSummaries(call *Call) error {
	if call.Status != http.StatusOK {
		return nil
	}
	var reply struct{ Epochs []epochView }
	if err := json.Unmarshal(call.Reply, &reply); err != nil {
		return fmt.Errorf("reply to %s: %w", call.Path, err)
	}
	for _, summary := range reply.Epochs {
		r.getEpoch(summary.Epoch).summaries.add(call, &summary)
	}
	return nil
}

func (r *reader) addRoundEvents(call *Call) error {
	for line := range strings.Lines(DecodeBody(call.Reply)) {
		data, isData := strings.CutPrefix(line, "data:")
		if !isData || !strings.HasSuffix(line, "\n") {
			continue
		}
		var event struct{ Round *beaconRound }
		if err := json.Unmarshal([]byte(data), &event); err != nil {
			return fmt.Errorf("event of %s: %w", call.Path, err)
		}
		if event.Round != nil {
			r.getEpoch(event.Round.Epoch).timedRounds.add(call, event.Round)
		}
	}
	return nil
}

func parseAnnouncement(number int, body []byte) (*reference.Announcement, error) {
	announcement := &reference.Announcement{Epoch: number}
	err := json.Unmarshal(body, announcement)
	if err := cmp.Or(err, announcement.Validate()); err != nil {
		return nil, fmt.Errorf("announcement of epoch %d: %w", number, err)
	}
	return announcement, nil
}

func (r *reader) addAnnouncement(number int, call *Call) error {
	if call.Status != http.StatusOK {
		return nil
	}
	epoch, node := r.getEpoch(number), call.getNodeID()
	if r.faults.hasFault(node, call.Start, call.End, FaultMisinformed) {
		epoch.misinformed[node] = true
		return nil
	}
	epoch.announcedAt[node] = call.End
	if epoch.announcement != nil && bytes.Equal(r.announcementBodies[number], call.Request) {
		return nil
	}
	announcement, err := parseAnnouncement(number, call.Request)
	if err != nil {
		return err
	}
	if epoch.announcement != nil && !bytes.Equal(epoch.announcement.ComputeCeremonyID(r.chainID), announcement.ComputeCeremonyID(r.chainID)) {
		return fmt.Errorf("epoch %d was announced with two different contents", number)
	}
	epoch.announcement = announcement
	r.announcementBodies[number] = call.Request
	return nil
}

func (r *reader) addTranscript(epoch *epochRecord, call *Call) error {
	return addConverted(epoch.transcripts, call, func(reply transcript) transcript {
		r.messages = append(r.messages, reply.Messages...)
		var own []reference.SignedMessage
		for _, index := range call.MessageIndexes {
			if index >= 0 && index < len(r.messages) && r.messages[index].Author == call.getNodeID() {
				own = append(own, r.messages[index])
			}
		}
		epoch.ownMessages.add(call, &own)
		return reply
	})
}

func addReply[T any](target series[T], call *Call) error {
	return addConverted(target, call, func(reply T) T { return reply })
}

func addConverted[Reply, T any](target series[T], call *Call, convert func(Reply) T) error {
	if call.Status != http.StatusOK {
		target.add(call, nil)
		return nil
	}
	var reply Reply
	if err := json.Unmarshal(call.Reply, &reply); err != nil {
		return fmt.Errorf("reply to %s %s: %w", call.Method, call.Path, err)
	}
	converted := convert(reply)
	target.add(call, &converted)
	return nil
}
