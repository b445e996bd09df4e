package emu

import (
	"path/filepath"
	"slices"
	"sync"

	"example.com/cairn/internal/lab/record"
)

const clusterFile = "cluster.json"

// Cluster is the content of cluster.json.
type Cluster struct {
	StartedUnixMs int64    `json:"started_unix_ms"` // the scenario's time 0
	Devices       []Device `json:"devices"`
}

// Device says where a device is. Its URL, process and folder are on its part's machine.
type Device struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Pid  int    `json:"pid"` // of its latest process
	Data string `json:"data"`
	Part int    `json:"part"`
}

// clusterWriter rewrites cluster.json in the background, since a busy disk must not delay a tick.
type clusterWriter struct {
	latest chan Cluster
	done   sync.WaitGroup
	err    error
}

func newClusterWriter(dir string) *clusterWriter {
	w := &clusterWriter{latest: make(chan Cluster, 1)}
	w.done.Go(func() {
		for c := range w.latest {
			w.err = record.WriteJSON(filepath.Join(dir, clusterFile), c)
		}
	})
	return w
}

// write replaces any version that is still waiting.
func (w *clusterWriter) write(c Cluster) {
	select {
	case <-w.latest:
	default:
	}
	c.Devices = slices.Clone(c.Devices)
	w.latest <- c
}

func (w *clusterWriter) close() error {
	close(w.latest)
	w.done.Wait()
	return w.err
}
