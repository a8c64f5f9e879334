//go:build e2e

package clienttest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// runCommand returns the standard output without its final newline.
func runCommand(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", strings.Join(arguments, " "), err, output, &stderr)
	}
	return strings.TrimSpace(string(output))
}

func resolvePath(t *testing.T, pathInCheckout string) string {
	path, err := filepath.Abs(filepath.Join(checkout, pathInCheckout))
	require.NoError(t, err)
	return path
}

// readExample returns the guide's code block of a language.
func readExample(t *testing.T, language string) string {
	guide, err := os.ReadFile(resolvePath(t, "docs/integrate/clients.md"))
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(guide)
	if match == nil {
		t.Fatalf("the guide has no code block of language %q", language)
	}
	return string(match[1])
}

// createProject returns a directory outside the checkout with the guide's example.
func createProject(t *testing.T, language, fileName string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(readExample(t, language)), 0o644))
	return directory
}

// buildGoExample gets the module from the checkout's last commit, as from its URL, and returns the example's executable.
func buildGoExample(t *testing.T) string {
	directory := createProject(t, "go", "main.go")
	runCommand(t, directory, "go", "mod", "init", "example.com/example")
	commit := runCommand(t, checkout, "git", "rev-parse", "HEAD")
	runCommand(t, directory, resolvePath(t, "scripts/with-checkout-as-origin"), "go", "get", "github.com/tuvara-chain/tuvara/lightclient@"+commit)
	runCommand(t, directory, "go", "build", "-o", "example")
	return filepath.Join(directory, "example")
}

// installPackage packs a package of the checkout, and installs the archive in directory.
func installPackage(t *testing.T, packagePath, directory string) {
	archive := runCommand(t, resolvePath(t, packagePath), "npm", "pack", "--silent", "--pack-destination", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type": "module"}`), 0o644))
	runCommand(t, directory, "npm", "install", "--ignore-scripts", "--no-audit", "--no-fund", "--prefer-offline", "./"+archive)
}

// buildTypeScriptExample returns a directory with example.js.
func buildTypeScriptExample(t *testing.T) string {
	directory := createProject(t, "ts", "example.ts")
	installPackage(t, "clients/typescript", directory)
	runCommand(t, directory, resolvePath(t, "clients/typescript/node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "example.ts")
	return directory
}

// buildSolidityExample returns the package's compiled light client, and the example.
func buildSolidityExample(t *testing.T) (lightClient, lottery Artifact) {
	directory := createProject(t, "solidity", "Lottery.sol")
	installPackage(t, "clients/solidity", directory)
	runCommand(t, directory, "node", resolvePath(t, "clients/solidity/compile.js"), ".", ".", "Lottery.sol")
	lightClient, err := ReadArtifact(filepath.Join(directory, "node_modules/@tuvara/contracts/build/TuvaraLightClient.json"))
	require.NoError(t, err)
	lottery, err = ReadArtifact(filepath.Join(directory, "Lottery.json"))
	require.NoError(t, err)
	return lightClient, lottery
}
