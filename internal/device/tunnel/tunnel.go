// Package tunnel connects two devices of an incident over TCP. Each proves who it is with TLS 1.3, and then they trade packets.
// Whether a device has been revoked is for the core to say, since that can change while it is connected.
package tunnel

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
)

const (
	// handshakeWithin allows for the slowest path that a link uses, at the lowest rate, and for TCP to repeat two lost packets there.
	handshakeWithin = 30 * time.Second
	// A caller names the second if it has found the other end on its LAN.
	protocol, lanProtocol = "cairn-link", "cairn-lan"
)

// ErrHungUp means that a call was answered, and ended before the far end had proved who it is.
var ErrHungUp = errors.New("the call was answered and ended at once, as by a port forwarder whose node is not running")

var errStalled = errors.New("the call was answered, but the handshake stalled: the far end has frozen, or the path has failed or has an MTU below 1280")

// Endpoint is one device's side of all its connections.
type Endpoint struct {
	identity *identity.Identity
	config   *tls.Config
}

// New prepares a device's certificate.
func New(id *identity.Identity) (*Endpoint, error) {
	certificate, err := id.TLSCertificate()
	if err != nil {
		return nil, fmt.Errorf("making the link's certificate: %w", err)
	}
	return &Endpoint{id, &tls.Config{
		Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, NextProtos: []string{protocol, lanProtocol},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// The incident's signature takes the place of an authority's, of host names and of dates.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := id.PeerOf(state.PeerCertificates[0])
			return err
		},
	}}, nil
}

// Conn is a connection to another device. One goroutine may read while another writes.
type Conn struct {
	Peer   identity.Peer
	LAN    bool // it was made by CallBase
	tls    *tls.Conn
	socket syscall.RawConn // nil if it is no TCP connection
	out    []byte          // reused by Write
}

// Call checks a connection that has been dialled. If another incident's device or program has answered, the error wraps identity.ErrStranger.
func (e *Endpoint) Call(ctx context.Context, raw net.Conn) (*Conn, error) {
	return e.call(ctx, raw, protocol)
}

// CallBase is Call for a base on the device's LAN.
func (e *Endpoint) CallBase(ctx context.Context, raw net.Conn) (*Conn, error) {
	return e.call(ctx, raw, lanProtocol)
}

func (e *Endpoint) call(ctx context.Context, raw net.Conn, as string) (*Conn, error) {
	config := e.config.Clone()
	config.NextProtos = []string{as}
	return e.shake(ctx, tls.Client(raw, config))
}

// Accept checks a connection that has come in. It closes any that fails.
func (e *Endpoint) Accept(ctx context.Context, raw net.Conn) (*Conn, error) {
	return e.shake(ctx, tls.Server(raw, e.config))
}

func (e *Endpoint) shake(ctx context.Context, conn *tls.Conn) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeWithin)
	defer cancel()
	c := &Conn{tls: conn}
	if tcp, is := conn.NetConn().(*net.TCPConn); is {
		c.socket, _ = tcp.SyscallConn() // the handshake fails too if that does
	}
	err := conn.HandshakeContext(ctx)
	if err == nil {
		c.LAN = conn.ConnectionState().NegotiatedProtocol == lanProtocol
		c.Peer, err = e.identity.PeerOf(conn.ConnectionState().PeerCertificates[0])
	}
	if err != nil {
		c.Close()
		return nil, explain(err)
	}
	return c, nil
}

// explain puts the failure of a handshake in a person's words.
func explain(err error) error {
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return errStalled
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return ErrHungUp
	}
	return err
}

// Address is the far end's.
func (c *Conn) Address() string { return c.tls.RemoteAddr().String() }

// Write sends a packet after its length.
func (c *Conn) Write(packet []byte) error {
	c.out = append(binary.BigEndian.AppendUint32(c.out[:0], uint32(len(packet))), packet...)
	_, err := c.tls.Write(c.out)
	return err
}

// Read waits for the next packet.
func (c *Conn) Read() ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(c.tls, head[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(head[:])
	if length > core.MaxPacketBytes {
		return nil, errors.New("the far end has sent a packet that is too long")
	}
	packet := make([]byte, length)
	_, err := io.ReadFull(c.tls, packet)
	return packet, err
}

// Close never waits, even for a path that is dead. It makes Read and Write fail.
func (c *Conn) Close() { _ = c.tls.NetConn().Close() } // a second Close fails, and does no harm
