package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// ProcessNonce distinguishes a restart, or a second instance, of one identity. It is the start time in Unix milliseconds
// (6 bytes) and 10 random bytes, so the later process has the higher nonce.
type ProcessNonce [16]byte

// String returns the nonce in hex.
func (n ProcessNonce) String() string { return hex.EncodeToString(n[:]) }

// identity is what this process presents in a handshake. The certificate carries the nonce and the ALPN names bind
// the chain ID, so no exchange follows the TLS handshake.
type identity struct {
	id          chain.ValidatorID
	nonce       ProcessNonce
	certificate tls.Certificate
	// protocolNames has the ALPN name of each kind.
	protocolNames [kindCount]string
}

func newIdentity(key ed25519.PrivateKey, chainID string) (*identity, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("identity key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	local := &identity{id: chain.ValidatorID(key.Public().(ed25519.PublicKey))}
	binary.BigEndian.PutUint64(local.nonce[:], uint64(time.Now().UnixMilli())<<16)
	rand.Read(local.nonce[6:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: local.nonce[:]}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	local.certificate = tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
	chainHash := sha256.Sum256([]byte(chainID))
	for kind := range kindCount {
		local.protocolNames[kind] = fmt.Sprintf("tuvara/%d/%s/%x", wireVersion, kind, chainHash[:16])
	}
	return local, nil
}

// newTLSConfig returns the settings that both ends share. The handshake fails unless the peer's key is info.Peer;
// it sets info.Nonce and info.Kind, which are authentic only once the handshake has succeeded.
func (local *identity) newTLSConfig(info *ConnInfo) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Frames need authenticity, not long-term secrecy, so the slower post-quantum hybrid adds nothing.
		// FIPS 140 mode forbids X25519, and uses P-256.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256},
		Certificates:     []tls.Certificate{local.certificate},
		// Key pinning replaces chain verification. crypto/tls still checks the peer's signature on the handshake.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            func(state tls.ConnectionState) error { return local.verifyPeer(state, info) },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (local *identity) verifyPeer(state tls.ConnectionState, info *ConnInfo) error {
	kind, ok := local.selectKind([]string{state.NegotiatedProtocol})
	if !ok {
		return fmt.Errorf("ALPN protocol is %q, expected one of %q", state.NegotiatedProtocol, local.protocolNames)
	}
	if len(state.PeerCertificates) != 1 {
		return fmt.Errorf("peer sent %d certificates, expected 1", len(state.PeerCertificates))
	}
	certificate := state.PeerCertificates[0]
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return fmt.Errorf("%w: key algorithm is %s, expected Ed25519", ErrWrongIdentity, certificate.PublicKeyAlgorithm)
	}
	if id := chain.ValidatorID(key); id != info.Peer {
		return fmt.Errorf("%w: peer is %s, expected %s", ErrWrongIdentity, id, info.Peer)
	}
	if len(certificate.SubjectKeyId) != len(info.Nonce) {
		return fmt.Errorf("process nonce has %d bytes, expected %d", len(certificate.SubjectKeyId), len(info.Nonce))
	}
	info.Nonce = ProcessNonce(certificate.SubjectKeyId)
	info.Kind = kind
	return nil
}

// selectKind returns the kind of the first of the offered ALPN names that this process knows.
func (local *identity) selectKind(offered []string) (Kind, bool) {
	for _, name := range offered {
		if index := slices.Index(local.protocolNames[:], name); index >= 0 {
			return Kind(index), true
		}
	}
	return 0, false
}
