package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// viewFlags are shared by the commands that read a running node.
type viewFlags struct {
	API     string        `env:"TUVARA_API" default:"${default_api}" placeholder:"HOST:PORT" help:"Address or URL of the node's HTTP API. Default: ${default}."`
	JSON    bool          `help:"Print the API's reply as JSON."`
	Timeout time.Duration `default:"30s" help:"Time limit for the node's replies."`
}

// queryNode calls query with a client and the timeout, and adds advice to a connection error.
func (f viewFlags) queryNode(ctx context.Context, query func(context.Context, *api.Client) error) error {
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected more than 0s", f.Timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	err := query(ctx, api.NewClient(f.API, ""))
	var requestError *url.Error
	if errors.As(err, &requestError) {
		return fmt.Errorf("no reply from --api %q: %w; check that `tuvara run` is running with that address", f.API, requestError.Err)
	}
	return err
}

func printReply[Reply api.Status | api.PeersReply | api.Epoch | api.ChecksReply | api.ErrorReply](stdout io.Writer, reply Reply) error {
	encoder := json.NewEncoder(stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(reply)
}

// verdictLabel starts the first line of a view.
type verdictLabel string

const (
	labelOK        verdictLabel = "OK"
	labelPending   verdictLabel = "PENDING"
	labelAttention verdictLabel = "ATTENTION"
)

func selectLabel(isOK bool) verdictLabel {
	if isOK {
		return labelOK
	}
	return labelAttention
}

// printView prints the verdict on the first line, then rows as an aligned table.
func printView(stdout io.Writer, label verdictLabel, verdict string, rows [][]string) error {
	var output strings.Builder
	fmt.Fprintf(&output, "%s: %s\n\n", label, escapeText(verdict))
	table := tabwriter.NewWriter(&output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = escapeText(cell)
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(stdout, output.String())
	return err
}

// escapeText replaces control characters by Go escapes, so that text from a file or a reply cannot control the terminal.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeLines is escapeText for text whose line breaks are kept.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// formatRelativeTime returns an RFC 3339 time followed by its distance from now.
func formatRelativeTime(value, now time.Time) string {
	distance := value.Sub(now).Round(time.Second)
	if distance > 0 {
		return fmt.Sprintf("%s (in %s)", value.UTC().Format(time.RFC3339), distance)
	}
	return fmt.Sprintf("%s (%s ago)", value.UTC().Format(time.RFC3339), -distance)
}
