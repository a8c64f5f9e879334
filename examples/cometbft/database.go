package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	database "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// openDatabase is config.DefaultDBProvider, but creates a goleveldb database atomically. If the disk fills while goleveldb
// creates one, it never opens that directory again.
func openDatabase(request *config.DBContext) (database.DB, error) {
	path := filepath.Join(request.Config.DBDir(), request.ID+".db")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && request.Config.DBBackend == string(database.GoLevelDBBackend) {
		if err := createDatabase(request, path); err != nil {
			return nil, err
		}
	}
	return config.DefaultDBProvider(request)
}

func createDatabase(request *config.DBContext, path string) error {
	temporaryID := request.ID + ".new"
	temporaryPath := filepath.Join(filepath.Dir(path), temporaryID+".db")
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	db, err := config.DefaultDBProvider(&config.DBContext{ID: temporaryID, Config: request.Config})
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	// A power loss must not undo the rename after the first write.
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
