package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"example.com/cairn/internal/device/api/schema"
)

// Access says who may use the API.
type Access struct {
	Token       string           // if set, every request must carry it
	Origins     []string         // other sites whose pages are let in, from ParseOrigin
	Certificate *tls.Certificate // if set, the API speaks TLS
}

var exposedHeaders = strings.Join([]string{
	schema.HeaderIncident, schema.HeaderOwner, schema.HeaderVersion, schema.HeaderAge, schema.HeaderAgeAtLeast, schema.HeaderAgeGuessed, schema.HeaderJoining, schema.HeaderChecked, schema.HeaderCheckedAtLeast,
	schema.HeaderPlace, schema.HeaderExtent, schema.HeaderSameAs, schema.HeaderFollowUps, schema.HeaderUrgent, schema.HeaderDisplaced, schema.HeaderConflict, schema.HeaderStoredAs, schema.HeaderSupersededBy, schema.HeaderRevoked, schema.HeaderIdempotency, schema.HeaderOtherLabels, schema.HeaderMoving, schema.HeaderPreview, schema.HeaderTimeMs, schema.HeaderBodyTag, "Accept-Ranges", "Content-Range", "ETag", "Retry-After", "Location",
}, ", ")

// ParseOrigin returns a site in the form that a browser sends it in.
func ParseOrigin(text string) (string, error) {
	u, err := url.Parse(strings.TrimSuffix(strings.ToLower(text), "/"))
	if err != nil || u.Hostname() == "" || strings.Contains(u.Host, "*") || u.String() != u.Scheme+"://"+u.Host {
		return "", fmt.Errorf("%q is not one site, such as https://maps.example.org or http://localhost:3000", text)
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return strings.TrimSuffix(u.String(), defaultPort), nil
}

// check refuses a request that may not be served, and answers a browser's preflight.
func (a Access) check(w http.ResponseWriter, r *http.Request, inAPI bool) (answered bool, err error) {
	// A site can point its own name at this machine, and its pages then look
	// like ours. They do not have the token, but without one only the name tells.
	if a.Token == "" && !isLoopbackHost(r.Host) {
		return false, otherSite("host", "Without a token this device answers only as localhost or a loopback address.")
	}
	switch origin := r.Header.Get("Origin"); {
	case slices.Contains(a.Origins, origin):
		if allowOrigin(w, r, origin) {
			return true, nil
		}
	case origin != "" && origin != a.ownOrigin(r):
		return false, otherSite("origin", "Pages of other sites cannot use this device, unless it is started with --allow-origin.")
	case fromOtherSite(r) && (inAPI || !isFollowedLink(r)):
		return false, otherSite("fetch-site", "Pages of other sites cannot load or link to this address.")
	}
	if a.Token != "" && !a.hasToken(r) {
		// Basic makes a browser ask for the token, and then send it for the whole page.
		w.Header()["Www-Authenticate"] = []string{`Bearer realm="cairn"`, `Basic realm="cairn"`}
		return false, refuse(http.StatusUnauthorized, schema.NoToken, "Send this device's token as Authorization: Bearer TOKEN, or as the password.")
	}
	return false, nil
}

func otherSite(reason, detail string) error {
	return refuse(http.StatusForbidden, schema.OtherSite, "%s", detail).because(reason)
}

func isLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}

func (a Access) ownOrigin(r *http.Request) string {
	if a.Certificate != nil {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

// fromOtherSite catches the requests that browsers send without an Origin, as for images and scripts.
func fromOtherSite(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return site != "" && site != "same-origin" && site != "none"
}

func isFollowedLink(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
}

func allowOrigin(w http.ResponseWriter, r *http.Request, origin string) (preflight bool) {
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", exposedHeaders)
	header.Set("Vary", "Origin")
	if r.Method != http.MethodOptions {
		return false
	}
	header.Set("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, DELETE")
	header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Cairn-Age-At-Least, Cairn-Age-Ms, Cairn-Extent, Cairn-Place, Cairn-Preview, "+
		"Cairn-After, Cairn-Database-Closed, Cairn-Repeat-After-Guessed, Cairn-Repeat-After-Ms, Cairn-Same-As, Cairn-Sent-Over, Cairn-Tip-Ms, Cairn-Time-Ms, Cairn-Urgent, Idempotency-Key, If-Match, If-None-Match, If-Range, Last-Event-ID, Prefer, Range")
	header.Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
	return true
}

func (a Access) hasToken(r *http.Request) bool {
	_, given, _ := r.BasicAuth()
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		given = strings.TrimSpace(token)
	}
	// Comparing digests hides the token's length too.
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(a.Token))
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}
