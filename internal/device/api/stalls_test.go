package api

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

// wordy is a device whose listing no socket's buffer takes.
type wordy struct{ *scripted }

func (wordy) List(core.Query) core.Page {
	return core.Page{Items: []core.Listed{{Owner: "ada", Name: strings.Repeat("n", 1<<20)}}}
}

// narrow gives each connection a small buffer, as a slow link does.
type narrow struct{ net.Listener }

func (n narrow) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	if err == nil {
		err = conn.(*socket).SetWriteBuffer(4096)
	}
	return conn, err
}

func serve(t *testing.T, server *Server, listener net.Listener) {
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(t.Context(), listener); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(serving.Wait)
}

func TestStalledRequestsGiveWayToOthers(t *testing.T) {
	for name, c := range map[string]struct{ stalls, method, path string }{
		"answers": {"GET /v1/items HTTP/1.1\r\nHost: localhost\r\n\r\n", "GET", "/v1/openapi.yaml"},
		"uploads": {"PUT /v1/items/me/a HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n", "DELETE", "/v1/items/me/b?wait=never"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, d := newScripted(t, Access{})
			listener := must(Listen("127.0.0.1:0", Access{}))
			serve(t, New(wordy{d}, r.server.outbox, Access{}), narrow{listener})
			for range maxOthers {
				conn := must(net.Dial("tcp", listener.Addr().String()))
				defer conn.Close()
				fmt.Fprint(conn, c.stalls)
				must(conn.Read(make([]byte, 1))) // by now it has its slot
			}
			// The stalled ones would go by themselves after stallTimeout.
			for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
				answer := must(http.DefaultClient.Do(must(http.NewRequest(c.method, "http://"+listener.Addr().String()+c.path, nil))))
				if answer.Body.Close(); answer.StatusCode != http.StatusTooManyRequests {
					break
				}
				if time.Since(began) > stallTimeout/2 {
					t.Fatal("the stalled requests still lock others out")
				}
			}
		})
	}
}

func TestLongHeadersAreRefusedInJSON(t *testing.T) {
	r, _ := newScripted(t, Access{})
	r.want(200, "GET /v1/outbox", "", "Padding: "+strings.Repeat("x", maxHeaderBytes-100))
	if refused := decode[schema.Error](r.want(431, "GET /v1/outbox", "", "Padding: "+strings.Repeat("x", maxHeaderBytes))); refused.Error != schema.TooLarge {
		t.Error(refused)
	}
}

func TestHTTP2IsOfferedOverTLS(t *testing.T) {
	lender := httptest.NewUnstartedServer(nil) // of a certificate, and a client that trusts it
	lender.EnableHTTP2 = true
	lender.StartTLS()
	defer lender.Close()
	access := Access{Certificate: &lender.TLS.Certificates[0]}
	r, _ := newScripted(t, access)
	listener := must(Listen("127.0.0.1:0", access))
	serve(t, r.server, listener)
	answer := must(lender.Client().Get("https://" + listener.Addr().String() + "/v1/outbox"))
	if answer.Body.Close(); answer.StatusCode != http.StatusOK || answer.ProtoMajor != 2 {
		t.Error(answer.Status, answer.Proto)
	}
}
