package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

type registerCommand struct {
	Key      string `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file written by keygen."`
	ChainID  string `required:"" placeholder:"ID" help:"The network file's chain_id."`
	Operator string `required:"" placeholder:"ACCOUNT" help:"The account that will submit the registration, exactly as the chain writes it."`
}

func (c *registerCommand) Run(stdout io.Writer) error {
	key, err := keyfile.Load(c.Key)
	if err != nil {
		return err
	}
	registration, err := key.SignRegistration(strings.TrimSpace(c.ChainID), strings.TrimSpace(c.Operator))
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "%x\n", registration)
	return err
}
