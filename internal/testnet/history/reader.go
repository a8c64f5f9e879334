package history

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// reader adds the entries of one file to a record.
type reader struct {
	*record
	fileHeader *Header
	// messages holds what Call.MessageIndexes refers to.
	messages []api.SignedMessage
	// announcementBodies holds the last body parsed for each epoch, which is sent to thousands of nodes.
	announcementBodies map[uint64]json.RawMessage
	lastRepliedAt      map[chain.ValidatorID]time.Time
}

func newRecord() *record {
	return &record{
		faults: faultTable{}, epochs: map[uint64]*epochRecord{},
		tables: series[versionTable]{}, ownRecords: series[api.AddressRecord]{}, meshPeers: series[connectionCounts]{},
		latestRounds: series[api.Round]{},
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
	return &reader{record: r, announcementBodies: map[uint64]json.RawMessage{}, lastRepliedAt: map[chain.ValidatorID]time.Time{}}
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
		r.faults.apply(*entry.Fault)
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
			r.lastRepliedAt[call.Node] = call.End
		}
		r.faults.apply(Fault{At: r.lastRepliedAt[call.Node], Kind: faultUnreachable, Nodes: []chain.ValidatorID{call.Node}, Ended: call.Error == ""})
	}
	suffix, isEpochCall := strings.CutPrefix(call.Path, "/v1/epochs/")
	numberText, resource, _ := strings.Cut(suffix, "/")
	// A release without a reply may have taken effect.
	if call.Error != "" && resource != releaseResource {
		return nil
	}
	if isEpochCall {
		number, err := strconv.ParseUint(numberText, 10, 64)
		if err != nil {
			return fmt.Errorf("path %q has no epoch number", call.Path)
		}
		return r.addEpochCall(number, resource, call)
	}
	switch call.Path {
	case "/v1/addresses":
		return addConverted(r.tables, call, newVersionTable)
	case "/v1/node/addresses", "/v1/addresses/" + call.Node.String():
		r.convergence.addCall(call)
		return addReply(r.ownRecords, call)
	case "/v1/beacon/latest":
		return addReply(r.latestRounds, call)
	case "/v1/peers":
		return addConverted(r.meshPeers, call, countMeshConnections)
	}
	return nil
}

func (r *reader) addEpochCall(number uint64, resource string, call *Call) error {
	epoch := r.getEpoch(number)
	if round, err := strconv.ParseUint(strings.TrimPrefix(resource, "beacon/public/"), 10, 64); err == nil && round > 0 {
		if epoch.rounds[round] == nil {
			epoch.rounds[round] = series[api.BeaconRound]{}
		}
		if call.Status == http.StatusOK {
			epoch.roundServedAt[call.Node] = append(epoch.roundServedAt[call.Node], call.End)
		}
		return addReply(epoch.rounds[round], call)
	}
	switch resource {
	case "announcement":
		if epoch.announcement == nil && call.Status == http.StatusOK {
			return json.Unmarshal(call.Reply, &epoch.announcement)
		}
	case releaseResource:
		return epoch.addRelease(call)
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
		if views := epoch.views[call.Instance]; call.Repeated && len(views) > 0 && views[len(views)-1].end.Before(call.Start) {
			epoch.views.add(call, views[len(views)-1].value) // Most polls repeat, and decoding them dominates the check.
			return nil
		}
		return addConverted(epoch.views, call, func(reply api.Epoch) epochView { return newEpochView(call.Node, reply) })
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
		var request api.SignRequest
		if err := json.Unmarshal(call.Request, &request); err != nil {
			return fmt.Errorf("request to %s: %w", call.Path, err)
		}
		return addConverted(epoch.signatures, call, func(reply api.SignReply) partialSignature { return partialSignature{reply, request.Message} })
	}
	return nil
}

func (r *reader) addAnnouncement(number uint64, call *Call) error {
	if call.Status != http.StatusOK {
		return nil
	}
	epoch := r.getEpoch(number)
	epoch.announcedAt[call.Node] = call.End
	if epoch.announcement != nil && bytes.Equal(r.announcementBodies[number], call.Request) {
		return nil
	}
	announcement, err := chain.ParseAnnouncementBody(number, call.Request)
	if err != nil {
		return fmt.Errorf("request to %s: %w", call.Path, err)
	}
	if epoch.announcement != nil && epoch.announcement.CeremonyID(r.chainID) != announcement.CeremonyID(r.chainID) {
		return fmt.Errorf("epoch %d was announced with two different contents", number)
	}
	epoch.announcement, r.announcementBodies[number] = announcement, call.Request
	return nil
}

func (r *reader) addTranscript(epoch *epochRecord, call *Call) error {
	return addConverted(epoch.transcripts, call, func(reply api.TranscriptReply) api.TranscriptReply {
		r.messages = append(r.messages, reply.Messages...)
		var own []api.SignedMessage
		for _, index := range call.MessageIndexes {
			if index >= 0 && index < len(r.messages) && r.messages[index].Author == call.Node {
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

func newVersionTable(reply api.AddressesReply) versionTable {
	table := make(versionTable, len(reply.Records))
	for _, addressRecord := range reply.Records {
		table[addressRecord.ID] = addressRecord.Version
	}
	return table
}

func countMeshConnections(reply api.PeersReply) connectionCounts {
	counts := connectionCounts{}
	for _, peer := range reply.Peers {
		if peer.Kind == api.PeerKindMesh {
			counts[peer.ID]++
		}
	}
	return counts
}
