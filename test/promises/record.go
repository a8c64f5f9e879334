package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"unique"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/test/promises/blackbox"
)

const historyFileName = "history.jsonl.gz"

// RecordEntry stores an entry as a note. The bodies of a call go to the recorder instead, which removes repetitions.
func (t *testbed) RecordEntry(entry blackbox.Entry) {
	if !entry.IsCall() {
		t.recorder.RecordNote(encodeNote(entry))
		return
	}
	node, reply := t.getNode(entry.Node), entry.Body
	call := &history.Call{
		Node: node.ID(), Instance: node.Name, Start: entry.Start, End: entry.End,
		Method: entry.Method, Path: entry.Path, Request: history.EncodeBody([]byte(entry.Request)), Status: entry.Status,
	}
	if entry.Status == 0 {
		call.Error = reply
	}
	entry.Request, entry.Body = "", ""
	call.Note = encodeNote(entry)
	t.recorder.RecordCall(call, []byte(reply))
}

func encodeNote(entry blackbox.Entry) json.RawMessage {
	note, _ := json.Marshal(entry) // Every field can be encoded.
	return note
}

func readRecord(path string) (blackbox.Record, error) {
	record := blackbox.Record{AssertionCounts: map[string]int{}, Violations: map[string][]string{}}
	safety, err := history.CheckSafety(path)
	if err != nil {
		return record, err
	}
	for guarantee, count := range safety.AssertionCounts {
		record.AssertionCounts[string(guarantee)] = count
	}
	for _, violation := range safety.Violations {
		guarantee := string(violation.Guarantee)
		record.Violations[guarantee] = append(record.Violations[guarantee], violation.Message)
	}
	record.Entries, err = readEntries(path)
	return record, err
}

// readEntries returns the entries that RecordEntry stored in the history file at path.
func readEntries(path string) (entries []blackbox.Entry, _ error) {
	var messages messageTable
	err := history.ReadFile(path, func(stored history.Entry) (err error) {
		var entry blackbox.Entry
		note := stored.Note
		if call := stored.Call; call != nil {
			note = call.Note
			// Most bodies occur many times.
			entry.Request = unique.Make(history.DecodeBody(call.Request)).Value()
			entry.Body = unique.Make(history.DecodeBody(call.Reply)).Value()
			if call.MessageIndexes != nil {
				entry.Body, err = messages.restoreTranscript(call)
			}
		}
		if note == nil || err != nil {
			return err
		}
		err = json.Unmarshal(note, &entry)
		entries = append(entries, entry)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("history %q: %w", path, err)
	}
	return entries, nil
}

// messageTable holds what history.Call.MessageIndexes refers to.
type messageTable []json.RawMessage

func (m *messageTable) restoreTranscript(call *history.Call) (string, error) {
	var added struct{ Messages []json.RawMessage }
	if err := json.Unmarshal(call.Reply, &added); err != nil {
		return "", err
	}
	*m = append(*m, added.Messages...)
	var listed []string
	for _, index := range call.MessageIndexes {
		if index < 0 || index >= len(*m) {
			return "", fmt.Errorf("message index is %d, expected 0 to %d", index, len(*m)-1)
		}
		listed = append(listed, string((*m)[index]))
	}
	return `{"messages":[` + strings.Join(listed, ",") + "]}", nil
}
