package report

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The plot's dimensions, in pixels.
const (
	plotWidth    = 900
	panelHeight  = 210
	legendHeight = 30
	chartLeft    = 60
	chartWidth   = plotWidth - chartLeft - 30
	chartTop     = 30
	chartHeight  = panelHeight - chartTop - 40
	legendPitch  = 135
	// maxPointCount limits a curve, and so the file's size.
	maxPointCount = 200
)

// colors is the Okabe-Ito palette, which readers with a color vision deficiency can tell apart.
var colors = []string{"#e69f00", "#56b4e9", "#009e73", "#cc79a7", "#0072b2", "#d55e00"}

// panel is one chart whose axes begin at 0.
type panel struct {
	output     *strings.Builder
	top        Number
	maxX, maxY Number
}

// formatPlot draws, for each epoch, the share of the live members that had finished each phase; then each round's latency.
func (r *Report) formatPlot() string {
	var output strings.Builder
	fmt.Fprintf(&output, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n",
		plotWidth, legendHeight+panelHeight*(len(r.Handovers)+1))
	output.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, step := range phases {
		addText(&output, Number(chartLeft+legendPitch*index), legendHeight-10, "start", colors[index%len(colors)], "\u25a0 "+step.name)
	}
	for index, h := range r.Handovers {
		(&panel{output: &output, top: Number(legendHeight + panelHeight*index + chartTop)}).drawPhases(h)
	}
	(&panel{output: &output, top: Number(legendHeight + panelHeight*len(r.Handovers) + chartTop)}).drawRounds(r)
	return output.String() + "</svg>\n"
}

func addText(output *strings.Builder, x, y Number, anchor, color, text string) {
	fmt.Fprintf(output, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func findLargestFinite(values ...Number) (largest Number) {
	for _, value := range values {
		if value.isFinite() {
			largest = max(largest, value)
		}
	}
	return largest
}

func (p *panel) drawPhases(h Handover) {
	p.maxX = findLargestFinite(h.Limit.Total)
	for _, phase := range h.Phases {
		p.maxX = max(p.maxX, findLargestFinite(phase.Finished.samples...))
	}
	p.maxY = 100
	p.drawAxes(fmt.Sprintf("Epoch %s: percent of the live members that had finished each phase", h.formatName()), "seconds from ceremony_start")
	for index, phase := range h.Phases {
		samples := phase.Finished.samples
		var xs, ys []Number
		for rank, seconds := range samples {
			if rank%(1+len(samples)/maxPointCount) == 0 || rank == len(samples)-1 {
				xs = append(xs, seconds)
				ys = append(ys, 100*Number(rank+1)/Number(len(samples)))
			}
		}
		p.drawCurve(xs, ys, colors[index%len(colors)])
	}
	p.drawMarker(h.Limit.Total, "limit")
}

func (p *panel) drawRounds(r *Report) {
	var medians, p99s []Number
	for _, round := range r.rounds {
		medians = append(medians, round.Median)
		p99s = append(p99s, round.P99)
	}
	p.maxX = findLargestFinite(r.roundSeconds...)
	p.maxY = max(findLargestFinite(medians...), findLargestFinite(p99s...))
	p.drawAxes("Milliseconds from each round's release to the nodes' events: p50 in black, p99 in gray", "seconds from the first announcement")
	p.drawCurve(r.roundSeconds, p99s, "gray")
	p.drawCurve(r.roundSeconds, medians, "black")
	for _, epoch := range r.Plan.ListEpochs() {
		p.drawMarker(Number(epoch.StartAt.Seconds()), fmt.Sprintf("ceremony %d", epoch.Number))
	}
}

// selectTickStep returns 1, 2 or 5 times a power of ten, for at most eight steps up to limit.
func selectTickStep(limit Number) Number {
	const maxStepCount = 8
	unit := Number(math.Pow(10, math.Floor(math.Log10(float64(limit/maxStepCount)))))
	for _, factor := range []Number{1, 2, 5} {
		if limit <= maxStepCount*factor*unit {
			return factor * unit
		}
	}
	return 10 * unit
}

func (p *panel) toX(value Number) Number { return chartLeft + chartWidth*value/p.maxX }

func (p *panel) toY(value Number) Number { return p.top + chartHeight*(1-value/p.maxY) }

func (p *panel) drawAxes(title, xLabel string) {
	const leastRange, labelOffset = 0.01, 14
	p.maxX = max(leastRange, p.maxX*1.02)
	p.maxY = max(leastRange, p.maxY)
	addText(p.output, chartLeft, p.top-labelOffset+4, "start", "black", title)
	addText(p.output, chartLeft+chartWidth, p.toY(0)+2*labelOffset, "end", "gray", xLabel)
	for x := Number(0); x <= p.maxX; x += selectTickStep(p.maxX) {
		p.drawCurve([]Number{x, x}, []Number{0, p.maxY}, "#eee")
		addText(p.output, p.toX(x), p.toY(0)+labelOffset, "middle", "gray", fmt.Sprintf("%.6g", x))
	}
	for y := Number(0); y <= p.maxY; y += selectTickStep(p.maxY) {
		p.drawCurve([]Number{0, p.maxX}, []Number{y, y}, "#eee")
		addText(p.output, chartLeft-6, p.toY(y)+4, "end", "gray", fmt.Sprintf("%.6g", y))
	}
}

// drawCurve leaves a gap at each point that is not finite.
func (p *panel) drawCurve(xs, ys []Number, color string) {
	p.output.WriteString(`<path d="`)
	command := 'M'
	for index, x := range xs {
		if !x.isFinite() || !ys[index].isFinite() {
			command = 'M'
			continue
		}
		fmt.Fprintf(p.output, "%c%.1f %.1f", command, p.toX(x), p.toY(ys[index]))
		command = 'L'
	}
	fmt.Fprintf(p.output, `" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", color)
}

func (p *panel) drawMarker(x Number, label string) {
	if x.isFinite() {
		fmt.Fprintf(p.output, `<path d="M%.1f %.1fv%d" stroke="black" stroke-dasharray="4 3"/>`+"\n", p.toX(x), p.top, chartHeight)
		addText(p.output, p.toX(x)+4, p.top+12, "start", "black", label)
	}
}
