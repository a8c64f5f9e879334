// Command regions runs a command in a private network namespace, in which the packets between loopback nodes have
// wide-area delays and losses. It needs no netem: a TUN device holds each packet, so the kernel measures the round trips.
//
// It covers the peer port of tuvara devnet and of the example chain. A node's region is the last byte of its IP modulo 3.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

const (
	deviceName = "regions"
	peerPort   = 17400
	packetSize = 1500
	// lineCapacity is the number of packets in flight with one delay.
	lineCapacity = 1 << 14
	// The offsets of the last bytes of an IPv4 header's addresses.
	sourceOffset, destinationOffset = 15, 19
)

var roundTrips = [3][3]time.Duration{
	{0, 90 * time.Millisecond, 160 * time.Millisecond},
	{90 * time.Millisecond, 0, 240 * time.Millisecond},
	{160 * time.Millisecond, 240 * time.Millisecond, 0},
}

type packet struct {
	data  []byte
	dueAt time.Time
}

func main() {
	log.SetFlags(0)
	uniform := flag.Duration("uniform", 0, "round trip between all nodes, in place of 90, 160 and 240 ms between three regions")
	lossRate := flag.Float64("loss", 0, "probability that a packet is dropped")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: regions [-uniform D] [-loss P] COMMAND...")
	}
	exitCode, err := runCommand(*uniform, *lossRate)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

func runCommand(uniform time.Duration, lossRate float64) (exitCode int, _ error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if !namespace.IsInside() {
		return namespace.Rerun(ctx, os.Args[1:], os.Stdout, os.Stderr)
	}
	device, err := openDevice(ctx)
	if err != nil {
		return 0, err
	}
	go delayPackets(device, uniform, lossRate)
	command := exec.CommandContext(ctx, flag.Arg(0), flag.Args()[1:]...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); command.ProcessState == nil {
		return 0, err
	}
	return command.ProcessState.ExitCode(), nil
}

// openDevice routes the peer port's packets out of the device, and accepts them as local when they return.
func openDevice(ctx context.Context) (*os.File, error) {
	if err := namespace.Enter(); err != nil {
		return nil, err
	}
	descriptor, openErr := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	request, requestErr := unix.NewIfreq(deviceName)
	if err := errors.Join(openErr, requestErr); err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create device %s: %w", deviceName, err)
	}
	for setting, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/all/"+setting, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	return os.NewFile(uintptr(descriptor), deviceName), namespace.Root.RunIP(ctx,
		fmt.Sprintf("link set %s up mtu %d txqueuelen %d", deviceName, packetSize, lineCapacity),
		fmt.Sprintf("route add 127.0.0.0/8 dev %s src 127.0.0.1 table 100", deviceName),
		"rule add pref 100 lookup local",
		"rule del pref 0",
		fmt.Sprintf("rule add pref 1 iif lo ipproto tcp dport %d lookup 100", peerPort),
		fmt.Sprintf("rule add pref 2 iif lo ipproto tcp sport %d lookup 100", peerPort))
}

// delayPackets keeps one FIFO line per delay, so it reorders no connection's packets.
func delayPackets(device *os.File, uniform time.Duration, lossRate float64) {
	lines := map[time.Duration]chan packet{}
	for {
		data := make([]byte, packetSize)
		size, err := device.Read(data)
		if err != nil {
			log.Fatal(err)
		}
		if rand.Float64() < lossRate {
			continue
		}
		roundTrip := uniform
		if uniform == 0 {
			roundTrip = roundTrips[data[sourceOffset]%3][data[destinationOffset]%3]
		}
		if lines[roundTrip] == nil {
			lines[roundTrip] = make(chan packet, lineCapacity)
			go returnPackets(device, lines[roundTrip])
		}
		lines[roundTrip] <- packet{data[:size], time.Now().Add(roundTrip / 2)}
	}
}

func returnPackets(device *os.File, line <-chan packet) {
	for next := range line {
		time.Sleep(time.Until(next.dueAt))
		_, _ = device.Write(next.data) // A refused packet is a lost one.
	}
}
