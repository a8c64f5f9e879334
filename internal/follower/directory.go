package follower

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/lightclient"
)

const (
	// rootName holds all files, so that a validator that is started on the data directory by mistake deletes none.
	rootName                  = "follower"
	trustedKeyFileName        = "trusted-key"
	handoverDirectoryName     = "handovers"
	roundDirectoryName        = "rounds"
	messageDirectoryName      = "messages"
	announcementDirectoryName = "announcements"
	// handoverFileNumber is the "epoch" of the one round file that holds the handovers. Its "rounds" count them from 1, in
	// the order of their verification, on which the light client's succession window depends.
	handoverFileNumber = 0
	// roundCacheSize spares popular rounds the read of a page, which costs as much as the rest of their request.
	roundCacheSize = 4096
)

// handoverRecord and messageRecord are the values in round files, in big-endian byte order.
type (
	handoverRecord struct {
		PreviousEpoch, Epoch uint64
		CeremonyID           chain.Hash
		GroupKey             chain.Point
		EpochStart           int64
		BeaconPeriod         chain.BeaconPeriod
		Signature            beacon.Signature
	}
	messageRecord struct {
		CeremonyID, MessageHash chain.Hash
		Signature               beacon.Signature
	}
)

type cachedRound struct {
	roundKey
	signature beacon.Signature
}

// chainAnnouncement is the preimage of a ceremony ID.
type chainAnnouncement struct {
	ChainID      string              `json:"chain_id"`
	Announcement *chain.Announcement `json:"announcement"`
}

// directory is a locked data directory. Each write is synced when it returns. A damaged record reads as absent, so it is
// fetched again.
type directory struct {
	lock                        *os.File
	root                        string
	handovers, rounds, messages *roundfile.Directory
	announcements               diskio.EpochFiles
	logger                      *slog.Logger
	// roundCache is direct-mapped, and filled by reads. A round has one value, so no entry becomes wrong.
	roundCache [roundCacheSize]atomic.Pointer[cachedRound]
}

func openDirectory(path string, key lightclient.TrustedKey, logger *slog.Logger) (*directory, error) {
	if path == "" {
		return nil, errors.New("path is empty")
	}
	path, err := store.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(path, store.FileName)); err == nil {
		return nil, fmt.Errorf("it has %s, so it belongs to a validator; give the follower a directory of its own", store.FileName)
	}
	if err := diskio.CreateDirectory(path); err != nil {
		return nil, err
	}
	d := &directory{root: filepath.Join(path, rootName), logger: logger}
	d.lock, err = diskio.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := d.openFiles(key); err != nil {
		return nil, errors.Join(err, diskio.UnlockAndClose(d.lock))
	}
	return d, nil
}

func (d *directory) openFiles(key lightclient.TrustedKey) error {
	// The ceremony ID is omitted, so that the operator can add it later.
	identity := lightclient.TrustedKey{Epoch: key.Epoch, GroupKey: key.GroupKey}.String()
	if err := d.bindIdentity(identity); err != nil {
		return err
	}
	var errs []error
	openRoundFiles := func(name string, valueSize int) *roundfile.Directory {
		path := filepath.Join(d.root, name)
		errs = append(errs, diskio.CreateDirectory(path))
		files, err := roundfile.Open(roundfile.Config{Path: path, ID: name + identity, ValueSize: valueSize, Logger: d.logger})
		errs = append(errs, err)
		return files
	}
	d.handovers = openRoundFiles(handoverDirectoryName, binary.Size(handoverRecord{}))
	d.rounds = openRoundFiles(roundDirectoryName, len(beacon.Signature{}))
	d.messages = openRoundFiles(messageDirectoryName, binary.Size(messageRecord{}))
	d.announcements = diskio.EpochFiles{Directory: filepath.Join(d.root, announcementDirectoryName), Suffix: ".json"}
	errs = append(errs, diskio.CreateDirectory(d.announcements.Directory), diskio.SyncPath(d.root), d.lock.Sync(), diskio.SyncParent(d.lock.Name()))
	return errors.Join(errs...)
}

// bindIdentity records identity in a new directory, and refuses a directory that has another one.
func (d *directory) bindIdentity(identity string) error {
	path := filepath.Join(d.root, trustedKeyFileName)
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := diskio.CreateDirectory(d.root); err != nil {
			return err
		}
		return keyfile.ReplaceSecretFile(path, []byte(identity))
	}
	if err == nil && string(stored) != identity {
		return fmt.Errorf("it belongs to the trusted key %.120q, but --trusted-key is %q; use that key, or an empty directory", stored, identity)
	}
	return err
}

