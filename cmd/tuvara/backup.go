package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

type backupCommand struct {
	Data   string `required:"" env:"TUVARA_DATA" placeholder:"DIR" help:"Data directory of a running or stopped node."`
	Output string `required:"" placeholder:"DIR" help:"The new directory. It holds secret shares."`
}

func (c *backupCommand) Run(ctx context.Context, stdout io.Writer, stderr errorWriter) error {
	logger := slog.New(slog.NewTextHandler(stderr, nil))
	if err := store.Backup(ctx, logger, c.Data, c.Output, gossipservice.EncodeBackupHistory()...); err != nil {
		return err
	}
	_, err := fmt.Fprintf(stdout, "Wrote the backup %s. To restore it, use it as the data directory.\n", escapeText(c.Output))
	return err
}
