package localnet

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	// The test cache cannot see the sources of the built binary. This import makes a change of the node rerun the tests.
	_ "github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// clockReadStatement is the line of time.Now that clockOffsetSource replaces.
const clockReadStatement = "sec, nsec, mono := runtimeNow()"

// clockOffsetSource joins package time. It adds the content of a memory-mapped file to the wall clock, and leaves the
// monotonic clock alone, as a step of the system's clock does. No namespace of Linux offers that.
const clockOffsetSource = `package time

import ("sync/atomic"; "syscall"; "unsafe")

var wallOffset = new(int64)

func init() {
	if path, found := syscall.Getenv("` + launcher.ClockOffsetVariable + `"); found {
		file, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		memory, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		if err != nil {
			panic(err)
		}
		wallOffset = (*int64)(unsafe.Pointer(&memory[0]))
	}
}

func readOffsetClock() (int64, int32, int64) {
	sec, nsec, mono := runtimeNow()
	wall := sec*1e9 + int64(nsec) + atomic.LoadInt64(wallOffset)
	return wall / 1e9, int32(wall % 1e9), mono
}
`

// buildDirectory holds the binaries of one test process.
var buildDirectory string

// Main is the TestMain of a package whose tests start nodes.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "tuvara-build-"); err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// BuildBinary returns the path of the tuvara executable, which it builds on the first call.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildPlainBinary()
	require.NoError(t, err)
	return path
}

// BuildBinaryWithClockOffset is BuildBinary for an executable whose wall clock follows Injector.SetClockOffset.
func BuildBinaryWithClockOffset(t testing.TB) string {
	t.Helper()
	path, err := buildClockOffsetBinary()
	require.NoError(t, err)
	return path
}

var buildPlainBinary = sync.OnceValues(func() (string, error) { return runBuild(buildDirectory, "tuvara", nil) })

var buildClockOffsetBinary = sync.OnceValues(func() (string, error) { return BuildWithClockOffset(buildDirectory) })

// BuildWithClockOffset builds the executable of BuildBinaryWithClockOffset in directory, and returns its path.
func BuildWithClockOffset(directory string) (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	// The go command refuses to overlay a path in the module cache, which is where it keeps a downloaded toolchain.
	goRoot := filepath.Join(directory, "goroot")
	if err := os.Symlink(strings.TrimSpace(string(output)), goRoot); err != nil {
		return "", err
	}
	timeDirectory := filepath.Join(goRoot, "src", "time")
	source, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	if err != nil || !bytes.Contains(source, []byte(clockReadStatement)) {
		return "", errors.Join(err, fmt.Errorf("time.go of this Go version lacks the statement %q", clockReadStatement))
	}
	replacements := map[string]string{}
	for name, content := range map[string]string{
		"time.go":   strings.Replace(string(source), clockReadStatement, "sec, nsec, mono := readOffsetClock()", 1),
		"offset.go": clockOffsetSource,
	} {
		path := filepath.Join(directory, name)
		replacements[filepath.Join(timeDirectory, name)] = path
		err = errors.Join(err, os.WriteFile(path, []byte(content), 0o600))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := errors.Join(err, manifest.WriteJSON(overlayPath, struct{ Replace map[string]string }{replacements})); err != nil {
		return "", err
	}
	return runBuild(directory, "tuvara-clock-offset", []string{"-overlay", overlayPath}, "GOROOT="+goRoot)
}

func runBuild(directory, name string, flags []string, environment ...string) (string, error) {
	if directory == "" {
		return "", errors.New("the package's TestMain does not call localnet.Main")
	}
	// Another module, such as bench, lacks the command's dependencies.
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/tuvara-chain/tuvara").Output()
	if err != nil {
		return "", fmt.Errorf("find the module's directory: %w", err)
	}
	path := filepath.Join(directory, name)
	command := exec.Command("go", "-C", strings.TrimSpace(string(root)), "build", "-buildvcs=false", "-o", path)
	command.Args = append(append(command.Args, flags...), "github.com/tuvara-chain/tuvara/cmd/tuvara")
	command.Env = append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, nil
}
