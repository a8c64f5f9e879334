//go:build linux

package main

import (
	"context"
	"io"
	"net"
	"os"
	"time"
)

// connectLoopback returns both ends of a TCP connection, the node's as a file.
func connectLoopback() (sender net.Conn, nodeEnd *os.File, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if sender, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, err
	}
	defer accepted.Close()
	nodeEnd, err = accepted.File()
	return sender, nodeEnd, err
}

// measureHeartbeats returns the round trip of every heartbeat sent before ctx
// ends. It does not wait for one reply before the next heartbeat, so a stall
// counts once for each heartbeat that it delays.
func measureHeartbeats(ctx context.Context, connection net.Conn) (roundTrips []time.Duration, err error) {
	sendTimes := make(chan time.Time, getTimeout().Nanoseconds()/heartbeatInterval.Nanoseconds()+1)
	go func() {
		defer close(sendTimes)
		for ticks := time.Tick(*heartbeatInterval); ctx.Err() == nil; <-ticks {
			sendTimes <- time.Now()
			_, _ = connection.Write([]byte{0}) // The read below reports a broken connection.
		}
	}()
	for sentAt := range sendTimes {
		if _, err := io.ReadFull(connection, make([]byte, 1)); err != nil {
			return nil, err
		}
		roundTrips = append(roundTrips, time.Since(sentAt))
	}
	return roundTrips, nil
}
