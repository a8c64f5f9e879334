// Command seededbugs applies deliberate bugs one at a time, and requires that the test that each names then fails.
//
//	go run ./test/seededbugs [-run REGEXP]
//
// It runs in the module's root directory and changes no file: the Go command reads the bug from an overlay.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// bug replaces the only occurrence of original in file.
type bug struct {
	name, file            string
	original, replacement string
	// detector is PACKAGE.PREFIX: the last element of a directory, and the prefix of the tests of which one must fail.
	// To find the test for a new bug, run it with the prefix "Test".
	detector string
}

func main() {
	selection := regexp.MustCompile("")
	flag.TextVar(selection, "run", selection, "apply only the bugs whose name matches `REGEXP`")
	flag.Parse()
	appliedCount, detectedCount := 0, 0
	for _, seeded := range bugs {
		if !selection.MatchString(seeded.name) {
			continue
		}
		appliedCount++
		startedAt := time.Now()
		outcome, err := findDetectingTest(seeded)
		if err != nil {
			outcome = "NOT DETECTED: " + err.Error()
		} else {
			detectedCount++
		}
		fmt.Printf("%-45s %4.0f s  %s\n", seeded.name, time.Since(startedAt).Seconds(), outcome)
	}
	fmt.Printf("the tests detected %d of %d bugs\n", detectedCount, appliedCount)
	if detectedCount < max(appliedCount, 1) {
		os.Exit(1)
	}
}

// findDetectingTest returns the first test of the bug's detector that fails with the bug. It must pass without it.
func findDetectingTest(seeded bug) (string, error) {
	directory, err := os.MkdirTemp("", "seededbugs")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	overlayFlag, overlayError := writeOverlay(directory, seeded)
	arguments, detectorError := resolveDetector(seeded.detector)
	if err := errors.Join(overlayError, detectorError); err != nil {
		return "", err
	}
	failed, err := runTests(overlayFlag, arguments...)
	if err != nil {
		return "", err
	}
	if failed.Test == "" {
		return "", fmt.Errorf("%s passes", seeded.detector)
	}
	control, err := runTests("", failed.Package, "-run=^"+failed.Test+"$")
	if err != nil || control.Test != "" {
		return "", errors.Join(fmt.Errorf("%s also fails without the bug", failed.Test), err)
	}
	return filepath.Base(failed.Package) + "." + failed.Test, nil
}

// resolveDetector returns the arguments of `go test` that select the detector's tests.
func resolveDetector(detector string) ([]string, error) {
	name, prefix, _ := strings.Cut(detector, ".")
	for _, parent := range []string{"", "internal/", "internal/*/", "internal/*/*/", "test/", "test/*/"} {
		paths, err := filepath.Glob(parent + name + "/*_test.go")
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil || bytes.Contains(source, []byte("\nfunc "+prefix)) {
				return []string{"./" + filepath.Dir(path), "-run=^" + prefix}, err
			}
		}
	}
	return nil, fmt.Errorf("no directory named %s has a test that starts with %s", name, prefix)
}

// writeOverlay writes the changed files into directory, and returns the Go command's flag.
func writeOverlay(directory string, applied ...bug) (string, error) {
	replacements := map[string]string{}
	for index, seeded := range applied {
		source, err := os.ReadFile(cmp.Or(replacements[seeded.file], seeded.file))
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), seeded.original); count != 1 {
			return "", fmt.Errorf("bug %s: %s contains %q %d times, expected once", seeded.name, seeded.file, seeded.original, count)
		}
		replacements[seeded.file] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[seeded.file], []byte(strings.Replace(string(source), seeded.original, seeded.replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	if err = errors.Join(err, os.WriteFile(path, overlay, 0o600)); err != nil {
		return "", err
	}
	return "-overlay=" + path, nil
}

// testEvent is a line of `go test -json`.
type testEvent struct{ Action, Package, Test string }

// runTests returns the first failed top-level test, or a zero event. GOFLAGS carries the overlay, so that it also
// applies to the executables that tests build.
func runTests(overlayFlag string, arguments ...string) (testEvent, error) {
	command := exec.Command("go", append([]string{"test", "-tags=e2e", "-json", "-failfast", "-vet=off", "-timeout=5m"}, arguments...)...)
	command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" "+overlayFlag)
	command.Stderr = os.Stderr
	output, err := command.Output()
	for line := range bytes.Lines(output) {
		var event testEvent
		if json.Unmarshal(line, &event) == nil && event.Action == "fail" && event.Test != "" {
			event.Test, _, _ = strings.Cut(event.Test, "/")
			return event, nil
		}
	}
	if err != nil {
		return testEvent{}, fmt.Errorf("go test %v ended without a failed test: %w\n%s", arguments, err, output[max(0, len(output)-2000):])
	}
	return testEvent{}, nil
}
