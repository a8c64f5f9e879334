package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tuvara-chain/tuvara/chain"
)

type verifyCommand struct {
	Network      string `required:"" env:"TUVARA_NETWORK" placeholder:"FILE" help:"Network file, for the chain ID."`
	Announcement string `required:"" placeholder:"FILE" help:"Trusted announcement: the body of PUT /v1/epochs/{epoch} plus \"epoch\"."`
	Certificate  string `arg:"" help:"Certificate file, as served by GET /v1/epochs/{epoch}/certificate."`
}

func (c *verifyCommand) Run(stdout io.Writer) error {
	network, err := chain.LoadNetwork(c.Network)
	if err != nil {
		return err
	}
	announcement, err := parseFile(c.Announcement, chain.ParseAnnouncement)
	if err != nil {
		return fmt.Errorf("announcement %q: %w", c.Announcement, err)
	}
	certificate, err := parseFile(c.Certificate, chain.ParseCertificate)
	if err != nil {
		return fmt.Errorf("certificate %q: %w", c.Certificate, err)
	}
	groupKey, err := chain.VerifyCertificate(network.ChainID, announcement, certificate)
	if errors.Is(err, chain.ErrEpochFailed) {
		fmt.Fprintf(stdout, "valid failure certificate: epoch %d has no key\n", certificate.Epoch)
		return exitCodeError{code: exitCodeEpochFailed}
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "valid success certificate: epoch %d has group key %s\n", certificate.Epoch, groupKey)
	return err
}

// parseFile reads one byte more than the parser's size limit, so that the parser rejects a larger file.
func parseFile[Document chain.Announcement | chain.Certificate](path string, parse func([]byte) (*Document, error)) (*Document, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, chain.MaxEpochBytes+1))
	if err != nil {
		return nil, err
	}
	return parse(data)
}
