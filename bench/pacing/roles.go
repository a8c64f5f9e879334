//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

var coTenants = []string{"none", "bursty", "saturating", "short"}

// runNode echoes heartbeats on the socket that is its standard input while
// design runs. It prints an empty line at the start, and the elapsed nanoseconds at the end.
func runNode(design func() error) error {
	connection, err := net.FileConn(os.Stdin)
	if err != nil {
		return err
	}
	fmt.Println()
	startedAt := time.Now()
	finished := make(chan error, 2)
	go func() { finished <- echoHeartbeats(connection) }()
	go func() { finished <- design() }()
	if err := <-finished; err != nil {
		return err
	}
	fmt.Println(time.Since(startedAt).Nanoseconds())
	return <-finished
}

func echoHeartbeats(connection net.Conn) error {
	for {
		buffer := make([]byte, heartbeatGarbage)
		count, err := connection.Read(buffer)
		if err != nil {
			return err
		}
		if _, err := connection.Write(buffer[:count]); err != nil {
			return err
		}
	}
}

// runCoTenant prints the wall time of each job until it is killed.
func runCoTenant(kind string) {
	for kind == "short" { // The burn sees such jobs as it sees a packet's handling that steal time lengthens.
		burner.BurnCPU(shortJob)
		time.Sleep(rand.N(2 * shortJobInterval))
	}
	for kind != "none" {
		startedAt := time.Now()
		burner.BurnCPU(coTenantJob)
		fmt.Println(time.Since(startedAt))
		if kind == "bursty" {
			// The jitter keeps the jobs from starting at one phase of a quota's period.
			time.Sleep(burstyPeriod - quotaPeriod/2 + rand.N(quotaPeriod) - time.Since(startedAt))
		}
	}
}
