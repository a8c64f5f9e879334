package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/chain"
)

var coreUseColumns = []string{"Computing", "Kernel", "Others on the core", "Steal", "Disk wait", "Idle"}

type document struct{ strings.Builder }

func (d *document) addParagraph(format string, arguments ...any) {
	fmt.Fprintf(d, "\n"+format+"\n", arguments...)
}

// addTable writes one table with the rows that listRows returns for each of handovers, or nothing without a row.
func (d *document) addTable(handovers []Handover, columns []string, listRows func(Handover) [][]string) {
	var rows strings.Builder
	for _, h := range handovers {
		for _, row := range listRows(h) {
			fmt.Fprintf(&rows, "| %s | %s |\n", h.formatName(), strings.Join(row, " | "))
		}
	}
	if rows.Len() > 0 {
		fmt.Fprintf(d, "\n| Epoch | %s |\n|%s\n%s", strings.Join(columns, " | "), strings.Repeat("---|", 1+len(columns)), &rows)
	}
}

func (h Handover) formatName() string {
	if h.Epoch == 1 {
		return "1, first"
	}
	return fmt.Sprintf("%d, %s", h.Epoch, h.Fault)
}

// formatNumbers joins values with slashes.
func formatNumbers(decimalCount int, values ...Number) string {
	texts := make([]string, len(values))
	for index, value := range values {
		switch {
		case value.isFinite():
			texts[index] = strconv.FormatFloat(float64(value), 'f', decimalCount, 64)
		case math.IsInf(float64(value), 0):
			texts[index] = "never"
		default:
			return "-"
		}
	}
	return strings.Join(texts, " / ")
}

func (q Quantiles) formatSpread() string { return formatNumbers(2, q.Median, q.P90, q.Max) }

// FormatMarkdown returns the tables, with a link to the plot.
func (r *Report) FormatMarkdown() string {
	var d document
	p := r.Plan
	title := fmt.Sprintf("%d members", p.CommitteeSize)
	if p.TotalWeight > 0 {
		title = fmt.Sprintf("%d seats drawn among %d validators", p.TotalWeight, p.CommitteeSize)
	}
	if p.Dealers == chain.DealersThreshold {
		title += ", threshold dealers"
	}
	fmt.Fprintf(&d, "# Where the time goes: %s\n", title)
	d.addParagraph("Validators: %d. Hosts: %d. Executable: %s. Protocol version %d, a burn of %s, a round every %s, %v address changes per second and a lead time of %s. "+
		"Faults begin %s after `ceremony_start`.", r.NodeCount, r.HostCount, strings.Join(r.Executables, " and "),
		p.ProtocolVersion, p.Burn, p.BlockInterval, p.ChurnRate, p.LeadTime, p.FaultDelay)
	if shortage := p.Shortage.String(); shortage != "" {
		d.addParagraph("%s", shortage)
	}
	if err := r.Err(); err != nil {
		d.addParagraph("**This run is not right.** %v", err)
	}
	d.addParagraph("Verified: %d keys, %d shares and %d rounds, counted per node. Addresses changed %d times.",
		r.Checks.KeyCount, r.Checks.ShareCount, r.Checks.RoundCount, r.Checks.AddressChangeCount)
	for index, epoch := range p.ListEpochs() {
		if delay := epoch.AdoptAt - epoch.StartAt; r.Handovers[index].TimeToKey.Max > Number(delay.Seconds()) {
			d.addParagraph("**Epoch %d was adopted after %s, before every live member had its key.** Its first rounds waited, and any paused members resumed. "+
				"Repeat the run with a longer adoption delay.", epoch.Number, delay)
		}
	}
	d.addParagraph("![The members' progress, and the latency of rounds](%s)", plotFileName)
	for _, addSection := range []func([]Handover){d.addLimits, d.addPhases, d.addCoreUse, d.addTail, d.addCost, d.addLatency} {
		addSection(r.Handovers)
	}
	return d.String()
}

func (d *document) addLimits(handovers []Handover) {
	d.addParagraph("## Time against the limit")
	d.addParagraph("Seconds from `ceremony_start`, as half / 90%% / the last of the live members. " +
		"The columns after the limit omit steal time, and the lead time counts from the announcement.")
	d.addTable(handovers, []string{"Live", "Time to key", "Without steal time", "Limit", "Last / limit", "Last, after the last restart", "Above the burn's floor",
		"Lead time needed", "Members at their fault"},
		func(h Handover) [][]string {
			var victims []string
			for _, name := range slices.Sorted(maps.Keys(h.FaultPhases)) {
				victims = append(victims, fmt.Sprintf("%s: %d", name, h.FaultPhases[name]))
			}
			return [][]string{{
				strconv.Itoa(h.LiveMemberCount), h.TimeToKey.formatSpread(), h.TimeToKeyWithoutSteal.formatSpread(), formatNumbers(2, h.Limit.Total),
				formatNumbers(1, h.TimeToKeyWithoutSteal.Max/h.Limit.Total), formatNumbers(2, h.TimeToKeyWithoutSteal.Max-h.LastRestart),
				h.AboveFloor.formatSpread(), h.LeadTimeNeeded.formatSpread(), strings.Join(victims, ", "),
			}}
		})
	d.addParagraph("The limit is the greatest of three, with the lowest unit costs that each host measured.")
	d.addTable(handovers, []string{"How the limit is counted"}, func(h Handover) [][]string { return [][]string{{strings.Join(h.Limit.Explanation, " ")}} })
}

