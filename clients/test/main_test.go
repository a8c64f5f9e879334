package clienttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const checkout = "../.."

var compileContract = sync.OnceValues(func() (Artifact, error) {
	directory := filepath.Join(checkout, "clients/solidity")
	command := exec.Command("npm", "run", "--silent", "build")
	command.Dir, command.Stderr = directory, os.Stderr
	if err := command.Run(); err != nil {
		return Artifact{}, err
	}
	return ReadArtifact(filepath.Join(directory, "build/TuvaraLightClient.json"))
})

func deployContract(t testing.TB, fork Fork, arguments []byte) (*Contract, error) {
	artifact, err := compileContract()
	require.NoError(t, err)
	evm, err := NewEVM(fork)
	require.NoError(t, err)
	return evm.Deploy(artifact, arguments)
}
