package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"example.com/cairn/internal/knownbug"
)

func TestMalformedHTTPIsRefusedInJSON(t *testing.T) {
	r, _ := newScripted(t, Access{})
	listener := must(Listen("127.0.0.1:0", Access{}))
	serve(t, r.server, listener)
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	fmt.Fprint(conn, "GET /v1/items/me/100% HTTP/1.1\r\nHost: localhost\r\n\r\n")
	answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
	if tb, kind := knownbug.Expect(t, 153, "400 Bad Request is text/plain"), answer.Header.Get("Content-Type"); kind != "application/json" {
		tb.Errorf("%s is %s", answer.Status, kind)
	}
}
