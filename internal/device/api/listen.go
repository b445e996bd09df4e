package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/radio"
)

const (
	maxConnections = 2048 // above the sum of the request limits, so that those refuse first
	maxHeaderBytes = 16 << 10
	// stallTimeout bounds how long a client may make no progress with a request or an answer.
	stallTimeout = 30 * time.Second
	idleTimeout  = 5 * time.Minute
	stopTimeout  = time.Second
)

// ErrBadAddress means that an address is malformed, or too open for its Access.
var ErrBadAddress = errors.New("the API cannot listen there")

// Listen opens the API's address. Any but a loopback one needs a token and a certificate.
func Listen(address string, access Access) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: it must be HOST:PORT: %w", ErrBadAddress, err)
	}
	if !resolved.IP.IsLoopback() && (access.Token == "" || access.Certificate == nil) {
		return nil, fmt.Errorf("%w: other machines could reach %s, so it needs --token-file, --tls-cert and --tls-key", ErrBadAddress, address)
	}
	tcp, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	listener := socketListener{tcp}
	if access.Certificate != nil {
		return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{*access.Certificate}, NextProtos: []string{"h2", "http/1.1"}}), nil
	}
	return listener, nil
}

// Serve answers the requests of a listener from Listen until ctx ends, and then tells those that still wait.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	connections, err := newConnections()
	if err != nil {
		return err
	}
	server := newHTTPServer(ctx, s.answering(connections))
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			conn.(*clientConn).handled.Store(false)
		}
		connections.track(conn, state)
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(clientListener{listener, s.device.Identity().IncidentID}) }()
	for pulse, rollCall := time.Tick(pulseEvery), time.Tick(stalledAfter); ctx.Err() == nil; {
		select {
		case err := <-failed:
			return errors.Join(err, server.Close())
		case <-pulse:
			s.standstill.running(radio.Uptime())
			noteUnread(connections)
		case <-rollCall:
			for _, conn := range connections.all() {
				conn.(*clientConn).socket.checkPresence()
			}
		case <-ctx.Done():
		}
	}
	patience, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if server.Shutdown(patience) != nil {
		return server.Close()
	}
	return nil
}

func newHTTPServer(ctx context.Context, handler http.Handler) *http.Server {
	server := &http.Server{
		Handler:                      attending(ctx, handler),
		BaseContext:                  func(net.Listener) context.Context { return ctx },
		ConnContext:                  withConn,
		MaxHeaderBytes:               2 * maxHeaderBytes, // the API measures them more exactly
		ReadTimeout:                  stallTimeout,
		WriteTimeout:                 schema.MaxWait, // until attending has the request. A pause of the process counts too
		IdleTimeout:                  idleTimeout,
		DisableGeneralOptionsHandler: true,
	}
	// With HTTP/2, a client that has many reads waiting needs only one connection.
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // also within TLS, see clientConn
	server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxConnections, MaxReadFrameSize: maxHeaderBytes, WriteByteTimeout: stallTimeout}
	return server
}
