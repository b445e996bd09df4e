package livemap

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"
)

// lingerLimit is how long a finished run waits for an open page to take its report.
const lingerLimit = 4 * time.Second

//go:embed page
var files embed.FS

// Server serves one run's Map on loopback.
type Server struct {
	Map
	URL string

	reportFile string
	reportSent func()
	lingering  context.Context
	stop       context.CancelFunc
	http       http.Server
	workers    sync.WaitGroup
}

// Listen starts the page on a loopback port, or on a free one if port is 0.
// It leads to reportFile when the run has ended.
func Listen(port int, reportFile string) (*Server, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, fmt.Errorf("serve the map: %w", err)
	}
	s := &Server{URL: fmt.Sprintf("http://%s/", listener.Addr()), reportFile: reportFile}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.lingering, s.reportSent = context.WithCancel(ctx)
	s.http = http.Server{Handler: guarded(s.routes()), ReadHeaderTimeout: 10 * time.Second}
	s.workers.Go(func() { _ = s.http.Serve(listener) }) // returns when closed
	s.workers.Go(func() { s.everySecond(ctx) })
	s.workers.Go(func() { s.askGroups(ctx) })
	return s, nil
}

// Finish gives an open page a moment to fetch the report.
func (s *Server) Finish() {
	s.mu.Lock()
	s.finished = true
	s.mu.Unlock()
	if s.watched() {
		select {
		case <-s.lingering.Done():
		case <-time.After(lingerLimit):
		}
	}
}

// Close stops serving.
func (s *Server) Close() {
	s.stop()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	s.workers.Wait()
}

func (s *Server) routes() http.Handler {
	page, _ := fs.Sub(files, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /state", s.showState)
	mux.HandleFunc("GET /layout", s.started(s.showLayout))
	mux.HandleFunc("GET /items", s.started(s.listItems))
	mux.HandleFunc("GET /items/{number}", s.started(s.showItem))
	mux.HandleFunc("POST /devices/{number}/kill", s.started(s.switchDevice(false)))
	mux.HandleFunc("POST /devices/{number}/start", s.started(s.switchDevice(true)))
	mux.HandleFunc("GET /report", s.showReport)
	return mux
}

// guarded keeps other sites' pages from reading the run or killing its devices.
func guarded(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A site can point its own name at this machine, and then only the name gives it away.
		host := (&url.URL{Host: r.Host}).Hostname()
		address, _ := netip.ParseAddr(host)
		site := r.Header.Get("Sec-Fetch-Site")
		foreign := site != "" && site != "same-origin" && site != "none" && r.URL.Path != "/"
		if foreign || !address.IsLoopback() && host != "localhost" {
			http.Error(w, "The map answers only its own page, on loopback.", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	}))
}

// started lets next use what Started has set, which never changes afterwards, without the lock.
func (m *Map) started(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		m.mu.Lock()
		started := m.district != nil
		m.mu.Unlock()
		if !started {
			http.Error(w, "The devices are still starting.", http.StatusServiceUnavailable)
			return
		}
		next(w, r)
	}
}

// showState answers with the present view, and with the chart from the second `from` on.
func (m *Map) showState(w http.ResponseWriter, r *http.Request) {
	from, _ := strconv.Atoi(r.FormValue("from"))
	m.mu.Lock()
	m.watchedAt, from = time.Now(), min(max(from, 0), len(m.seconds))
	state := struct {
		view
		From     int      `json:"from"`
		Seconds  []second `json:"seconds"`
		Finished bool     `json:"finished"`
	}{m.view, from, slices.Clone(m.seconds[from:]), m.finished}
	m.mu.Unlock()
	writeJSON(w, state)
}

func (m *Map) showLayout(w http.ResponseWriter, _ *http.Request) {
	low, high := m.district.Movement.Bounds()
	writeJSON(w, map[string]any{
		"settings": m.district.Settings, "link_m": m.district.Radio.GoodLinkM(),
		"bounds": []float64{low.X, low.Y, high.X, high.Y}, "devices": m.cluster.Devices, "picture": m.picture,
	})
}

func (m *Map) switchDevice(on bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		device, ok := number(w, r, m.district.Devices())
		if !ok {
			return
		}
		if err := m.flip(device, on); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}

func (s *Server) showReport(w http.ResponseWriter, r *http.Request) {
	// The report is one file, with its scripts and styles inline.
	w.Header().Set("Content-Security-Policy", "default-src 'unsafe-inline' data:; frame-ancestors 'none'")
	http.ServeFile(w, r, s.reportFile)
	s.reportSent()
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // fails only if the page has gone
}
