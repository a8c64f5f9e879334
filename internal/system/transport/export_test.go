package transport

import (
	"crypto/tls"
)

const (
	MaxInboundHandshakes = maxInboundHandshakes
	MaxHandshakeBytes    = maxHandshakeBytes
	RateRefusalDelay     = rateRefusalDelay
	AcceptsPerSecond     = acceptsPerSecond
	DialStagger          = dialStagger
	MonitorInterval      = monitorInterval
	LargeFrameSlotCount  = largeFrameSlotCount
	MaxTotalExcess       = maxTotalExcess
	MaxDeferral          = maxDeferral
	FlushTimeout         = flushTimeout
)

// NewRawTLSConfig lets a test speak TLS, as client or server, with this Transport's identity.
func (t *Transport) NewRawTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates:       []tls.Certificate{t.identity.certificate},
		ServerName:         t.identity.id.String(),
		NextProtos:         []string{t.identity.protocolNames[KindMesh]},
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
	}
}
