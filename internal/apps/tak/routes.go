package tak

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

const (
	contentPath = "/Marti/sync/content"
	// syncUploadPath is where iTAK uploads. It sends the bare file, spells its query otherwise than ATAK, and is answered in JSON.
	syncUploadPath = "/Marti/sync/upload"
	// formBytes is the room for what an upload has beside its package.
	formBytes = 64 << 10
)

// refusal is an error of the request itself.
type refusal struct {
	status int
	error
}

var errHugePackage = refusal{http.StatusRequestEntityTooLarge, fmt.Errorf("it has over %d MiB; send its files in smaller packages", maxPackageBytes>>20)}

// servePackages answers the HTTP requests by which TAK clients send and fetch data packages, until ctx ends.
func (s *Server) servePackages(ctx context.Context) {
	routes := http.NewServeMux()
	upload := route(s.upload).limited()
	routes.Handle("POST /Marti/sync/missionupload", upload)
	routes.Handle("POST "+syncUploadPath, upload)
	routes.Handle("GET "+contentPath, route(s.download).limited())
	routes.Handle("GET /Marti/sync/missionquery", route(s.query))
	routes.Handle("GET /Marti/sync/search", route(s.search))
	routes.Handle("PUT /Marti/api/sync/metadata/{hash}/tool", route(s.setTool))
	server := http.Server{
		Handler: routes, ReadTimeout: stallTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx }, ErrorLog: log.New(s.log, "TAK: ", 0),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	s.report(ctx, server.Serve(netutil.LimitListener(s.Packages, maxSessions)))
}

type route func(http.ResponseWriter, *http.Request) error

func (answer route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// On loopback nothing else tells a TAK client from another site's page in a browser, which may even have pointed its name here.
	host := (&url.URL{Host: r.Host}).Hostname()
	if r.Header.Get("Origin")+r.Header.Get("Sec-Fetch-Site") != "" || localAddress(r).IP.IsLoopback() && host != "localhost" && net.ParseIP(host) == nil {
		http.Error(w, "This port is for TAK clients, not for browsers.", http.StatusForbidden)
		return
	}
	err, status := answer(w, r), http.StatusServiceUnavailable
	if refused, ok := errors.AsType[refusal](err); ok {
		status = refused.status
	} else if errors.Is(err, errUnknownPackage) || errors.Is(err, client.ErrDeleted) {
		status = http.StatusNotFound
	}
	if err != nil {
		http.Error(w, "Data package: "+err.Error(), status)
	}
}

// limited makes requests wait their turn, since each has a whole package in memory.
func (answer route) limited() route {
	turns := semaphore.NewWeighted(packagesAtOnce)
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := turns.Acquire(r.Context(), 1); err != nil {
			return err
		}
		defer turns.Release(1)
		return answer(w, r)
	}
}

// moving puts a deadline off at each read. So a slow phone has all the time that it needs, and one that has walked off soon loses its turn.
type moving struct {
	io.Reader
	setDeadline func(time.Time) error
	patience    time.Duration
}

func (m moving) Read(p []byte) (int, error) {
	if err := m.setDeadline(time.Now().Add(m.patience)); err != nil {
		return 0, err
	}
	return m.Reader.Read(p)
}

func localAddress(r *http.Request) *net.TCPAddr {
	return r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
}

func hashIn(r *http.Request) string { return strings.ToLower(r.URL.Query().Get("hash")) }

// packageURL is for a client that has reached this device at that address.
func (s *Server) packageURL(reached net.Addr, hash string) string {
	at := net.TCPAddr{IP: reached.(*net.TCPAddr).IP, Port: s.Packages.Addr().(*net.TCPAddr).Port}
	scheme := "http"
	if _, secure := s.Packages.(*tlsListener); secure {
		scheme = "https"
	}
	return fmt.Sprintf("%s://%s%s?hash=%s", scheme, &at, contentPath, hash)
}

// query tells a sender whether it can skip its upload. It can only if the package is this device's own item.
func (s *Server) query(w http.ResponseWriter, r *http.Request) error {
	copies, err := s.copiesOf(r.Context(), hashIn(r))
	if err != nil {
		return err
	} else if !slices.ContainsFunc(copies, s.owns) {
		return refusal{http.StatusNotFound, errors.New("it has not been uploaded to this device")}
	}
	fmt.Fprint(w, s.packageURL(localAddress(r), hashIn(r)))
	return nil
}

