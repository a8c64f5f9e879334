package pacer

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// child is one burner process. Its priority is fixed for its lifetime, because
// an unprivileged thread cannot leave SCHED_IDLE.
type child struct {
	command   *exec.Cmd
	requests  io.Writer
	replies   *os.File
	escalated bool
}

func startChild(escalated bool) (*child, error) {
	command, err := buildChildCommand()
	if err != nil {
		return nil, err
	}
	replies, childOutput, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childOutput.Close()
	command.Stdout = childOutput
	requests, err := command.StdinPipe()
	if err == nil {
		err = startCommand(command)
	}
	if err != nil {
		return nil, errors.Join(err, replies.Close())
	}
	return &child{command: command, requests: requests, replies: replies, escalated: escalated}, nil
}

func (c *child) sendRequest(duration time.Duration) error {
	request := burner.EncodeMessage(duration)
	_, err := c.requests.Write(request[:])
	return err
}

// receiveReply returns the CPU time burned, or os.ErrDeadlineExceeded after timeout.
func (c *child) receiveReply(timeout time.Duration) (time.Duration, error) {
	if err := c.replies.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	var reply burner.Message
	if _, err := io.ReadFull(c.replies, reply[:]); err != nil {
		return 0, err
	}
	return burner.DecodeMessage(reply), nil
}

// terminate kills and reaps the process, which adds its CPU time to the node's.
// That can take seconds: a starved process needs the CPU to exit.
func (c *child) terminate() {
	_ = c.command.Process.Kill() // Fails only if the process has exited.
	_ = c.command.Wait()         // Reports the signal.
	_ = c.replies.Close()
}
