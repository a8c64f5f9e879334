// Command clockbuild builds a tuvara executable whose wall clock a test can step: see launcher.ClockOffsetVariable.
package main

import (
	"errors"
	"log"
	"os"
	"path/filepath"

	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: clockbuild OUTPUT")
	}
	directory, err := os.MkdirTemp(filepath.Dir(os.Args[1]), "clockbuild-")
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		log.Fatal(err)
	}
	path, err := localnet.BuildWithClockOffset(directory)
	if err == nil {
		err = os.Rename(path, os.Args[1])
	}
	if err := errors.Join(err, os.RemoveAll(directory)); err != nil {
		log.Fatal(err)
	}
}
