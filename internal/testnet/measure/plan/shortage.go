package plan

import (
	"errors"
	"fmt"
	"strings"
)

// minLinkMbit is the rate at which a router's queue still holds a few packets.
const minLinkMbit = 0.25

// Shortage describes what the nodes of a run on one machine lack. Its zero value limits nothing.
type Shortage struct {
	// UploadMbit and DownloadMbit apply to LimitedPercent of the nodes.
	UploadMbit     float64 `json:"upload_mbit,omitzero"`
	DownloadMbit   float64 `json:"download_mbit,omitzero"`
	LimitedPercent int     `json:"limited_percent,omitzero"`
	// ClosedPercent of the nodes accept no connection.
	ClosedPercent int `json:"closed_percent,omitzero"`
	// CoreCount is the most cores that the nodes use.
	CoreCount int `json:"core_count,omitzero"`
}

// HasLimitedLinks reports whether any node has a rate.
func (s Shortage) HasLimitedLinks() bool { return s.UploadMbit > 0 || s.DownloadMbit > 0 }

// NeedsNamespaces reports whether the run changes its network.
func (s Shortage) NeedsNamespaces() bool { return s.HasLimitedLinks() || s.ClosedPercent > 0 }

// GetLinkMbit returns the lower rate of a limited link.
func (s Shortage) GetLinkMbit() float64 {
	if s.UploadMbit == 0 || s.DownloadMbit == 0 {
		return max(s.UploadMbit, s.DownloadMbit)
	}
	return min(s.UploadMbit, s.DownloadMbit)
}

// Validate returns an error that names the command's flags.
func (s Shortage) Validate() error {
	var problems []error
	checkRate := func(flag string, mbit float64) {
		if isValid := mbit == 0 || mbit >= minLinkMbit && mbit <= 100_000; !isValid {
			problems = append(problems, fmt.Errorf("%s is %v, expected %v to 100000", flag, mbit, minLinkMbit))
		}
	}
	checkPercent := func(flag string, percent int) {
		if percent < 0 || percent > 100 {
			problems = append(problems, fmt.Errorf("%s is %d, expected 0 to 100", flag, percent))
		}
	}
	checkRate("--upload-mbit", s.UploadMbit)
	checkRate("--download-mbit", s.DownloadMbit)
	checkPercent("--limited-percent", s.LimitedPercent)
	checkPercent("--closed-percent", s.ClosedPercent)
	if s.LimitedPercent > 0 && !s.HasLimitedLinks() {
		problems = append(problems, errors.New("--limited-percent needs --upload-mbit or --download-mbit"))
	}
	if s.CoreCount < 0 {
		problems = append(problems, fmt.Errorf("--cores is %d, expected at least 1", s.CoreCount))
	}
	return errors.Join(problems...)
}

// String returns one sentence for each limit.
func (s Shortage) String() string {
	var sentences []string
	if s.UploadMbit > 0 {
		sentences = append(sentences, fmt.Sprintf("%d%% of the nodes upload at %v Mbit/s.", s.LimitedPercent, s.UploadMbit))
	}
	if s.DownloadMbit > 0 {
		sentences = append(sentences, fmt.Sprintf("%d%% of the nodes download at %v Mbit/s.", s.LimitedPercent, s.DownloadMbit))
	}
	if s.ClosedPercent > 0 {
		sentences = append(sentences, fmt.Sprintf("%d%% of the nodes, but no seed, accept no connection.", s.ClosedPercent))
	}
	if s.CoreCount > 0 {
		sentences = append(sentences, fmt.Sprintf("Cores for all nodes: %d.", s.CoreCount))
	}
	return strings.Join(sentences, " ")
}
