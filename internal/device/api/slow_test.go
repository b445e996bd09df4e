package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/cairn/internal/testing/longtest"
)

func socketPair(t *testing.T) (server *socket, client *net.TCPConn) {
	listener := must(Listen("127.0.0.1:0", Access{}))
	defer listener.Close()
	client = must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	server = must(listener.Accept()).(*socket)
	t.Cleanup(func() { client.Close(); server.Close() })
	return server, client
}

// drip writes text a byte at a time, over about so long.
func drip(w io.Writer, text string, over time.Duration) {
	for _, b := range []byte(text) {
		time.Sleep(over / time.Duration(len(text)))
		w.Write([]byte{b})
	}
}

func TestAReadDeadlineCountsFromTheLastProgress(t *testing.T) {
	t.Parallel()
	server, client := socketPair(t)
	server.SetReadDeadline(time.Now().Add(time.Second))
	go drip(client, plainWrite, 1500*time.Millisecond)
	if got, err := io.ReadAll(struct{ io.Reader }{server}); string(got) != plainWrite || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it read %q, and then: %v", got, err)
	}
}

func TestAWriteDeadlineCountsFromTheLastProgress(t *testing.T) {
	t.Parallel()
	const parts, partBytes = 100, 32 << 10
	server, client := socketPair(t)
	client.SetReadBuffer(2 * partBytes)
	server.SetWriteDeadline(time.Now().Add(time.Second))
	stalled := make(chan struct{})
	go func() {
		for range parts {
			time.Sleep(15 * time.Millisecond)
			io.CopyN(io.Discard, client, partBytes)
		}
		close(stalled)
	}()
	_, err := server.Write(make([]byte, 10*parts*partBytes))
	select {
	case <-stalled:
	default:
		t.Error("it gave up on a client that was reading")
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it ended in %v", err)
	}
}

func TestASlowClientIsServedWhileItMakesProgress(t *testing.T) {
	longtest.Only(t, "it outlasts stallTimeout")
	t.Parallel()
	const takes = stallTimeout * 5 / 4
	t.Run("head", func(t *testing.T) {
		t.Parallel()
		l := newLine(t, false, 0)
		l.serve()
		go drip(l, plainWrite, takes)
		if answer := must(http.ReadResponse(bufio.NewReader(l), nil)); answer.StatusCode != http.StatusOK {
			t.Error(answer.Status)
		}
	})
	for name, multiplexed := range map[string]bool{"body over HTTP 1": false, "body over HTTP 2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLine(t, false, 0)
			l.serve()
			transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
			transport.Protocols.SetHTTP1(!multiplexed)
			transport.Protocols.SetUnencryptedHTTP2(multiplexed)
			body, upload := io.Pipe()
			go func() { drip(upload, "two people, cellar", takes); upload.Close() }()
			answer := must(transport.RoundTrip(must(http.NewRequest("PUT", "http://"+l.RemoteAddr().String()+"/v1/items/me/note", body))))
			if answer.Body.Close(); answer.StatusCode != http.StatusOK {
				t.Error(answer.Status)
			}
		})
	}
}
