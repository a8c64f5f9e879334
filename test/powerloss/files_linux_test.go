//go:build e2e

package main

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// inode is a file of a fileSystem.
type inode struct {
	synced   []byte
	unsynced []systemCall
}

// fileSystem models a directory tree that keeps only what a sync has covered. The sync of a file covers its content, and
// that of a directory its entries. A directory's inode is nil.
type fileSystem struct {
	root            string
	entries, synced map[string]*inode
}

func newFileSystem(root string) *fileSystem {
	return &fileSystem{root: root, entries: map[string]*inode{}, synced: map[string]*inode{}}
}

// applyCall reports whether call has changed what a power loss can leave.
func (s *fileSystem) applyCall(call systemCall) bool {
	if !strings.HasPrefix(call.path+"/", s.root+"/") {
		return false
	}
	file, exists := s.entries[call.path]
	switch {
	case call.name == "openat" && !exists:
		s.entries[call.path] = &inode{}
	case call.name == "mkdirat":
		s.entries[call.path] = nil
	case call.name == "unlinkat":
		delete(s.entries, call.path)
	case call.name == "renameat":
		s.entries[string(call.data)] = file
		delete(s.entries, call.path)
	case call.name == "pwrite64" || call.name == "ftruncate":
		file.unsynced = append(file.unsynced, call)
	case call.name != "fsync" && call.name != "fdatasync":
		return false
	case file != nil:
		file.synced, file.unsynced = applyCalls(file.synced, file.unsynced...), nil
	default:
		maps.DeleteFunc(s.synced, func(path string, _ *inode) bool { return filepath.Dir(path) == call.path })
		for path, entry := range s.entries {
			if filepath.Dir(path) == call.path {
				s.synced[path] = entry
			}
		}
	}
	return true
}

// writeOutcomes are the contents that a power loss can leave of a file with unsynced writes.
var writeOutcomes = map[string]func(file *inode) []byte{
	"no write": func(file *inode) []byte { return file.synced },
	"only the first write": func(file *inode) []byte {
		return applyCalls(file.synced, file.unsynced[:min(1, len(file.unsynced))]...)
	},
	"only the last write": func(file *inode) []byte {
		return applyCalls(file.synced, file.unsynced[max(0, len(file.unsynced)-1):]...)
	},
	// A device writes whole pages, so it can also garble the bytes next to a write.
	"garbled pages": func(file *inode) []byte {
		content := applyCalls(file.synced, file.unsynced...)
		for _, call := range file.unsynced {
			if len(call.data) > 0 {
				start, end := call.position/pageSize*pageSize, (call.position+len(call.data)+pageSize-1)/pageSize*pageSize
				copy(content[start:], bytes.Repeat([]byte{0xa5}, end-start))
			}
		}
		return content
	},
}

// visitPowerLosses calls visit with a directory for each state that a power loss can leave now, and that no earlier call has seen.
func (s *fileSystem) visitPowerLosses(t *testing.T, isSeen func(files map[string][]byte) bool, visit func(description, directory string)) {
	renamed := maps.Clone(s.synced)
	maps.DeleteFunc(renamed, func(path string, _ *inode) bool { return filepath.Dir(path) == s.root && s.entries[path] != nil })
	for path, file := range s.entries {
		if filepath.Dir(path) == s.root && file != nil {
			renamed[path] = file
		}
	}
	for entryOutcome, entries := range map[string]map[string]*inode{"synced entries": s.synced, "new files in the root": renamed, "all entries": s.entries} {
		for writeOutcome, getContent := range writeOutcomes {
			files := map[string][]byte{}
			for path, file := range entries {
				if _, hasParent := entries[filepath.Dir(path)]; file != nil && (hasParent || filepath.Dir(path) == s.root) {
					files[strings.TrimPrefix(path, s.root)] = getContent(file)
				}
			}
			if isSeen(files) {
				continue
			}
			directory := t.TempDir()
			for name, content := range files {
				require.NoError(t, os.MkdirAll(filepath.Dir(directory+name), 0o700))
				require.NoError(t, os.WriteFile(directory+name, content, 0o600))
			}
			visit(entryOutcome+" and "+writeOutcome, directory)
			require.NoError(t, os.RemoveAll(directory))
		}
	}
}
