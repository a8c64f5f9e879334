package transporttest

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"strconv"
)

// The codes of RFC 1928 and RFC 1929.
const (
	socksVersion, passwordVersion             = 5, 1
	methodNone, methodPassword                = 0, 2
	addressIPv4, addressName, addressIPv6     = 1, 3, 4
	replySucceeded, replyFailed, replyRefused = 0, 1, 5
)

// ServeProxy is a SOCKS5 server, until listener closes. credentials is USER:PASSWORD, or empty. An error of dial is reported as a refusal.
func ServeProxy(listener net.Listener, credentials string, dial func(address string) (net.Conn, error)) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		go func() {
			defer client.Close()
			session := proxySession{client}
			if !session.authenticate(credentials) {
				return
			}
			server, err := dial(session.readTarget())
			reply := []byte{socksVersion, replySucceeded, 0, addressIPv4, 0, 0, 0, 0, 0, 0}
			if err != nil {
				reply[1] = replyRefused
			}
			if session.writeBytes(reply...); err != nil {
				return
			}
			go copyStream(server, client)
			copyStream(client, server)
		}()
	}
}

func copyStream(destination, source net.Conn) {
	_, _ = io.Copy(destination, source) // Any end closes the connection.
	destination.Close()
}

// proxySession ignores errors, after which it reads zeros and the client's connection is closed anyway.
type proxySession struct{ client net.Conn }

func (s proxySession) readBytes(count int) []byte {
	buffer := make([]byte, count)
	_, _ = io.ReadFull(s.client, buffer)
	return buffer
}

func (s proxySession) readString() string      { return string(s.readBytes(int(s.readBytes(1)[0]))) }
func (s proxySession) writeBytes(data ...byte) { _, _ = s.client.Write(data) }

func (s proxySession) authenticate(credentials string) bool {
	s.readBytes(1)
	s.readString()
	if credentials == "" {
		s.writeBytes(socksVersion, methodNone)
		return true
	}
	s.writeBytes(socksVersion, methodPassword)
	s.readBytes(1)
	if s.readString()+":"+s.readString() != credentials {
		s.writeBytes(passwordVersion, replyFailed)
		return false
	}
	s.writeBytes(passwordVersion, replySucceeded)
	return true
}

func (s proxySession) readTarget() string {
	var host string
	if addressType := s.readBytes(4)[3]; addressType == addressName {
		host = s.readString()
	} else {
		ip, _ := netip.AddrFromSlice(s.readBytes(map[byte]int{addressIPv4: 4, addressIPv6: 16}[addressType]))
		host = ip.String()
	}
	return net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(s.readBytes(2)))))
}
