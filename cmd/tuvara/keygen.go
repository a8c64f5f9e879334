package main

import (
	"encoding/json"
	"io"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/chain"
)

type keygenCommand struct {
	Key string `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file to create. An existing file is never overwritten."`
}

func (c *keygenCommand) Run(stdout io.Writer) error {
	return printRegistryEntry(stdout, c.Key, tuvara.GenerateKey)
}

type identityCommand struct {
	Key string `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file written by keygen."`
}

func (c *identityCommand) Run(stdout io.Writer) error {
	return printRegistryEntry(stdout, c.Key, tuvara.ReadIdentity)
}

func printRegistryEntry(stdout io.Writer, keyPath string, getValidator func(path string) (chain.Validator, error)) error {
	validator, err := getValidator(keyPath)
	if err != nil {
		return err
	}
	return json.NewEncoder(stdout).Encode(validator)
}
