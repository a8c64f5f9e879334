package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// flushInterval limits the entries that a killed recorder loses.
const flushInterval = time.Second

type digest = [sha256.Size]byte

// rawTranscript is a transcript reply whose messages are not decoded.
type rawTranscript struct {
	Messages []json.RawMessage `json:"messages"`
}

// Recorder writes a history file. It never records headers, so the file holds no API token.
// It is safe for concurrent use.
type Recorder struct {
	mutex          sync.Mutex
	file           *os.File
	buffer         *bufio.Writer
	compressor     *gzip.Writer
	writeError     error
	flushedAt      time.Time
	lastReplies    map[replyKey]digest
	messageIndexes map[digest]int
}

// NewRecorder creates the history file at path, which must not exist.
func NewRecorder(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	r := &Recorder{file: file, buffer: bufio.NewWriter(file), lastReplies: map[replyKey]digest{}, messageIndexes: map[digest]int{}}
	r.compressor, r.writeError = gzip.NewWriterLevel(r.buffer, gzip.BestSpeed)
	r.writeEntry(Entry{Header: &header})
	return r, nil
}

// Close completes the file, and returns the first error of any write.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := errors.Join(r.writeError, r.compressor.Close(), r.buffer.Flush(), r.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// BeginFault records that nodes are faulty from now on.
func (r *Recorder) BeginFault(kind FaultKind, nodes []chain.ValidatorID) {
	r.recordFault(Fault{At: time.Now(), Kind: kind, Nodes: nodes})
}

// EndFault records that the fault of this kind has ended on those of nodes that have it.
func (r *Recorder) EndFault(kind FaultKind, nodes []chain.ValidatorID) {
	r.recordFault(Fault{At: time.Now(), Kind: kind, Nodes: nodes, Ended: true})
}

func (r *Recorder) recordFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(fault.Nodes) > 0 {
		r.writeEntry(Entry{Fault: &fault})
	}
}

func (r *Recorder) writeEntry(entry Entry) {
	if r.writeError == nil {
		r.writeError = json.NewEncoder(r.compressor).Encode(entry)
	}
	if r.writeError == nil && time.Since(r.flushedAt) >= flushInterval {
		r.flushedAt = time.Now()
		r.writeError = errors.Join(r.compressor.Flush(), r.buffer.Flush())
	}
}

// RecordNote records note, which this package's checker ignores.
func (r *Recorder) RecordNote(note json.RawMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeEntry(Entry{Note: note})
}

// RecordCall records a finished call with the body of its reply.
func (r *Recorder) RecordCall(call *Call, reply []byte) {
	var transcript rawTranscript
	if strings.HasSuffix(call.Path, "/transcript") && json.Unmarshal(reply, &transcript) == nil && len(transcript.Messages) > 0 {
		r.recordTranscript(call, transcript)
		return
	}
	replyDigest := sha256.Sum256(reply)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if call.Error == "" {
		call.Repeated = r.lastReplies[call.getReplyKey()] == replyDigest
		r.lastReplies[call.getReplyKey()] = replyDigest
	}
	if !call.Repeated {
		call.Reply = EncodeBody(reply)
	}
	r.writeEntry(Entry{Call: call})
}

// recordTranscript stores each message once: the transcripts of 150 members are 500 MB, and almost equal.
func (r *Recorder) recordTranscript(call *Call, transcript rawTranscript) {
	digests := make([]digest, len(transcript.Messages))
	for index, message := range transcript.Messages {
		digests[index] = sha256.Sum256(message)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var unrecorded rawTranscript
	for index, messageDigest := range digests {
		if _, isRecorded := r.messageIndexes[messageDigest]; !isRecorded {
			r.messageIndexes[messageDigest] = len(r.messageIndexes)
			unrecorded.Messages = append(unrecorded.Messages, transcript.Messages[index])
		}
		call.MessageIndexes = append(call.MessageIndexes, r.messageIndexes[messageDigest])
	}
	call.Reply, _ = json.Marshal(unrecorded) // The messages are valid JSON.
	r.writeEntry(Entry{Call: call})
}

// EncodeBody returns body as Call.Request and Call.Reply hold it.
func EncodeBody(body []byte) json.RawMessage {
	if len(body) == 0 || json.Valid(body) {
		return body
	}
	quoted, _ := json.Marshal(string(body)) // Every string can be encoded.
	return quoted
}

// DecodeBody reverses EncodeBody, except that JSON has lost its white space.
func DecodeBody(encoded json.RawMessage) string {
	var text string
	if bytes.HasPrefix(encoded, []byte(`"`)) && json.Unmarshal(encoded, &text) == nil {
		return text
	}
	return string(encoded)
}

// WrapTransport returns a transport that sends requests through base and records them as calls to node.
// A call is recorded when it fails or when its response body is closed.
func (r *Recorder) WrapTransport(base http.RoundTripper, node chain.ValidatorID, instance string) http.RoundTripper {
	return &recordingTransport{recorder: r, base: base, node: node, instance: instance}
}

type recordingTransport struct {
	recorder *Recorder
	base     http.RoundTripper
	node     chain.ValidatorID
	instance string
}

func (t *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	call := &Call{Node: t.node, Instance: t.instance, Start: time.Now(), Method: request.Method, Path: request.URL.RequestURI()}
	if request.GetBody != nil {
		body, err := request.GetBody()
		if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(body)
		if err != nil {
			return nil, err
		}
		call.Request = EncodeBody(content)
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		call.End, call.Error = time.Now(), describeError(request, err)
		t.recorder.RecordCall(call, nil)
		return nil, err
	}
	call.Status = response.StatusCode
	response.Body = &recordingBody{recorder: t.recorder, call: call, request: request, body: response.Body}
	return response, nil
}

// errorCanceled is the Call.Error of a request that the caller canceled. It says nothing about the node.
const errorCanceled = "canceled by the caller"

func describeError(request *http.Request, err error) string {
	if errors.Is(request.Context().Err(), context.Canceled) {
		return errorCanceled
	}
	return err.Error()
}

type recordingBody struct {
	recorder *Recorder
	call     *Call
	request  *http.Request
	body     io.ReadCloser
	content  bytes.Buffer
	isClosed bool
}

func (b *recordingBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	b.content.Write(buffer[:count])
	if err != nil && !errors.Is(err, io.EOF) {
		b.call.Error = describeError(b.request, err)
	}
	return count, err
}

func (b *recordingBody) Close() error {
	if !b.isClosed {
		b.isClosed, b.call.End = true, time.Now()
		b.recorder.RecordCall(b.call, b.content.Bytes())
	}
	return b.body.Close()
}
