package main

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// Plot geometry, in pixels.
const (
	panelWidth  = 290
	panelHeight = 450
	panelTop    = 60
	panelGap    = 35
	plotWidth   = 3*panelWidth + 4*panelGap
	plotHeight  = panelTop + panelHeight + 50
)

type phaseStyle struct {
	phase api.Phase
	color string
}

var phaseStyles = []phaseStyle{
	{api.PhaseCatchingUp, "#999999"}, {api.PhaseDealing, "#e69f00"}, {api.PhaseDealingAgreement, "#0072b2"},
	{api.PhaseVerifying, "#a6d8f4"}, {api.PhaseReporting, "#f0e442"}, {api.PhaseComplaintAgreement, "#d55e00"},
	{api.PhaseRecovering, "#cc79a7"}, {api.PhaseConfirming, "#009e73"},
}

// renderPlot draws one row per member, ordered by the end of its verification: the whole ceremony, then its beginning
// and its end enlarged.
func renderPlot(result *observer.EpochResult) []byte {
	var rows [][]phaseSpan
	total := result.Report.TimeToKeySeconds
	lastBegin, firstEnd := 0.0, total
	for _, member := range result.Members {
		spans := listPhaseSpans(member.Epoch)
		if verification := findVerification(spans); verification.end > 0 {
			lastBegin, firstEnd = max(lastBegin, verification.begin), min(firstEnd, verification.end)
		}
		rows = append(rows, spans)
	}
	slices.SortFunc(rows, func(a, b []phaseSpan) int { return cmp.Compare(findVerification(a).end, findVerification(b).end) })

	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	fmt.Fprintln(&svg, `<rect width="100%" height="100%" fill="white"/>`)
	fmt.Fprintf(&svg, `<text x="%d" y="20">`, panelGap)
	for _, style := range phaseStyles {
		fmt.Fprintf(&svg, `<tspan fill="%s" font-size="16">■</tspan> %s&#8195;`, style.color, style.phase)
	}
	fmt.Fprintln(&svg, "</text>")
	renderPanel(&svg, 0, "Whole ceremony", rows, 0, math.Ceil(total))
	renderPanel(&svg, 1, "Beginning", rows, 0, math.Floor(lastBegin)+1)
	renderPanel(&svg, 2, "End", rows, math.Ceil(firstEnd)-1, math.Ceil(total))
	fmt.Fprintf(&svg, `<text x="%d" y="%d" text-anchor="middle">Seconds after ceremony_start; one row for each of %d members</text></svg>`+"\n",
		plotWidth/2, plotHeight-10, len(rows))
	return svg.Bytes()
}

// findVerification joins the spans before and after a slow member adopts the certificate.
func findVerification(spans []phaseSpan) phaseSpan {
	var joined phaseSpan
	for _, span := range spans {
		if span.phase == api.PhaseVerifying {
			joined = phaseSpan{span.phase, cmp.Or(joined.begin, span.begin), span.end}
		}
	}
	return joined
}

func renderPanel(svg *bytes.Buffer, panelIndex int, title string, rows [][]phaseSpan, begin, end float64) {
	left := float64(panelGap + panelIndex*(panelWidth+panelGap))
	computeX := func(seconds float64) float64 {
		return left + panelWidth*(min(max(seconds, begin), end)-begin)/(end-begin)
	}
	rowHeight := panelHeight / float64(len(rows))
	fmt.Fprintf(svg, `<text x="%.0f" y="%d" font-weight="bold">%s</text>`+"\n", left, panelTop-8, title)
	for _, style := range phaseStyles {
		fmt.Fprintf(svg, `<path stroke="%s" stroke-width="%.1f" d="`, style.color, rowHeight)
		for rowIndex, spans := range rows {
			for _, span := range spans {
				if span.phase == style.phase && span.end > begin && span.begin < end {
					fmt.Fprintf(svg, "M%.1f %.1fH%.1f", computeX(span.begin), panelTop+rowHeight*(float64(rowIndex)+0.5), computeX(span.end))
				}
			}
		}
		fmt.Fprintln(svg, `"/>`)
	}
	for _, seconds := range []float64{begin, (begin + end) / 2, end} {
		fmt.Fprintf(svg, `<text x="%.0f" y="%d" text-anchor="middle">%g</text>`+"\n", computeX(seconds), panelTop+panelHeight+16, seconds)
	}
}
