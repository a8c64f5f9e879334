// Package handshake compares variants of the transport's mutual TLS 1.3 handshake; see journal/restart-work.md.
package handshake

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// ackMode selects the acknowledgements that may wait for the next data segment.
type ackMode uint8

const (
	acksImmediate ackMode = iota
	// acksDelayedAfterConnect keeps TCP's own handshake, which gives each end an exact round trip.
	acksDelayedAfterConnect
	acksDelayed
)

type variant struct {
	name      string
	curve     tls.CurveID
	isResumed bool
	acks      ackMode
}

func newConfig(b *testing.B, v variant) *tls.Config {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(b, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: make([]byte, 16), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(b, err)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{v.curve},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		ServerName: strings.Repeat("a", 64), NextProtos: []string{"tuvara/4/mesh/" + strings.Repeat("a", 32)},
		SessionTicketsDisabled: !v.isResumed, ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
}

func delayAcks(_, _ string, raw syscall.RawConn) (err error) {
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
	return errors.Join(controlError, err)
}

func getRawConn(conn net.Conn) (syscall.RawConn, error) {
	tcp, _ := conn.(*net.TCPConn)
	return tcp.SyscallConn()
}

// exchangeByte ends the handshake like the first heartbeats. The client's read also stores a ticket.
func exchangeByte(stream *tls.Conn) error {
	if _, err := stream.Write([]byte{0}); err != nil {
		return err
	}
	_, err := io.ReadFull(stream, []byte{0})
	return err
}

func serveHandshakes(listener net.Listener, config *tls.Config, results chan<- error) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		results <- exchangeByte(tls.Server(conn, config))
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
}

// runHandshake returns the client's TCP statistics.
func runHandshake(b *testing.B, v variant, address string, config *tls.Config, results <-chan error) (info *unix.TCPInfo, isResumed bool) {
	dialer := net.Dialer{KeepAlive: -1}
	if v.acks == acksDelayed {
		dialer.Control = delayAcks
	}
	conn, err := dialer.Dial("tcp", address)
	require.NoError(b, err)
	defer conn.Close()
	raw, err := getRawConn(conn)
	require.NoError(b, err)
	if v.acks != acksImmediate {
		require.NoError(b, delayAcks("", "", raw))
	}
	stream := tls.Client(conn, config)
	require.NoError(b, errors.Join(exchangeByte(stream), <-results))
	controlError := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	require.NoError(b, errors.Join(controlError, err))
	return info, stream.ConnectionState().DidResume
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHandshake reports the sum of both ends. Run it on one core.
func BenchmarkHandshake(b *testing.B) {
	for _, v := range []variant{
		{name: "x25519", curve: tls.X25519},
		{name: "p256", curve: tls.CurveP256},
		{name: "hybrid", curve: tls.X25519MLKEM768},
		{name: "x25519-resumed", curve: tls.X25519, isResumed: true},
		{name: "p256-resumed", curve: tls.CurveP256, isResumed: true},
		{name: "x25519-tls-acks-delayed", curve: tls.X25519, acks: acksDelayedAfterConnect},
		{name: "x25519-all-acks-delayed", curve: tls.X25519, acks: acksDelayed},
	} {
		b.Run(v.name, func(b *testing.B) {
			listenConfig := net.ListenConfig{KeepAlive: -1}
			listenConfig.SetMultipathTCP(false)
			listener, err := listenConfig.Listen(context.Background(), "tcp", "127.0.0.1:0")
			require.NoError(b, err)
			defer listener.Close()
			if tcp, _ := listener.(*net.TCPListener); v.acks != acksImmediate {
				raw, err := tcp.SyscallConn()
				require.NoError(b, err)
				require.NoError(b, delayAcks("", "", raw))
			}
			results, config := make(chan error, 1), newConfig(b, v)
			go serveHandshakes(listener, newConfig(b, v), results)
			runHandshake(b, v, listener.Addr().String(), config, results)
			var segmentCount, byteCount uint64
			start := readCPUTime(b)
			for b.Loop() {
				info, isResumed := runHandshake(b, v, listener.Addr().String(), config, results)
				if isResumed != v.isResumed {
					b.Fatalf("DidResume is %t, expected %t", isResumed, v.isResumed)
				}
				segmentCount += uint64(info.Segs_in + info.Segs_out)
				byteCount += info.Bytes_sent + info.Bytes_received
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs")
			b.ReportMetric(float64(segmentCount)/float64(b.N), "segments")
			b.ReportMetric(float64(byteCount)/float64(b.N), "bytes")
		})
	}
}
