package launcher

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// ClockOffsetVariable names a file with an offset of the wall clock, as native-endian 64-bit nanoseconds. Only the
// executable of localnet.BuildBinaryWithClockOffset reads it.
const ClockOffsetVariable = "TEST_CLOCK_OFFSET_FILE"

const clockOffsetSize = 8

// SetClockOffset steps the wall clock of node's running and later processes to the true time plus offset.
func (l *Launcher) SetClockOffset(node manifest.Node, offset time.Duration) error {
	return l.writeClockFile(node, binary.NativeEndian.AppendUint64(nil, uint64(offset)))
}

func (l *Launcher) getClockPath(node manifest.Node) string {
	return filepath.Join(l.config.DataDirectory, node.Name+".clock")
}

// writeClockFile never shortens the file, because the node has it mapped. Empty content only creates it.
func (l *Launcher) writeClockFile(node manifest.Node, content []byte) error {
	file, err := os.OpenFile(l.getClockPath(node), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Truncate(clockOffsetSize), file.Close())
}
