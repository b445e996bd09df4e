package api

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

func expectJSONRefusal(t *testing.T, conn net.Conn, request string, status int) {
	t.Helper()
	go io.WriteString(conn, request) // the server may not read it all
	answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
	var refusal schema.Error
	err := json.NewDecoder(answer.Body).Decode(&refusal)
	if answer.StatusCode != status || err != nil || refusal.Detail == "" || answer.Header.Get("Content-Type") != "application/json" || answer.Header.Get(schema.HeaderIncident) == "" {
		t.Errorf("%.40q gets %s, %v, %+v, %v", request, answer.Status, answer.Header, refusal, err)
	}
}

func TestMalformedHTTPIsRefusedInJSON(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate
	defer lender.Close()
	for _, access := range []Access{{}, {Certificate: &lender.TLS.Certificates[0]}} {
		r, _ := newScripted(t, access)
		listener := must(Listen("127.0.0.1:0", access))
		serve(t, r.server, listener)
		for request, status := range map[string]int{
			"GET /v1/items/me/100% HTTP/1.1\r\nHost: localhost\r\n\r\n":                                    400,
			"GET /v1/status HTTP/1.1\r\nHost: localhost\r\nExpect: much\r\n\r\n":                           417,
			"GET /v1/status HTTP/1.1\r\nHost: localhost\r\nX: " + strings.Repeat("x", 40_000) + "\r\n\r\n": 431,
		} {
			conn := must(net.Dial("tcp", listener.Addr().String()))
			if access.Certificate != nil {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			expectJSONRefusal(t, conn, "GET /v1/nothing HTTP/1.1\r\nHost: localhost\r\n\r\n", 404)
			expectJSONRefusal(t, conn, request, status)
			conn.Close()
		}
	}
}
