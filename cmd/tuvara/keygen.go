package main

import (
	"encoding/json"
	"io"

	"github.com/tuvara-chain/tuvara"
)

type keygenCommand struct {
	Key string `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file to create. An existing file is never overwritten."`
}

func (c *keygenCommand) Run(stdout io.Writer) error {
	validator, err := tuvara.GenerateKey(c.Key)
	if err != nil {
		return err
	}
	return json.NewEncoder(stdout).Encode(validator)
}
