package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/node"
)

// unhurried is a scripted device whose reads and writes take a while, as those over the radio do.
type unhurried struct {
	*scripted
	takes time.Duration
	began chan struct{}
	ended chan error
}

func (d unhurried) wait(ctx context.Context) error {
	d.began <- struct{}{}
	nap.For(ctx, d.takes)
	d.ended <- ctx.Err()
	return ctx.Err()
}

func (d unhurried) Read(ctx context.Context, _ core.ReadRequest) (core.ReadResult, error) {
	return d.read, d.wait(ctx)
}

func (d unhurried) Write(ctx context.Context, _ core.WriteRequest) (core.WriteResult, error) {
	return core.WriteResult{Outcome: writing.Saved, Version: 8}, d.wait(ctx)
}

func (unhurried) Changes(core.Cursor, string, string, int) node.Changes { return node.Changes{} }

// line is a client's connection to a device that serves only once it is told to, as after a pause.
type line struct {
	net.Conn
	tcp    *net.TCPConn
	device unhurried
	serve  func()
}

// closeSending ends a client's input as socat does.
func (l line) closeSending() {
	if secured, ok := l.Conn.(*tls.Conn); ok {
		secured.CloseWrite()
	}
	l.tcp.CloseWrite()
}

func newLine(t *testing.T, secured bool, takes time.Duration) line {
	var access Access
	if secured {
		lender := httptest.NewTLSServer(nil) // of a certificate
		lender.Close()
		access.Certificate = &lender.TLS.Certificates[0]
	}
	r, scripted := newScripted(t, access)
	listener := must(Listen("127.0.0.1:0", access))
	conn := must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	l := line{Conn: conn, tcp: conn.(*net.TCPConn), device: unhurried{scripted, takes, make(chan struct{}, 9), make(chan error, 9)}}
	l.serve = func() { serve(t, New(l.device, r.server.outbox, access), listener) }
	if secured {
		l.Conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return l
}

const (
	plainWrite = "PUT /v1/items/me/note HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\ngas"
	plainRead  = "GET /v1/items/ada/map?min=0 HTTP/1.1\r\nHost: localhost\r\n\r\n"
)

func TestAClientThatHasClosedOnlyItsSendingSideIsServed(t *testing.T) {
	for name, requests := range map[string]string{
		"write": plainWrite, "read": plainRead, "several": plainWrite + plainRead + plainWrite,
		"HTTP 1.0": strings.Replace(plainWrite, "1.1", "1.0", 1),
		"expects":  strings.Replace(plainWrite, "Host:", "Expect: 100-continue\r\nHost:", 1),
	} {
		for _, secured := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " TLS ", secured), func(t *testing.T) {
				t.Parallel()
				l := newLine(t, secured, 100*time.Millisecond)
				l.serve()
				fmt.Fprint(l, requests)
				l.closeSending()
				answers := bufio.NewReader(l)
				for range strings.Count(requests, "Host:") {
					answer := must(http.ReadResponse(answers, nil))
					if answer.StatusCode == http.StatusContinue {
						answer = must(http.ReadResponse(answers, nil))
					}
					if body := must(io.ReadAll(answer.Body)); answer.StatusCode != http.StatusOK {
						t.Errorf("it got %s: %s", answer.Status, body)
					}
				}
			})
		}
	}
}

func TestARequestEndsWhenItsClientHangsUp(t *testing.T) {
	for _, request := range []string{plainWrite, plainRead} {
		for _, secured := range []bool{false, true} {
			l := newLine(t, secured, 10*time.Second)
			l.serve()
			fmt.Fprint(l, request)
			<-l.device.began
			if l.Close(); <-l.device.ended == nil {
				t.Errorf("TLS %t: %.3s went on without its client", secured, request)
			}
		}
	}
}

func TestAWatchWhoseClientHasHungUpFreesItsSlotAtOnce(t *testing.T) {
	l := newLine(t, false, 0)
	l.serve()
	for opened, began := 0, time.Now(); opened < 2*maxWatches; {
		answer := must(http.Get("http://" + l.RemoteAddr().String() + "/v1/watch"))
		must(bufio.NewReader(answer.Body).ReadString('\n')) // so that closing resets nothing
		if answer.Body.Close(); answer.StatusCode == http.StatusOK {
			opened++
		} else if time.Since(began) > 10*time.Second {
			t.Fatal("the watches that have gone still lock others out")
		}
	}
}
