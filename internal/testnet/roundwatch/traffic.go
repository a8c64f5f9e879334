package roundwatch

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// segmentHeaderSize is an IPv4 header and a TCP header with timestamps.
const segmentHeaderSize = 52

var counterPattern = regexp.MustCompile(`\b(pid|bytes_sent|bytes_received|segs_out|segs_in)[=:](\d+)`)

type socketID struct {
	processID     int
	local, remote string
}

// Traffic holds the kernel's byte counts of the open TCP sockets at one time: both directions, with headers and
// acknowledgements.
type Traffic struct {
	readAt     time.Time
	byteCounts map[socketID]int
}

// ReadTraffic reads the sockets of the processes in apiAddresses, except those of their API. It needs ss(8).
func ReadTraffic(ctx context.Context, apiAddresses map[int]string) (Traffic, error) {
	output, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--oneline", "--no-header", "state", "established").Output()
	if err != nil {
		return Traffic{}, fmt.Errorf("list TCP sockets with ss: %w", err)
	}
	traffic := Traffic{time.Now(), map[socketID]int{}}
	for line := range strings.Lines(string(output)) {
		counters := map[string]int{}
		for _, match := range counterPattern.FindAllStringSubmatch(line, -1) {
			counters[match[1]], _ = strconv.Atoi(match[2])
		}
		// The first two fields are the queue lengths.
		fields := strings.Fields(line)
		if apiAddress, isNode := apiAddresses[counters["pid"]]; isNode && fields[2] != apiAddress {
			traffic.byteCounts[socketID{counters["pid"], fields[2], fields[3]}] =
				counters["bytes_sent"] + counters["bytes_received"] + segmentHeaderSize*(counters["segs_out"]+counters["segs_in"])
		}
	}
	return traffic, nil
}

// ComputeRate returns the bytes per second since earlier, summed over the sockets that were open at both times.
func (t Traffic) ComputeRate(earlier Traffic) float64 {
	total := 0
	for id, byteCount := range t.byteCounts {
		if earlierCount, wasOpen := earlier.byteCounts[id]; wasOpen {
			total += byteCount - earlierCount
		}
	}
	return float64(total) / t.readAt.Sub(earlier.readAt).Seconds()
}
