package main

import (
	"encoding/json"
	"io"

	"github.com/tuvara-chain/tuvara"
)

type identityCommand struct {
	Key string `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file written by keygen."`
}

func (c *identityCommand) Run(stdout io.Writer) error {
	validator, err := tuvara.ReadIdentity(c.Key)
	if err != nil {
		return err
	}
	return json.NewEncoder(stdout).Encode(validator)
}
