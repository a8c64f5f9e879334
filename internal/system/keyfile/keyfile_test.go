package keyfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var testSeed = [32]byte(bytes.Repeat([]byte{0x57}, 32))

func formatKeyFile(seed [32]byte) string {
	return fmt.Sprintf("{\n\"version\": 1,\n\"id\": \"%s\",\n\"seed\": \"%x\"\n}\n", FromSeed(seed).ID(), seed)
}

func TestGeneratedFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "validator.key")
	generated, err := Generate(path)
	if err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("file is %v (%v), expected mode 0600", info, err)
	}
	if _, err := Generate(path); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second Generate returned %v", err)
	}
	loaded, err := Load(path)
	if err != nil || loaded.Validator() != generated.Validator() || loaded.DealingSeed() != generated.DealingSeed() {
		t.Fatalf("loaded %v (%v), expected %v", loaded, err, generated)
	}
}

func TestInvalidPathsAreRefused(t *testing.T) {
	directory := t.TempDir()
	link, target := filepath.Join(directory, "link"), filepath.Join(directory, "target")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	if _, err := Generate(link); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Generate through a dangling symbolic link returned %v", err)
	}
	if _, err := Generate(filepath.Join(target, "key")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Generate in a missing directory returned %v", err)
	}
	for _, path := range []string{target, directory} {
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("Load(%q) returned %v", path, err)
		}
	}
}

func TestErrorsNameTheFieldButNoSecret(t *testing.T) {
	valid, seedText := formatKeyFile(testSeed), hex.EncodeToString(testSeed[:])
	for content, expected := range map[string]string{
		"":                                    "not a JSON object",
		seedText:                              "not a JSON object",
		valid[:len(valid)-9]:                  "not a JSON object",
		valid + strings.Repeat(" ", 4096):     "size exceeds 4096",
		`{"version": 2, "seed": {"a": true}}`: "version 2 is newer",
		`{"version": ` + seedText + `}`:       "version is not a valid",
		`{"seed": ` + seedText + `}`:          "seed is not a valid string",
		`{"seed": "` + seedText + `"}`:        "version is missing",
		strings.Replace(valid, seedText, seedText[2:], 1):     "seed (62 characters)",
		strings.Replace(valid, seedText, seedText[1:]+"x", 1): "seed (64 characters)",
		strings.Replace(valid, seedText, seedText[1:]+"0", 1): "id does not match seed",
	} {
		_, err := parseKey([]byte(content))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "57") {
			t.Errorf("error is %v, expected it to contain %q and no part of the seed", err, expected)
		}
	}
}

func TestSyntaxErrorNamesItsLineAndAdvisesNoNewKey(t *testing.T) {
	_, err := parseKey([]byte("{\n\"version\": 1,\n\"seed\": \"00\",\n}\n"))
	if err == nil || !strings.Contains(err.Error(), "line 4; correct the file") || strings.Contains(err.Error(), "keygen") {
		t.Errorf("error is %v, expected the advice to correct line 4", err)
	}
}

func TestLetterCaseLineEndingsAndByteOrderMarkDoNotMatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Make[[32]byte]().Draw(t, "seed")
		content := byteOrderMark + strings.ToUpper(strings.ReplaceAll(formatKeyFile(seed), "\n", "\r\n"))
		if key, err := parseKey([]byte(content)); err != nil || key.Validator() != FromSeed(seed).Validator() {
			t.Fatalf("parsed %v with error %v", key, err)
		}
	})
}

func TestDerivationIsFrozen(t *testing.T) {
	key := FromSeed(testSeed)
	actual := fmt.Sprintf("%x %x %x", key.Identity().Public(), key.EncryptionSecret().PublicKey(), key.DealingSeed())
	const expected = "bdfcffbe455e99114aa7a97a7e4ce51a7441ff76278fa6dd727e6d43f5a609dc " +
		"8b811cce51b2856f91727c520cbb9bdf9a175a0fa5f5b0df76f261b733c01b5e3b9449acb2d63856ccbdbc65652950f2 " +
		"e174f2a91607e0f05102592517a3a2e1de31f5b12c05518bbe1864e1e17a316b"
	if actual != expected {
		t.Fatalf("derived %s, expected %s", actual, expected)
	}
}

func TestKeyPrintsOnlyItsID(t *testing.T) {
	key := FromSeed(testSeed)
	if output := fmt.Sprintf("%#v%+v%x", key, *key, key); output != strings.Repeat("key of validator "+key.ID().String(), 3) {
		t.Fatalf("key prints as %q", output)
	}
}

// FuzzParseKey checks that a damaged file never loads as another identity.
func FuzzParseKey(f *testing.F) {
	expected := FromSeed(testSeed).Validator()
	f.Add([]byte(formatKeyFile(testSeed)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := parseKey(data); err == nil && key.Validator() != expected {
			t.Fatalf("loaded %v", key)
		}
	})
}
