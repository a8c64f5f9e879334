package main

import (
	"context"
	"encoding/gob"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

type workerProcess struct {
	requests *gob.Encoder
	reports  *gob.Decoder
}

type cluster struct {
	system  string
	group   *process.Group
	workers []workerProcess
}

// startWorkers returns when every validator listens. Each starts to dial initialMembers as soon as it runs.
func (c *cluster) startWorkers(ctx context.Context, validators, initialMembers committee) error {
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	c.group = group
	context.AfterFunc(ctx, group.Kill)
	for index, address := range validators {
		pipe, err := group.StartWorker([]string{"-worker", c.system}, "GOMAXPROCS=1")
		if err != nil {
			return err
		}
		worker := workerProcess{requests: gob.NewEncoder(pipe), reports: gob.NewDecoder(pipe)}
		c.workers = append(c.workers, worker)
		if err := worker.requests.Encode(startRequest{Index: index, Address: address, Members: initialMembers}); err != nil {
			return err
		}
	}
	_, err = c.readReports()
	return err
}

func (c *cluster) callWorkers(r request) ([]report, error) {
	var group errgroup.Group
	for _, worker := range c.workers {
		group.Go(func() error { return worker.requests.Encode(r) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c.readReports()
}

func (c *cluster) readReports() ([]report, error) {
	reports := make([]report, len(c.workers))
	for index, worker := range c.workers {
		if err := worker.reports.Decode(&reports[index]); err != nil {
			return nil, fmt.Errorf("worker %d failed or timed out: %w", index, err)
		}
	}
	return reports, nil
}

func (c *cluster) stopWorkers() {
	if c.group != nil {
		c.group.Kill()
	}
	c.group, c.workers = nil, nil
}
