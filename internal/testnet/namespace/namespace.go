// Package namespace gives a test private network and mount namespaces, and builds partitions, hosts and NAT routers in
// them. Every function that changes something fails outside those namespaces, so none can affect a network in use.
package namespace

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// clearRuleset deletes this package's table. Adding it first makes that idempotent.
const clearRuleset = "add table inet tuvara\ndelete table inet tuvara\n"

// ErrUnavailable means that the system or the user's privileges do not allow private namespaces.
var ErrUnavailable = errors.New("cannot create network and mount namespaces")

// Host names a network namespace.
type Host string

// Root is the network namespace that Rerun created.
const Root Host = ""

// GetCommandPrefix returns the arguments that run a command on the host.
func (h Host) GetCommandPrefix() []string {
	if h == Root {
		return nil
	}
	return []string{"nsenter", "--net=" + hostDirectory + "/" + string(h)}
}

// RunIP runs commands of ip(8), each without the program's name, on the host.
func (h Host) RunIP(ctx context.Context, commands ...string) error {
	return h.runTool(ctx, strings.Join(commands, "\n"), "ip", "-batch", "-")
}

// SetRules replaces the host's nftables chains. An empty string removes them.
func (h Host) SetRules(ctx context.Context, chains string) error {
	return h.runTool(ctx, clearRuleset+"table inet tuvara {\n"+chains+"\n}\n", "nft", "-f", "-")
}

// SetInputRules is SetRules with one chain on the input hook. A drop on the output hook would give the sender an error.
func (h Host) SetInputRules(ctx context.Context, rules ...string) error {
	return h.SetRules(ctx, "chain input {\ntype filter hook input priority 0;\n"+strings.Join(rules, "\n")+"\n}")
}

func (h Host) runTool(ctx context.Context, input string, arguments ...string) error {
	if err := Enter(); err != nil {
		return err
	}
	arguments = slices.Concat(h.GetCommandPrefix(), arguments)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.500s", command, err, output)
	}
	return nil
}

// Partition silently drops the packets between IPv4 addresses of different sides. Other addresses reach all sides.
func Partition(ctx context.Context, sides ...[]string) error {
	formatRule := func(ips []string, verdict string) string {
		return fmt.Sprintf("ip saddr { %[1]s } ip daddr { %[1]s } %s", strings.Join(ips, ", "), verdict)
	}
	var rules []string
	for _, side := range sides {
		rules = append(rules, formatRule(side, "accept"))
	}
	return Root.SetInputRules(ctx, append(rules, formatRule(slices.Concat(sides...), "drop"))...)
}

// CutLinks silently drops the packets between each pair of IPv4 addresses, in both directions.
func CutLinks(ctx context.Context, pairs [][2]string) error {
	var elements []string
	for _, pair := range pairs {
		elements = append(elements, pair[0]+" . "+pair[1], pair[1]+" . "+pair[0])
	}
	return Root.SetInputRules(ctx, "ip saddr . ip daddr { "+strings.Join(elements, ", ")+" } drop")
}

// Heal undoes Partition and CutLinks.
func Heal(ctx context.Context) error { return Root.SetRules(ctx, "") }
