// Package diskio has what the database, the round files and the transcript files share: names, syncs and the page cache.
package diskio

import (
	"errors"
	"os"
)

// SyncPath syncs the file or directory at path.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
