package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"
)

type workerProcess struct {
	command  *exec.Cmd
	requests *gob.Encoder
	reports  *gob.Decoder
}

type cluster struct {
	system  string
	workers []workerProcess
}

// startWorkers returns when every validator listens. Each starts to dial initialMembers as soon as it runs.
func (c *cluster) startWorkers(ctx context.Context, validators, initialMembers committee) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for index, address := range validators {
		command := exec.CommandContext(ctx, executable, append([]string{"-worker", c.system}, os.Args[1:]...)...)
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
		command.Stderr = os.Stderr
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr); err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		worker := workerProcess{command: command, requests: gob.NewEncoder(input), reports: gob.NewDecoder(output)}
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
			return nil, fmt.Errorf("worker process %d failed or timed out: %w", worker.command.Process.Pid, err)
		}
	}
	return reports, nil
}

func (c *cluster) stopWorkers() {
	for _, worker := range c.workers {
		_ = worker.command.Process.Kill() // fails only if the process has already exited
	}
	for _, worker := range c.workers {
		_ = worker.command.Wait() // reports the kill
	}
	c.workers = nil
}