func (d *document) addPhases(handovers []Handover) {
	d.addParagraph("## Phases")
	d.addParagraph("When half / 90%% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.")
	columns := []string{"Mesh", "Mesh after the last restart"}
	for _, step := range phases {
		columns = append(columns, step.name)
	}
	d.addTable(handovers, append(columns, "Agreements' highest views", "Non-members' certificate", "Paused members' key"), func(h Handover) [][]string {
		row := []string{h.Mesh.formatSpread(), h.MeshAfterRestart.formatSpread()}
		for _, phase := range h.Phases {
			row = append(row, phase.Finished.formatSpread())
		}
		return [][]string{append(row, fmt.Sprintf("%d, %d", h.DealingView, h.ComplaintView), h.Certificate.formatSpread(), h.CatchUp.formatSpread())}
	})
}

// formatShares returns the total seconds, and the percentage of each part.
func (u CoreUse) formatShares() []string {
	var total Number
	for _, part := range u.listParts() {
		total += part
	}
	cells := []string{formatNumbers(2, total)}
	for _, part := range u.listParts() {
		cells = append(cells, formatNumbers(0, 100*part/total))
	}
	return cells
}

func (d *document) addCoreUse(handovers []Handover) {
	d.addParagraph("## Use of a member's core")
	d.addParagraph("Percent of the mean member's time, until its key or the 90%% time. Sending is in Kernel and Others, which also has the recorder and nodes " +
		"that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.")
	d.addTable(handovers, slices.Concat([]string{"Phase", "Seconds"}, coreUseColumns, []string{"Idle for"}), func(h Handover) (rows [][]string) {
		var total CoreUse
		for _, phase := range h.Phases {
			total.addScaled(phase.Use, 1)
			rows = append(rows, slices.Concat([]string{phase.Name}, phase.Use.formatShares(), []string{phase.WaitingFor}))
		}
		return append(rows, slices.Concat([]string{"**All**"}, total.formatShares(), []string{""}))
	})
}

func (d *document) addTail(handovers []Handover) {
	d.addParagraph("## Why the last were last")
	d.addParagraph("Mean seconds until a member's key, as the first half / the last tenth.")
	d.addTable(handovers, slices.Concat([]string{"Cause"}, coreUseColumns, []string{"Received, MiB", "The last tenth"}), func(h Handover) [][]string {
		first, last := h.Tail.FirstHalf, h.Tail.LastTenth
		row := []string{h.Tail.Cause}
		for index, part := range first.Use.listParts() {
			row = append(row, formatNumbers(2, part, last.Use.listParts()[index]))
		}
		return [][]string{append(row, formatNumbers(1, first.ReceivedMiB, last.ReceivedMiB), fmt.Sprintf("Of %d, %d restarted, %d have a limited link, %d run on %s",
			last.MemberCount, last.RestartedCount, last.LimitedLinkCount, last.TopHostCount, last.TopHost))}
	})
}

func (d *document) addCost(handovers []Handover) {
	d.addParagraph("## Cost per member")
	d.addParagraph("Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.")
	d.addTable(handovers, []string{"CPU, s", "Sent, MiB", "Received, MiB", "Commits", "Peak RSS, MiB", "Mesh dials", "Connection timeouts", "Waits for a budget"},
		func(h Handover) [][]string {
			format := func(decimalCount int, q Quantiles) string { return formatNumbers(decimalCount, q.Median, q.Max) }
			c := h.Cost
			return [][]string{{
				format(2, c.CPUSeconds), format(1, c.SentMiB), format(1, c.ReceivedMiB), format(0, c.CommitCount), format(0, c.PeakMemoryMiB),
				format(0, c.DialCount), format(0, c.TimeoutCount), format(0, c.ThrottleCount),
			}}
		})
	d.addTable(handovers, []string{"Dealings that the mean restarted member lacked, MiB", "Received since its restart, MiB", "Received / lacked"}, func(h Handover) [][]string {
		if len(h.Cost.LackedMiB.samples) == 0 {
			return nil
		}
		lacked, received := h.Cost.LackedMiB.computeMean(), h.Cost.RestartedReceivedMiB.computeMean()
		return [][]string{{formatNumbers(2, lacked), formatNumbers(2, received), formatNumbers(2, received/lacked)}}
	})
	d.addTable(handovers, []string{"Kind, for the mean member", "Frames, sent / received", "KiB, sent / received", "Budget charged, ms"}, func(h Handover) (rows [][]string) {
		for _, kind := range h.Cost.Kinds {
			rows = append(rows, []string{
				"`" + kind.Name + "`", formatNumbers(0, kind.SentFrames, kind.ReceivedFrames), formatNumbers(1, kind.SentKiB, kind.ReceivedKiB), formatNumbers(1, 1000*kind.ChargedSeconds),
			})
		}
		return rows
	})
}

func (d *document) addLatency(handovers []Handover) {
	d.addParagraph("## Rounds")
	d.addParagraph("Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. "+
		"The last columns omit and count the hosts that lost over %d%% of the window to steal time.", maxStealPercent)
	d.addTable(handovers, []string{"Window", "Rounds", "Members", "Non-members", "All", "With little steal time", "Hosts omitted"}, func(h Handover) (rows [][]string) {
		format := func(q Quantiles) string { return formatNumbers(0, q.Median, q.P99) }
		for _, latency := range h.Latency {
			rows = append(rows, []string{
				latency.Window, strconv.Itoa(latency.RoundCount), format(latency.Members), format(latency.NonMembers), format(latency.All),
				format(latency.LowSteal), strconv.Itoa(latency.HighStealHostCount),
			})
		}
		return rows
	})
}
