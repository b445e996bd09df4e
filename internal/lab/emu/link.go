package emu

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// silenceLimit is how long either end waits before it takes the other for dead.
	// A machine that loses power closes no connection.
	silenceLimit   = 5 * time.Second
	minSecretBytes = 16
	linkBufferSize = 64 << 10
)

var errWrongSecret = errors.New("the other end has a different secret")

// link carries messages between the hub and one part. One goroutine may send while another receives.
type link struct {
	conn    net.Conn
	remote  bool
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newLink(conn net.Conn, remote bool) *link {
	return &link{conn, remote, gob.NewEncoder(conn), gob.NewDecoder(bufio.NewReaderSize(conn, linkBufferSize))}
}

func (l *link) send(message any) error { return l.encoder.Encode(message) }

func (l *link) receive(message any) error {
	if l.remote {
		if err := l.conn.SetDeadline(time.Now().Add(silenceLimit)); err != nil {
			return err
		}
	}
	return l.decoder.Decode(message)
}

func (l *link) close() { l.conn.Close() }

// secured returns TLS settings for either end. Both derive one key from the
// secret, and accept only a peer that proves to have the same key.
func secured(secret string) (*tls.Config, error) {
	seed := sha256.Sum256([]byte("cairn lab hub\x00" + secret))
	private := ed25519.NewKeyFromSeed(seed[:])
	public := private.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // there is no chain to verify: the key itself is checked below
		VerifyConnection: func(state tls.ConnectionState) error {
			if !public.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongSecret
			}
			return nil
		},
	}, nil
}

// listenAddress returns where the hub of HOST:PORT listens. A host name may mean
// loopback on the machine that bears it, so it stands for every interface.
func listenAddress(hub string) (address string, loopback bool, err error) {
	host, port, err := net.SplitHostPort(hub)
	if err != nil {
		return "", false, fmt.Errorf("the hub must be HOST:PORT: %w", err)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return hub, ip.IsLoopback(), nil
	}
	if host == "localhost" {
		return hub, true, nil
	}
	return ":" + port, false, nil
}

func listenForParts(c *Config) (net.Listener, error) {
	address, _, err := listenAddress(c.Hub)
	if err != nil {
		return nil, err
	}
	settings, err := secured(c.Secret)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", address, settings)
}

func dialHub(ctx context.Context, c *Config) (*link, error) {
	settings, err := secured(c.Secret)
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: silenceLimit}, Config: settings}
	conn, err := dialer.DialContext(ctx, "tcp", c.Hub)
	if err != nil {
		return nil, err
	}
	return newLink(conn, true), nil
}
