package observer

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// statusLogInterval is the least time between two status lines in output that is not a terminal.
	statusLogInterval = 2 * time.Second
	eraseLine         = "\r\x1b[K"
	// A status line that wrapped could not be erased, so line wrapping is off while it is written.
	disableWrap, enableWrap = "\x1b[?7l", "\x1b[?7h"
)

// Progress prints events and a status line, each with the elapsed time. It is safe for concurrent use.
type Progress struct {
	output     io.Writer
	isTerminal bool
	startedAt  time.Time

	mutex        sync.Mutex
	lastStatus   string
	lastStatusAt time.Time
}

// NewProgress returns a Progress that writes to output.
func NewProgress(output io.Writer) *Progress {
	progress := &Progress{output: output, startedAt: time.Now()}
	if file, ok := output.(*os.File); ok {
		info, err := file.Stat()
		progress.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("TERM") != "dumb"
	}
	return progress
}

// Printf prints one permanent line.
func (p *Progress) Printf(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.eraseStatus()
	fmt.Fprintln(p.output, p.addElapsedTime(fmt.Sprintf(format, arguments...)))
}

// SetStatus replaces the status line on a terminal. Elsewhere it prints changes at a limited rate.
func (p *Progress) SetStatus(status string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isTerminal:
		fmt.Fprint(p.output, eraseLine, disableWrap, p.addElapsedTime(status), enableWrap)
	case status != p.lastStatus && time.Since(p.lastStatusAt) >= statusLogInterval:
		p.lastStatus, p.lastStatusAt = status, time.Now()
		fmt.Fprintln(p.output, p.addElapsedTime(status))
	}
}

// ClearStatus removes the status line from a terminal.
func (p *Progress) ClearStatus() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.eraseStatus()
}

func (p *Progress) eraseStatus() {
	if p.isTerminal {
		fmt.Fprint(p.output, eraseLine)
	}
}

func (p *Progress) addElapsedTime(text string) string {
	return fmt.Sprintf("%6.1fs  %s", time.Since(p.startedAt).Seconds(), text)
}