func (s *Server) upload(w http.ResponseWriter, r *http.Request) error {
	r = r.Clone(r.Context()) // the server looks at its own request's body, to see how much is unread
	r.Body = io.NopCloser(moving{r.Body, http.NewResponseController(w).SetReadDeadline, s.patience})
	file, body, err := readUpload(w, r)
	if err == nil {
		err = s.writePackage(r.Context(), file, body)
	}
	if err != nil { // ATAK shows no more of an answer than its status
		for c, uid := range s.attached.Range {
			if uid == cmp.Or(r.URL.Query().Get("creatorUid"), r.URL.Query().Get("CreatorUid")) {
				c.(*session).complain(r.Context(), fmt.Sprintf("The package %.80q", file), err)
			}
		}
		return err
	}
	if hash := hashOf(body); r.URL.Path == syncUploadPath {
		answerJSON(w, describePackage(hash, file, s.self, time.Now(), map[string]any{"PrimaryKey": "0"}))
	} else {
		fmt.Fprint(w, s.packageURL(localAddress(r), hash))
	}
	return nil
}

// readUpload fails only with a refusal.
func readUpload(w http.ResponseWriter, r *http.Request) (file string, body []byte, _ error) {
	if file = cmp.Or(r.URL.Query().Get("filename"), r.URL.Query().Get("name")); r.ContentLength > maxPackageBytes+formBytes {
		return file, nil, errHugePackage
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxPackageBytes+formBytes)
	named, body, err := readFile(r)
	file = cmp.Or(file, named)
	if _, over := errors.AsType[*http.MaxBytesError](err); over || len(body) > maxPackageBytes {
		return file, nil, errHugePackage
	} else if err != nil {
		return file, nil, refusal{http.StatusBadRequest, fmt.Errorf("it did not arrive whole, as the body or as the part assetfile of a form: %w", err)}
	}
	if err := checkPackage(body, hashIn(r)); err != nil {
		return file, nil, refusal{http.StatusBadRequest, err}
	}
	return file, body, nil
}

func readFile(r *http.Request) (file string, body []byte, _ error) {
	parts, err := r.MultipartReader()
	if errors.Is(err, http.ErrNotMultipart) {
		body, err = io.ReadAll(r.Body)
		return "", body, err
	} else if err != nil {
		return "", nil, err
	}
	for {
		if part, err := parts.NextPart(); err != nil {
			return "", nil, err
		} else if part.FormName() == "assetfile" {
			body, err := io.ReadAll(part)
			return part.FileName(), body, err
		}
	}
}

func (s *Server) download(w http.ResponseWriter, r *http.Request) error {
	body, err := s.readPackage(r.Context(), hashIn(r))
	if errors.Is(err, errUnknownPackage) {
		if status, _ := s.device.Status(r.Context()); status.Retirement != nil {
			return errors.New("if there is such a package, the office has retired it, and no base has brought it back")
		}
	}
	if err != nil {
		return err
	}
	// ATAK resumes by this, and appends whatever it gets to what it has.
	offset, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("offset"), "0"))
	if err != nil || offset < 0 || offset > len(body) {
		return refusal{http.StatusBadRequest, fmt.Errorf("its offset must be from 0 to %d", len(body))}
	}
	rest := bytes.NewReader(body[offset:])
	w.Header().Set("Content-Type", packageType)
	http.ServeContent(w, r, "", time.Time{}, struct {
		io.Reader
		io.Seeker
	}{moving{rest, http.NewResponseController(w).SetWriteDeadline, s.patience}, rest})
	return nil
}

func (s *Server) setTool(_ http.ResponseWriter, r *http.Request) error {
	tool, err := io.ReadAll(io.LimitReader(r.Body, formBytes))
	if err != nil {
		return refusal{http.StatusBadRequest, err}
	}
	return s.setListed(r.Context(), strings.ToLower(r.PathValue("hash")), string(bytes.TrimSpace(tool)) == "public")
}

// search needs only the catalog, so it also lists what is out of reach just now.
func (s *Server) search(w http.ResponseWriter, r *http.Request) error {
	all, err := s.storedAs(r.Context(), "")
	if err != nil {
		return err
	}
	results := []map[string]any{}
	for i, p := range listedAmong(all) {
		more := map[string]any{"PrimaryKey": i, "Size": p.Bytes, "Keywords": "missionpackage"}
		results = append(results, describePackage(p.hash, p.file, p.Owner, time.Now().Add(-millis(p.AgeMs)), more))
	}
	answerJSON(w, map[string]any{"resultCount": len(results), "results": results})
	return nil
}

// describePackage adds the fields that a TAK server gives both for an upload and in a search.
func describePackage(hash, file, owner string, at time.Time, fields map[string]any) map[string]any {
	maps.Copy(fields, map[string]any{
		"UID": hash, "Hash": hash, "Name": file, "MIMEType": packageType, "SubmissionUser": owner, "SubmissionDateTime": at.UTC().Format(cot.TimeLayout),
	})
	return fields
}

func answerJSON(w http.ResponseWriter, answer map[string]any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // fails only if the client has gone
}
