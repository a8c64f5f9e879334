package store

import (
	"fmt"
	"math"
	"os"
	"sync"
)

// snapshot describes the pages of one commit: their positions, their checksums, and the keys of the branch pages.
//
// Reads use it and pread in place of bbolt, for three reasons. bbolt has no checksum on a page, so damage to a key or a
// reference would make a record absent or stale. It shows a commit before that is synced. And it reads through a
// memory map: a goroutine in a page fault cannot be preempted, so on a stalled disk the next garbage collection
// would stop the whole process.
type snapshot struct {
	file  *os.File
	metas metaPair
	// bucketTree has one leaf element per bucket.
	bucketTree page
	buckets    map[Bucket]*page
	// freeList has size 0 in a file without a stored free list.
	freeList page
	// readers counts the reads in progress. bbolt reuses a snapshot's pages from the second commit after it.
	readers sync.WaitGroup
}

// pageSet is indexed by offset.
type pageSet map[int64]*page

// loadSnapshot reads the pages of the newest meta, except the subtrees of the previous snapshot that are in known.
// bbolt never changes a page of the previous commit.
func loadSnapshot(file *os.File, metas metaPair, known pageSet) (*snapshot, error) {
	newest := metas.getNewest()
	loader := pageLoader{file: file, pageLimit: newest.getField(metaPageLimitOffset), known: known, visited: map[uint64]bool{}}
	loaded := &snapshot{file: file, metas: metas, buckets: map[Bucket]*page{}}
	var err error
	loaded.freeList, err = loader.loadFreeList(newest.getField(metaFreeListOffset))
	if err != nil {
		return nil, err
	}
	loaded.bucketTree, err = loader.loadTree(newest.getField(metaRootOffset), func(entry element, valueOffset int64) error {
		root, err := loader.loadBucket(entry, valueOffset)
		loaded.buckets[Bucket(entry.key)] = &root
		return err
	})
	return loaded, err
}

// checkMetas detects that the file was overwritten.
func (s *snapshot) checkMetas() error {
	metas, err := readMetas(s.file)
	if err == nil && metas != s.metas {
		return fmt.Errorf("%w: %s was overwritten, or a meta page damaged, while the node had it open", ErrCorrupt, FileName)
	}
	return err
}

// prepareCommit reads and verifies the pages that bbolt needs for changes, so that it copies no damage and finds them
// in the page cache. It returns the pages to which that commit's new pages can refer.
func (s *snapshot) prepareCommit(changes []change) (known pageSet, err error) {
	needed := pageSet{s.freeList.offset: &s.freeList}
	needed.addPaths(&s.bucketTree, interval{}, 0)
	needed.addPaths(s.buckets[metadataBucket], interval{}, 0)
	for _, change := range changes {
		siblingCount := 0
		if change.value == nil {
			siblingCount = 1 // bbolt merges a page that becomes small with an adjacent one.
		}
		if root, found := s.buckets[change.bucket]; found {
			needed.addPaths(root, change.getInterval(), siblingCount)
		}
	}
	known = pageSet{}
	for _, root := range s.buckets {
		known[root.offset] = root
	}
	for _, parent := range needed {
		if _, err := parent.readContent(s.file, nil); err != nil {
			return nil, err
		}
		for index, child := range parent.children {
			known[child.offset] = &parent.children[index]
		}
	}
	return known, s.checkMetas()
}

func (s pageSet) addPaths(root *page, keys interval, siblingCount int) {
	s[root.offset] = root
	children := root.selectChildren(keys, siblingCount)
	for index := range children {
		s.addPaths(&children[index], keys, siblingCount)
	}
}

// pageLoader checks every reference and size before it uses it.
type pageLoader struct {
	file *os.File
	// pageLimit is the first ID after the used part of the file.
	pageLimit uint64
	known     pageSet
	visited   map[uint64]bool
}

func (l *pageLoader) readPage(id uint64) ([]byte, error) {
	if id < metaPageCount || id >= l.pageLimit || l.visited[id] {
		return nil, fmt.Errorf("%w: page %d is out of range or has two references", ErrCorrupt, id)
	}
	l.visited[id] = true
	content, err := readExtent(l.file, int64(id)*pageSize, pageSize)
	if err != nil {
		return nil, err
	}
	storedID, overflowCount := byteOrder.Uint64(content), uint64(byteOrder.Uint32(content[overflowCountOffset:]))
	if storedID != id || id+overflowCount >= l.pageLimit {
		return nil, fmt.Errorf("%w: page %d has ID %d and %d overflow pages", ErrCorrupt, id, storedID, overflowCount)
	}
	content = append(content, make([]byte, overflowCount*pageSize)...)
	return content, fillBuffer(l.file, int64(id+1)*pageSize, content[pageSize:])
}

// loadTree passes every leaf element to visit. If visit is nil, it skips the known subtrees.
func (l *pageLoader) loadTree(id uint64, visit func(entry element, valueOffset int64) error) (page, error) {
	offset := int64(id) * pageSize
	if known, found := l.known[offset]; found && visit == nil {
		return *known, nil
	}
	content, err := l.readPage(id)
	if err != nil {
		return page{}, err
	}
	elements, err := decodeElements(content)
	if err != nil {
		return page{}, err
	}
	loaded := describePage(offset, content)
	if getPageKind(content) == branchPageKind {
		loaded.children = make([]page, len(elements))
	}
	for index, entry := range elements {
		if loaded.children != nil {
			loaded.children[index], err = l.loadTree(byteOrder.Uint64(entry.value), visit)
			loaded.children[index].firstKey = string(entry.key)
		} else if visit != nil {
			// entry.value is a slice of content, so their capacities differ by its position.
			err = visit(entry, offset+int64(cap(content)-cap(entry.value)))
		}
		if err != nil {
			return page{}, err
		}
	}
	return loaded, nil
}

func (l *pageLoader) loadBucket(entry element, valueOffset int64) (page, error) {
	if len(entry.value) < bucketHeaderSize {
		return page{}, fmt.Errorf("%w: root entry %.64q is not a bucket", ErrCorrupt, entry.key)
	}
	if rootID := byteOrder.Uint64(entry.value); rootID != 0 {
		return l.loadTree(rootID, nil)
	}
	content := entry.value[bucketHeaderSize:]
	_, err := decodeElements(content)
	return describePage(valueOffset+bucketHeaderSize, content), err
}

func (l *pageLoader) loadFreeList(id uint64) (page, error) {
	if id == math.MaxUint64 {
		return page{}, nil
	}
	content, err := l.readPage(id)
	if err != nil {
		return page{}, err
	}
	count, pageIDs := uint64(byteOrder.Uint16(content[elementCountOffset:])), content[pageHeaderSize:]
	if count == math.MaxUint16 {
		count, pageIDs = byteOrder.Uint64(pageIDs), pageIDs[pageIDSize:]
	}
	if kind := getPageKind(content); kind != freeListPageKind || count > uint64(len(pageIDs)/pageIDSize) {
		return page{}, fmt.Errorf("%w: free list page %d has kind %#x and %d elements", ErrCorrupt, id, kind, count)
	}
	return describePage(int64(id)*pageSize, content), nil
}
