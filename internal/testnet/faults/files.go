package faults

import (
	"errors"
	"io/fs"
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

// visitFiles calls visit with the relative path and the content of each file below directory.
func visitFiles(directory string, visit func(name string, content []byte) error) error {
	files := os.DirFS(directory)
	return fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		if err != nil {
			return err
		}
		return visit(name, content)
	})
}

// copyFiles replaces the files of destination, which may be a mount point, with those of source. Unlike os.CopyFS it
// keeps them private.
func copyFiles(destination, source string) error {
	entries, _ := os.ReadDir(destination) // A new destination has none.
	for _, entry := range entries {
		if err := os.RemoveAll(filepath.Join(destination, entry.Name())); err != nil {
			return err
		}
	}
	return visitFiles(source, func(name string, content []byte) error {
		path := filepath.Join(destination, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		return os.WriteFile(path, content, 0o600)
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
