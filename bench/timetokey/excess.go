package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func computeFloor(dealingCount int) time.Duration {
	return pacer.ComputeFloor(dealingCount, *workerCount, *burn)
}

// addExcess adds each member's floor, and its time to key above that floor or above the quorum's if that is higher.
func (s *samples) addExcess(result *observer.EpochResult) error {
	var floors, times []float64
	for _, member := range result.Members {
		spans := listPhaseSpans(member.Epoch)
		if member.Excluded || len(spans) == 0 {
			continue
		}
		seconds := spans[len(spans)-1].end
		floor := computeFloor(member.Epoch.DealingCount).Seconds()
		if *cpuLogDirectory != "" {
			start := member.Epoch.CeremonyStart
			before, after, err := readCPULog(filepath.Join(*cpuLogDirectory, member.Host, "cpu.jsonl"), start, start.Add(time.Duration(seconds*1e9)))
			if err != nil {
				return err
			}
			floor += (after.Steal - before.Steal) / float64(*workerCount)
			s.add("machine steal, s", after.Steal-before.Steal)
			s.add("machine idle, s", after.Idle+after.Iowait-before.Idle-before.Iowait)
		}
		s.add("floor, s", floor)
		floors, times = append(floors, floor), append(times, seconds)
	}
	if quorum := result.Announcement.Quorum(); len(floors) >= quorum {
		quorumFloor := slices.Sorted(slices.Values(floors))[quorum-1]
		for index, seconds := range times {
			s.add("excess, s", seconds-max(floors[index], quorumFloor))
		}
	}
	return nil
}

// readCPULog returns the first samples of cpulog from start and from end on.
func readCPULog(path string, start, end time.Time) (before, after procfs.CPUStat, err error) {
	file, err := os.Open(path)
	if err != nil {
		return before, after, err
	}
	defer file.Close()
	byTime := map[int64]procfs.CPUStat{}
	for decoder := json.NewDecoder(file); err == nil; {
		err = decoder.Decode(&byTime)
	}
	times := slices.Sorted(maps.Keys(byTime))
	first, _ := slices.BinarySearch(times, start.UnixMilli())
	last, _ := slices.BinarySearch(times, end.UnixMilli())
	if first == 0 || last == len(times) {
		return before, after, fmt.Errorf("%s does not cover %s to %s: %w", path, start, end, err)
	}
	return byTime[times[first]], byTime[times[last]], nil
}
