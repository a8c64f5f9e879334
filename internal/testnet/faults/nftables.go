package faults

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// clearRuleset deletes the devnet's table. Adding it first makes that idempotent.
const clearRuleset = "add table ip tuvara\ndelete table ip tuvara\n"

// formatPartitionRuleset drops the packets between sides. It uses the input hook, because a drop on the
// output hook gives the sender an error. The observer's packets come from 127.0.0.1, which is on no side.
func formatPartitionRuleset(sides [][]manifest.Node) string {
	var ruleset strings.Builder
	ruleset.WriteString(clearRuleset + "table ip tuvara {\nchain input {\ntype filter hook input priority 0;\n")
	for _, side := range sides {
		fmt.Fprintf(&ruleset, "ip saddr %[1]s ip daddr %[1]s accept\n", formatIPSet(side))
	}
	fmt.Fprintf(&ruleset, "ip saddr %[1]s ip daddr %[1]s drop\n}\n}\n", formatIPSet(slices.Concat(sides...)))
	return ruleset.String()
}

func formatIPSet(nodes []manifest.Node) string {
	var ips []string
	for _, node := range nodes {
		for _, address := range []string{node.PeerAddress, node.SpareAddress} {
			ip, _, _ := net.SplitHostPort(address) // Generated addresses are valid.
			ips = append(ips, ip)
		}
	}
	return "{ " + strings.Join(ips, ", ") + " }"
}

// findNFT also searches /usr/sbin, which is not on an ordinary user's PATH.
func findNFT() (string, error) {
	path, err := exec.LookPath("nft")
	if err != nil {
		if path, err = exec.LookPath("/usr/sbin/nft"); err != nil {
			return "", fmt.Errorf("%w: install the nftables package", err)
		}
	}
	return path, nil
}

func applyRuleset(ctx context.Context, ruleset string) error {
	if err := EnterNamespaces(); err != nil {
		return err
	}
	path, err := findNFT()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, path, "-f", "-")
	command.Stdin = strings.NewReader(ruleset)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %.500s", err, output)
	}
	return nil
}
