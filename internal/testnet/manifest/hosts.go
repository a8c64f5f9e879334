package manifest

import (
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// MaxNodeCount limits the size of a generated network.
	MaxNodeCount = 20_000
	// portsPerNode counts the peer port, the API port and the spare port.
	portsPerNode = 3
)

// lineBreakPattern matches each of Unicode's line breaks. One that it missed would extend a comment over later hosts.
var lineBreakPattern = regexp.MustCompile(`\r\n|[\n\v\f\r\x{85}\x{2028}\x{2029}]`)

// ParseHosts returns the nodes of a hosts file, with consecutive ports from basePort on each host. A line is
// "HOST [COUNT] [NAME=VALUE...]"; the count defaults to 1 and "#" starts a comment. With dedicatedMembers, only
// nodes that have a host to themselves are eligible for committees.
func ParseHosts(text string, basePort uint16, dedicatedMembers bool) ([]Node, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, err
	}
	var nodes []Node
	seenHosts := map[string]bool{}
	for lineIndex, line := range lineBreakPattern.Split(text, -1) {
		content, _, _ := strings.Cut(line, "#")
		fields := strings.Fields(content)
		if len(fields) == 0 {
			continue
		}
		node, nodeCount, err := parseHostLine(fields, int(basePort))
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineIndex+1, err)
		case seenHosts[node.Host]:
			return nil, fmt.Errorf("line %d: host %q is listed twice", lineIndex+1, node.Host)
		case len(nodes)+nodeCount > MaxNodeCount:
			return nil, fmt.Errorf("line %d: node count %d exceeds the total limit of %d", lineIndex+1, nodeCount, MaxNodeCount)
		}
		seenHosts[node.Host] = true
		if dedicatedMembers && nodeCount > 1 {
			node.CommitteeEligible = false
		}
		for index := range nodeCount {
			port := int(basePort) + portsPerNode*index
			node.PeerAddress = joinHostPort(node.Host, port)
			node.APIAddress = joinHostPort(node.Host, port+1)
			node.SpareAddress = joinHostPort(node.Host, port+2)
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("no host is listed")
	}
	return nodes, nil
}

// parseHostLine returns the fields that all nodes of the host have in common.
func parseHostLine(fields []string, basePort int) (node Node, nodeCount int, err error) {
	node.CommitteeEligible = true
	for len(fields) > 1 && strings.Contains(fields[len(fields)-1], "=") {
		if err := node.setAttribute(fields[len(fields)-1]); err != nil {
			return Node{}, 0, err
		}
		fields = fields[:len(fields)-1]
	}
	if len(fields) > 2 {
		return Node{}, 0, fmt.Errorf("%q has %d fields, expected HOST [COUNT] [NAME=VALUE...]", strings.Join(fields, " "), len(fields))
	}
	if node.Host, err = normalizeHost(fields[0]); err != nil {
		return Node{}, 0, err
	}
	nodeCount = 1
	if len(fields) == 2 {
		nodeCount, err = strconv.Atoi(fields[1])
		if err != nil || nodeCount < 1 {
			return Node{}, 0, fmt.Errorf("node count %q is not a positive integer", fields[1])
		}
	}
	if basePort == 0 || nodeCount > (math.MaxUint16+1-basePort)/portsPerNode {
		return Node{}, 0, fmt.Errorf("node count %d with base port %d needs ports outside 1 to 65535", nodeCount, basePort)
	}
	return node, nodeCount, nil
}

func (n *Node) setAttribute(attribute string) (err error) {
	name, value, _ := strings.Cut(strings.ToLower(attribute), "=")
	switch name {
	case "region":
		n.Region = value
	case "link_mbit":
		mbit, err := strconv.Atoi(value)
		if err != nil || mbit < 1 {
			return fmt.Errorf("link_mbit %q is not a positive integer", value)
		}
		n.LinkMbit = float64(mbit)
	case "members":
		n.CommitteeEligible, err = strconv.ParseBool(value)
		if err != nil {
			return fmt.Errorf("members is %q, expected true or false", value)
		}
	default:
		return fmt.Errorf("attribute %q is unknown, expected region, link_mbit or members", name)
	}
	return nil
}

func normalizeHost(host string) (string, error) {
	address, err := chain.NormalizeAddress(joinHostPort(host, 1))
	if err != nil {
		return "", fmt.Errorf("host %q: %w", host, err)
	}
	normalized, _, err := net.SplitHostPort(address)
	return normalized, err
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// SelectByHost returns the nodes on hosts. A host that the manifest does not list is an error.
func (m *Manifest) SelectByHost(hosts ...string) ([]Node, error) {
	var selected []Node
	for _, host := range hosts {
		normalized, err := normalizeHost(strings.TrimSpace(host))
		if err != nil {
			return nil, err
		}
		nodes := slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Host != normalized })
		if len(nodes) == 0 {
			return nil, fmt.Errorf("host %q is not in the manifest", host)
		}
		selected = append(selected, nodes...)
	}
	return selected, nil
}
