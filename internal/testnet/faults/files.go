package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

const (
	fillerFileName  = "filler"
	fillerChunkSize = 1 << 20
	// maxFlippedBitCount limits the corruption of one file. A few bits are harder to detect than many.
	maxFlippedBitCount = 32
)

// visitFiles calls visit with the name and content of each file in directory, which has no subdirectory.
func visitFiles(directory string, visit func(name string, content []byte) error) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		if err := visit(entry.Name(), content); err != nil {
			return err
		}
	}
	return nil
}

// copyFiles overwrites the files of destination with those of source. Unlike os.CopyFS it keeps them private.
func copyFiles(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	return visitFiles(source, func(name string, content []byte) error {
		return os.WriteFile(filepath.Join(destination, name), content, 0o600)
	})
}

func backUpDirectory(directory string) error { return copyFiles(directory+backupSuffix, directory) }

func restoreDirectory(directory string) error { return copyFiles(directory, directory+backupSuffix) }

// corruptDirectory flips random bits in each file. It selects non-zero bytes, because most others are unused.
func corruptDirectory(directory string, random *rand.Rand) error {
	return visitFiles(directory, func(name string, content []byte) error {
		var offsets []int
		for offset, value := range content {
			if value != 0 {
				offsets = append(offsets, offset)
			}
		}
		for range min(len(offsets), 1+random.IntN(maxFlippedBitCount)) {
			content[offsets[random.IntN(len(offsets))]] ^= 1 << random.IntN(8)
		}
		return os.WriteFile(filepath.Join(directory, name), content, 0o600)
	})
}

// fillDirectory writes a file until the file system of directory, which namespace.MountSmallDisk created, is full.
func fillDirectory(directory string) error {
	file, err := os.Create(filepath.Join(directory, fillerFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	for chunk := make([]byte, fillerChunkSize); err == nil; {
		_, err = file.Write(chunk)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func removeFiller(directory string) error {
	return os.RemoveAll(filepath.Join(directory, fillerFileName))
}
