//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

type trial struct {
	design, coTenant string
	core             int
	groups           cgroups
}

type result struct {
	// elapsed is 0 if the jobs did not finish within the scaled ceremony timeout.
	elapsed time.Duration
	// nodeCPU includes reaped children. Unrelated load on the core does not change it.
	nodeCPU                  time.Duration
	heartbeats, coTenantJobs []time.Duration
}

func (t trial) run() (measured result, err error) {
	if t.groups, err = createGroups(t.core); err != nil {
		return result{}, err
	}
	defer t.groups.remove()
	var output strings.Builder
	coTenant := buildRoleCommand(t.coTenant)
	coTenant.Stdout = &output
	if err := t.groups.start(coTenant, coTenantGroup, t.core); err != nil {
		return result{}, err
	}
	measured, err = t.measureNode()
	stopProcess(coTenant)
	if err != nil {
		return result{}, fmt.Errorf("%s beside %s: %w", t.design, t.coTenant, err)
	}
	for line := range strings.FieldsSeq(output.String()) {
		duration, err := time.ParseDuration(line)
		if err != nil {
			return result{}, err
		}
		measured.coTenantJobs = append(measured.coTenantJobs, duration)
	}
	return measured, nil
}

func (t trial) measureNode() (measured result, err error) {
	sender, nodeEnd, err := connectLoopback()
	if err != nil {
		return result{}, err
	}
	defer sender.Close()
	node := buildRoleCommand(t.design)
	node.Stdin = nodeEnd
	output, err := node.StdoutPipe()
	if err != nil {
		return result{}, err
	}
	if err := errors.Join(t.groups.start(node, nodeGroup, t.core), nodeEnd.Close()); err != nil {
		return result{}, err
	}
	defer func() {
		stopProcess(node)
		measured.nodeCPU = node.ProcessState.UserTime() + node.ProcessState.SystemTime()
	}()
	if _, err := fmt.Fscanln(output); err != nil {
		return result{}, err
	}

	ctx, cancel := context.WithTimeout(context.Background(), getTimeout())
	defer cancel()
	elapsed := make(chan time.Duration, 1)
	go func() {
		defer cancel()
		var duration time.Duration
		if _, err := fmt.Fscanln(output, &duration); err == nil {
			elapsed <- duration
		}
	}()
	measured.heartbeats, err = measureHeartbeats(ctx, sender)
	if len(elapsed) > 0 {
		measured.elapsed = <-elapsed
	}
	return measured, err
}
