package keyfile

import (
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestLoadRefusesAccessByOtherUsersAndNamesTheRepair(t *testing.T) {
	t.Chdir(t.TempDir())
	const path = "-validator's $key"
	if _, err := Generate(path); err != nil {
		t.Fatal(err)
	}
	for mode, isAccepted := range map[fs.FileMode]bool{
		0o400: true, 0o600: true, 0o440: true, 0o660: true, 0o444: false, 0o602: false, 0o644: false, 0o666: false,
	} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if (err == nil) != isAccepted {
			t.Fatalf("Load with mode %04o returned %v", mode, err)
		}
		if isAccepted {
			continue
		}
		_, command, _ := strings.Cut(err.Error(), "run: ")
		if output, err := exec.Command("sh", "-c", command).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", command, err, output)
		}
		if _, err := Load(path); err != nil {
			t.Errorf("Load after %q returned %v", command, err)
		}
	}
}

func TestLoadFollowsTheSymbolicLinkOfASecretMount(t *testing.T) {
	t.Chdir(t.TempDir())
	if _, err := Generate("target"); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink("target", "link"); err != nil {
		t.Fatal(err)
	}
	if _, err := Load("link"); err != nil {
		t.Fatal(err)
	}
}
