// Package manifest generates and loads the files of a test network: one key per validator, the network
// file, one API token, and the manifest that lists the addresses of every node.
//
// The manifest holds no file path, so the directory can be copied to any path on any host. It is written
// last: a directory with a manifest is complete.
package manifest

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const (
	manifestFileName = "manifest.json"
	keyDirectoryName = "keys"
	// SeedCount is the number of seeds in a network that has that many nodes.
	SeedCount = 4
	// keygenConcurrency overlaps the fsync calls of the key files.
	keygenConcurrency = 16
)

// Node describes one validator of a test network.
type Node struct {
	// Name is unique, and names the key file, the data directory and the log file.
	Name      string          `json:"name"`
	Host      string          `json:"host"`
	Validator chain.Validator `json:"validator"`
	// PeerAddress is the advertised address.
	PeerAddress string `json:"peer_address"`
	// SpareAddress is a second peer address reserved for address changes of this node.
	SpareAddress string `json:"spare_address"`
	APIAddress   string `json:"api_address"`
	// CommitteeEligible is true if committees may include the node.
	CommitteeEligible bool `json:"committee_eligible"`
	// Region and LinkMbit, the node's part of its host's bandwidth in Mbit/s, are optional. They only describe the network.
	Region   string  `json:"region,omitempty"`
	LinkMbit float64 `json:"link_mbit,omitempty"`
}

// ID returns the node's validator ID.
func (n Node) ID() chain.ValidatorID { return n.Validator.ID }

// CollectIDs returns the validator IDs of nodes, in order.
func CollectIDs(nodes []Node) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID()
	}
	return ids
}

// Manifest is a generated test network.
type Manifest struct {
	ChainID string `json:"chain_id"`
	Nodes   []Node `json:"nodes"`
	// Protocol and BeaconPeriod, if set, are the defaults of `tuvara testnet observe`.
	Protocol
	BeaconPeriod chain.BeaconPeriod `json:"beacon_period,omitzero"`
	// Token authorizes PUT and POST calls on every node.
	Token string `json:"-"`

	directory string
}

// KeyPath returns the path of node's key file.
func (m *Manifest) KeyPath(node Node) string {
	return filepath.Join(m.directory, keyDirectoryName, node.Name+".key")
}

// NetworkPath returns the path of the network file.
func (m *Manifest) NetworkPath() string { return filepath.Join(m.directory, "network.json") }

// TokenPath returns the path of the API token file.
func (m *Manifest) TokenPath() string { return filepath.Join(m.directory, "api-token") }

// SelectSeeds returns the nodes that the network file lists as seeds.
func (m *Manifest) SelectSeeds() []Node { return m.SelectEvenly(SeedCount) }

// SelectEvenly returns up to count nodes that are evenly spaced in Nodes, and so tend to run on different hosts.
func (m *Manifest) SelectEvenly(count int) []Node {
	selected := make([]Node, min(count, len(m.Nodes)))
	for index := range selected {
		selected[index] = m.Nodes[(2*index+1)*len(m.Nodes)/(2*len(selected))]
	}
	return selected
}

// Generate writes a network into directory, which must be absent or empty. It assigns each node's Name and
// Validator, and the Validators and Seeds of network; the caller sets all other fields.
func Generate(directory string, network chain.Network, nodes []Node) (*Manifest, error) {
	if err := validateParameters(network); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %q is not empty: name a new directory or remove its contents", directory)
	}
	if err := os.MkdirAll(filepath.Join(directory, keyDirectoryName), 0o700); err != nil {
		return nil, err
	}
	m := &Manifest{ChainID: network.ChainID, Nodes: nodes, Token: rand.Text() + rand.Text(), directory: directory}
	if err := m.generateKeys(); err != nil {
		return nil, err
	}
	for _, node := range m.Nodes {
		network.Validators = append(network.Validators, node.Validator)
	}
	for _, node := range m.SelectSeeds() {
		network.Seeds = append(network.Seeds, chain.Seed{ID: node.ID(), Address: node.PeerAddress})
	}
	normalized, err := network.Normalize()
	if err != nil {
		return nil, err
	}
	if err := WriteJSON(m.NetworkPath(), normalized); err != nil {
		return nil, err
	}
	if err := os.WriteFile(m.TokenPath(), []byte(m.Token+"\n"), 0o600); err != nil {
		return nil, err
	}
	return m, m.WriteFile()
}

// WriteFile replaces the manifest in the network's directory.
func (m *Manifest) WriteFile() error {
	return WriteJSON(filepath.Join(m.directory, manifestFileName), m)
}

// validateParameters applies the network file's rules to the chain ID and the durations before any key exists.
func validateParameters(network chain.Network) error {
	validator := keyfile.FromSeed([32]byte{}).Validator()
	network.Validators = []chain.Validator{validator}
	network.Seeds = []chain.Seed{{ID: validator.ID, Address: "127.0.0.1:7400"}}
	network.Schedule = nil
	_, err := network.Normalize()
	return err
}

func (m *Manifest) generateKeys() error {
	var group errgroup.Group
	group.SetLimit(keygenConcurrency)
	for index := range m.Nodes {
		node := &m.Nodes[index]
		node.Name = fmt.Sprintf("validator-%04d", index)
		group.Go(func() error {
			key, err := keyfile.Generate(m.KeyPath(*node))
			if err != nil {
				return err
			}
			node.Validator = key.Validator()
			return nil
		})
	}
	return group.Wait()
}

// Load reads the network that Generate wrote into directory.
func Load(directory string) (*Manifest, error) {
	m := &Manifest{directory: directory}
	path := filepath.Join(directory, manifestFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; create it with `tuvara testnet generate`", err)
	}
	if err := json.Unmarshal(encoded, m); err != nil {
		return nil, fmt.Errorf("manifest %q: %w", path, err)
	}
	if len(m.Nodes) == 0 {
		return nil, fmt.Errorf("manifest %q: nodes is empty", path)
	}
	token, err := os.ReadFile(m.TokenPath())
	if err != nil {
		return nil, err
	}
	m.Token = strings.TrimSpace(strings.TrimPrefix(string(token), "\ufeff"))
	return m, nil
}

// WriteJSON writes value to path as indented JSON.
func WriteJSON[T any](path string, value T) error {
	encoded, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return fmt.Errorf("encode %q: %w", path, err)
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}