func (d *directory) close() error {
	d.handovers.Close()
	d.rounds.Close()
	d.messages.Close()
	return diskio.UnlockAndClose(d.lock)
}

// readValue returns nil for a record that is absent or unreadable.
func (d *directory) readValue(files *roundfile.Directory, epoch, number uint64) []byte {
	value, err := files.Get(epoch, number)
	if err != nil {
		d.logger.Error("a stored record is unreadable, and is fetched again; check the disk", "error", err)
	}
	return value
}

func encodeRecord[Record handoverRecord | messageRecord](number uint64, record Record) roundfile.Record {
	value, _ := binary.Append(nil, binary.BigEndian, record) // Fails only for a type without a fixed size.
	return roundfile.Record{Round: number, Value: value}
}

func decodeRecord[Record handoverRecord | messageRecord](value []byte) (record Record, found bool) {
	_, err := binary.Decode(value, binary.BigEndian, &record)
	return record, err == nil
}

func (d *directory) countHandovers() uint64 {
	return d.handovers.ListHighestRounds()[handoverFileNumber]
}

// appendHandover must not be called concurrently.
func (d *directory) appendHandover(h api.Handover) error {
	record := handoverRecord{h.PreviousEpoch, h.Epoch, h.CeremonyID, h.GroupKey, h.EpochStart.UnixNano(), h.BeaconPeriod, h.Signature}
	return d.handovers.Write(handoverFileNumber, encodeRecord(d.countHandovers()+1, record))
}

func (d *directory) readHandovers() (handovers []api.Handover) {
	for index := range d.countHandovers() {
		if record, found := decodeRecord[handoverRecord](d.readValue(d.handovers, handoverFileNumber, index+1)); found {
			handovers = append(handovers, api.Handover{
				PreviousEpoch: record.PreviousEpoch, Epoch: record.Epoch, CeremonyID: record.CeremonyID, GroupKey: record.GroupKey,
				EpochStart: time.Unix(0, record.EpochStart).UTC(), BeaconPeriod: record.BeaconPeriod, Signature: record.Signature,
			})
		}
	}
	return handovers
}

func (d *directory) readRound(epoch, round uint64) (signature beacon.Signature, found bool) {
	key, entry := roundKey{epoch, round}, &d.roundCache[round%roundCacheSize]
	if cached := entry.Load(); cached != nil && cached.roundKey == key {
		return cached.signature, true
	}
	if copy(signature[:], d.readValue(d.rounds, epoch, round)) == 0 {
		return signature, false
	}
	entry.Store(&cachedRound{key, signature})
	return signature, true
}

func (d *directory) writeMessage(message api.MessageSignature) error {
	return d.messages.Write(message.Epoch, encodeRecord(message.Index, messageRecord{message.CeremonyID, message.MessageHash, message.Signature}))
}

func (d *directory) readMessage(epoch, index uint64) (api.MessageSignature, bool) {
	record, found := decodeRecord[messageRecord](d.readValue(d.messages, epoch, index))
	return api.MessageSignature{Epoch: epoch, CeremonyID: record.CeremonyID, Index: index, MessageHash: record.MessageHash, Signature: record.Signature}, found
}

func (d *directory) writeAnnouncement(announced chainAnnouncement) error {
	content, err := json.Marshal(announced)
	if err != nil {
		return err
	}
	return keyfile.ReplaceSecretFile(d.announcements.GetPath(announced.Announcement.Epoch), content)
}

// readAnnouncement has no checksum: the caller compares the ceremony ID.
func (d *directory) readAnnouncement(epoch uint64) (announced chainAnnouncement, found bool) {
	content, err := os.ReadFile(d.announcements.GetPath(epoch))
	return announced, err == nil && json.Unmarshal(content, &announced) == nil && announced.Announcement != nil
}

// deleteEpochsBelow removes their rounds, messages and announcements.
func (d *directory) deleteEpochsBelow(firstRetained uint64) error {
	deleteFiles := func(paths diskio.EpochFiles, deleteFile func(epoch uint64) error) error {
		epochs, err := paths.ListEpochs()
		for _, epoch := range epochs {
			if epoch < firstRetained {
				err = errors.Join(err, deleteFile(epoch))
			}
		}
		return err
	}
	return errors.Join(
		deleteFiles(roundfile.GetPaths(filepath.Join(d.root, roundDirectoryName)), d.rounds.Delete),
		deleteFiles(roundfile.GetPaths(filepath.Join(d.root, messageDirectoryName)), d.messages.Delete),
		deleteFiles(d.announcements, func(epoch uint64) error { return os.Remove(d.announcements.GetPath(epoch)) }))
}
