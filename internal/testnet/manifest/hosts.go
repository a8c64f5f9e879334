package manifest

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// MaxNodeCount limits the size of a generated network.
	MaxNodeCount = 20_000
	// portsPerNode counts the peer port, the API port and the spare port.
	portsPerNode = 3
)

// ParseHosts returns the nodes of a hosts file, with consecutive ports from basePort on each host. A line
// is "HOST [COUNT]"; the count defaults to 1 and "#" starts a comment. With dedicatedMembers, only
// nodes that have a host to themselves are eligible for committees.
func ParseHosts(text string, basePort uint16, dedicatedMembers bool) ([]Node, error) {
	var nodes []Node
	seenHosts := map[string]bool{}
	for lineIndex, line := range strings.Split(text, "\n") {
		content, _, _ := strings.Cut(line, "#")
		fields := strings.Fields(content)
		if len(fields) == 0 {
			continue
		}
		host, nodeCount, err := parseHostLine(fields, int(basePort))
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineIndex+1, err)
		case seenHosts[host]:
			return nil, fmt.Errorf("line %d: host %q is listed twice", lineIndex+1, host)
		case len(nodes)+nodeCount > MaxNodeCount:
			return nil, fmt.Errorf("line %d: node count %d exceeds the total limit of %d", lineIndex+1, nodeCount, MaxNodeCount)
		}
		seenHosts[host] = true
		for index := range nodeCount {
			port := int(basePort) + portsPerNode*index
			nodes = append(nodes, Node{
				Host:              host,
				PeerAddress:       joinHostPort(host, port),
				APIAddress:        joinHostPort(host, port+1),
				SpareAddress:      joinHostPort(host, port+2),
				CommitteeEligible: nodeCount == 1 || !dedicatedMembers,
			})
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("no host is listed")
	}
	return nodes, nil
}

func parseHostLine(fields []string, basePort int) (host string, nodeCount int, err error) {
	if len(fields) > 2 {
		return "", 0, fmt.Errorf("%q has %d fields, expected HOST [COUNT]", strings.Join(fields, " "), len(fields))
	}
	if host, err = normalizeHost(fields[0]); err != nil {
		return "", 0, err
	}
	nodeCount = 1
	if len(fields) == 2 {
		nodeCount, err = strconv.Atoi(fields[1])
		if err != nil || nodeCount < 1 {
			return "", 0, fmt.Errorf("node count %q is not a positive integer", fields[1])
		}
	}
	if basePort == 0 || nodeCount > (math.MaxUint16+1-basePort)/portsPerNode {
		return "", 0, fmt.Errorf("node count %d with base port %d needs ports outside 1 to 65535", nodeCount, basePort)
	}
	return host, nodeCount, nil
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
