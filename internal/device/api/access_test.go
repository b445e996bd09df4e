package api

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"testing"
)

func TestOnlyOwnAndAllowedPagesGetIn(t *testing.T) {
	r, _ := newScripted(t, Access{Origins: []string{"https://maps.example"}})
	for status, requests := range map[int][][]string{
		200: {
			{}, {"Host: localhost:7440"}, {"Host: [::1]:7440"}, {"Sec-Fetch-Site: none"},
			{"Origin: http://127.0.0.1:7440", "Sec-Fetch-Site: same-origin"},
			{"Origin: https://maps.example", "Sec-Fetch-Site: cross-site"},
		},
		403: {
			{"Origin: https://other.example"}, {"Origin: null"}, {"Origin: http://127.0.0.1:7441"}, {"Origin: https://maps.example.other.example"},
			{"Sec-Fetch-Site: cross-site"}, {"Sec-Fetch-Site: same-site"}, {"Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"},
			{"Host: rebound.example:7440", "Origin: http://rebound.example:7440"}, {"Host: 127.0.0.1.example"},
		},
	} {
		for _, headers := range requests {
			got := r.want(status, "GET /v1/items/me/map", "", headers...)
			if allowed := got.Header().Get("Access-Control-Allow-Origin"); allowed != "" && (status != 200 || allowed != "https://maps.example") {
				t.Errorf("%q: allowed %q", headers, allowed)
			}
		}
	}
	if got := r.call("GET /", "", "Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: document"); got.Code == 403 {
		t.Error("a link to the device's page was refused")
	}
	r.want(403, "GET /", "", "Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: iframe")
}

func TestATokenGuardsEveryPath(t *testing.T) {
	r, _ := newScripted(t, Access{Token: "secret", Origins: []string{"https://maps.example"}})
	for _, path := range []string{"/", "/metrics", "/v1/status", "/v1/items/me/map"} {
		r.want(401, "GET "+path, "")
		r.want(401, "GET "+path, "", "Authorization: Bearer secre")
	}
	r.want(200, "GET /v1/status", "", "Authorization: bearer secret", "Host: truck.example")
	r.want(200, "GET /metrics", "", "Authorization: Basic "+base64.StdEncoding.EncodeToString([]byte("anyone:secret")))
	r.want(403, "GET /v1/status", "", "Authorization: Bearer secret", "Origin: https://other.example")
	r.want(204, "OPTIONS /v1/items/me/map", "", "Origin: https://maps.example", "Access-Control-Request-Method: PUT")
	r.want(403, "OPTIONS /v1/items/me/map", "", "Origin: https://other.example", "Access-Control-Request-Method: PUT")
}

func TestParseOrigin(t *testing.T) {
	for text, want := range map[string]string{
		"HTTPS://Maps.Example:443/": "https://maps.example", "http://localhost:3000": "http://localhost:3000",
		"*": "", "null": "", "": "", "maps.example": "", "https://*.example": "", "https://maps.example/app": "", "https://a@maps.example": "",
	} {
		if got, err := ParseOrigin(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: %q, %v", text, got, err)
		}
	}
}

func TestAnOpenAddressNeedsATokenAndTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, withoutTLS := Listen(address, Access{Token: "secret"})
		_, withoutToken := Listen(address, Access{Certificate: &tls.Certificate{}})
		if !errors.Is(withoutTLS, ErrBadAddress) || !errors.Is(withoutToken, ErrBadAddress) {
			t.Errorf("%s: %v, %v", address, withoutTLS, withoutToken)
		}
	}
}
