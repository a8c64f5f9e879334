package pacer

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
	"github.com/tuvara-chain/tuvara/internal/system/selfexec"
)

// child is one burner process. Its priority is fixed for its lifetime, because
// an unprivileged thread cannot leave SCHED_IDLE.
type child struct {
	*os.Process
	reaped    <-chan struct{}
	requests  io.WriteCloser
	replies   *os.File
	escalated bool
}

// startChild returns when the process has loaded and answers. Until then it must keep its normal priority: the dynamic
// linker takes kernel locks on shared libraries, and a starved holder would block the start of other programs.
func startChild(ctx context.Context, escalated bool) (*child, error) {
	command, err := buildChildCommand(escalated)
	if err != nil {
		return nil, err
	}
	replies, childOutput, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	command.Stdout = childOutput
	c := &child{replies: replies, escalated: escalated}
	c.requests, err = command.StdinPipe()
	if err == nil {
		c.reaped, err = selfexec.Start(command, setTimerSlack)
	}
	_ = childOutput.Close() // The child has its own descriptor.
	if err != nil {
		return nil, errors.Join(err, replies.Close())
	}
	c.Process = command.Process
	err = c.sendRequest(0)
	if err == nil {
		_, err = c.receiveReply(ctx, stallTimeout)
	}
	if err != nil {
		c.terminate()
		return nil, err
	}
	return c, nil
}

func (c *child) sendRequest(duration time.Duration) error {
	request := burner.EncodeMessage(duration)
	_, err := c.requests.Write(request[:])
	return err
}

// receiveReply returns the CPU time burned, or os.ErrDeadlineExceeded after timeout. After any other error the child
// is unusable.
func (c *child) receiveReply(ctx context.Context, timeout time.Duration) (time.Duration, error) {
	if err := c.replies.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	keepOpen := context.AfterFunc(ctx, func() { _ = c.replies.Close() })
	var reply burner.Message
	_, err := io.ReadFull(c.replies, reply[:])
	if !keepOpen() {
		return 0, context.Cause(ctx)
	}
	return burner.DecodeMessage(reply), err
}

// terminate ends and reaps the process, which adds its CPU time to the node's. That can take seconds: a starved
// process needs the CPU to exit. An idle-priority child exits by itself, so that it holds no kernel lock meanwhile.
func (c *child) terminate() {
	// These calls fail only if the process has exited.
	_ = c.requests.Close()
	_ = c.Signal(syscall.SIGCONT)
	killDelay := stallTimeout
	if c.escalated {
		killDelay = 0
	}
	defer time.AfterFunc(killDelay, func() { _ = c.Kill() }).Stop()
	<-c.reaped
	_ = c.replies.Close()
}
