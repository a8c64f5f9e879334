package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

// Receive blocks until the next frame has arrived and the peer's budget covers it, and returns the payload, which the
// caller owns. After an error the connection is closed or closing. Time spent outside Receive, or waiting for the
// budget, does not count towards ReceiveTimeout.
func (c *Conn) Receive() ([]byte, error) {
	c.handledFrame.Store(nil)
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	c.lockReader()
	defer c.unlockReader()
	if c.freeLargeFrameSlot != nil {
		c.freeLargeFrameSlot()
		c.freeLargeFrameSlot = nil
	}
	for {
		received, err := c.reader.readFrame(c.admitFrame)
		if err != nil {
			c.closeWithCause(err)
		}
		if err := c.checkOpen(); err != nil {
			return nil, err
		}
		if received.kind != frameData {
			c.handleHeartbeat(received)
			continue
		}
		c.largeFrameTicks.Store(0)
		c.transport.counters.framesReceived.Add(1)
		c.countReceivedFrame(received.payload)
		return received.payload, nil
	}
}

func (c *Conn) lockReader()   { c.readSemaphore <- struct{}{} }
func (c *Conn) unlockReader() { <-c.readSemaphore }

// admitFrame waits between a frame's header and its payload of size bytes. So a throttled peer occupies no buffer, and
// TCP's flow control slows it.
func (c *Conn) admitFrame(size int) error {
	if err := c.spendBudget(budget.EstimateFrameCost(size)); err != nil || size <= LargeFrameSize {
		return err
	}
	return c.acquireLargeFrameSlot()
}

// spendBudget charges cost to the peer, and waits until it has no deficit.
func (c *Conn) spendBudget(cost time.Duration) error {
	t := c.transport
	t.chargeLink(c.info.Peer, cost)
	for delay := t.budgets.GetDelay(c.info.Peer); delay > 0; delay = t.budgets.GetDelay(c.info.Peer) {
		t.counters.throttleCount.Add(1)
		select {
		case <-time.After(min(delay, monitorInterval)):
		case <-c.ctx.Done():
		}
		if err := c.checkOpen(); err != nil {
			return err
		}
	}
	return nil
}

// acquireLargeFrameSlot waits, in FIFO order, for a slot that the connection holds until it closes or the caller has
// handled the frame.
func (c *Conn) acquireLargeFrameSlot() error {
	slots := c.transport.largeFrameSlots
	select {
	case slots <- struct{}{}:
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
	held, free := context.WithCancel(c.ctx)
	context.AfterFunc(held, func() { <-slots })
	c.freeLargeFrameSlot = free
	c.largeFrameTicks.Store(1)
	return nil
}

// checkReceiveProgress is called once per monitor tick.
func (c *Conn) checkReceiveProgress(isSuspended bool) error {
	if !isSuspended && c.socket.isReading.Load() {
		readTicks := c.socket.readTicks.Add(1)
		if readTicks >= receiveTicks {
			return fmt.Errorf("%w: no data for %s", ErrReceiveTimeout, ReceiveTimeout)
		}
	}
	ticks := c.largeFrameTicks.Load()
	isOverdue := ticks > 0 && c.largeFrameTicks.CompareAndSwap(ticks, ticks+1) && ticks > largeFrameTicks
	if isOverdue && len(c.transport.largeFrameSlots) == largeFrameSlotCount {
		return fmt.Errorf("%w: a frame above %d bytes is incomplete after %s, and no slot is free",
			ErrReceiveTimeout, LargeFrameSize, largeFrameTicks*monitorInterval)
	}
	return nil
}
