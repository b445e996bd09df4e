package api

import (
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cairn/internal/device/api/schema"
)

// metrics builds its registry at the first scrape, as most devices never get one.
func (s *Server) metrics() handler {
	scrape := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(s.collect), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A compressor would hold megabytes.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return func(w http.ResponseWriter, r request) error {
		scrape().ServeHTTP(w, r.Request)
		return nil
	}
}

func (s *Server) collect(metrics chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cairn_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	flag := map[bool]float64{true: 1}
	status := s.describeDevice()
	emit(prometheus.GaugeValue, "device_info", "Always 1; the labels say who the device is.", 1,
		prometheus.Labels{"device": status.Device, "incident": status.Incident, "policy": status.Policy})
	gauge("neighbours", "Devices heard lately.", float64(len(status.Neighbours)))
	gauge("group_members", "Devices in this one's group, itself included.", float64(len(status.Group)))
	gauge("wrong_key", "1 if frames arrive but the incident's key opens none.", flag[status.Hearing == schema.HearingWrongKey])
	gauge("channel_bytes_per_second", "The channel's rate, as measured or else as configured.", float64(status.BitsPerSecond)/8)
	gauge("position_known", "1 if the device has a fix.", flag[status.Place != nil])
	gauge("catalog_items", "Items that the device knows of.", float64(status.Storage.Items))
	gauge("catalog_behind", "1 if the catalog may lack news.", flag[status.Behind])
	gauge("copies", "Copies held.", float64(status.Storage.Copies))
	gauge("backups", "Backups held for other devices.", float64(status.Storage.Backups))
	gauge("copy_used_bytes", "Bytes that count against the copy budget.", float64(status.Storage.UsedBytes))
	gauge("copy_budget_bytes", "The copy budget.", float64(status.Storage.BudgetBytes))
	gauge("outbox_writes", "Writes that are on this device only.", float64(status.Storage.Queued))
	gauge("displaced_bodies", "Saved bodies that their owner wrote over unseen.", float64(len(status.Displaced)))
	gauge("risks", "Things that put a promise at risk; /v1/status names them.", float64(len(status.Risks)))
	collectLinks(&status, func(name, help string, value float64, labels prometheus.Labels) {
		emit(prometheus.GaugeValue, name, help, value, labels)
	})
	for purpose, seconds := range status.Airtime {
		emit(prometheus.CounterValue, "airtime_seconds_total", "Airtime sent.", seconds, prometheus.Labels{"purpose": purpose})
	}
	for name, count := range status.Counters {
		name = strings.ReplaceAll(name, "-", "_")
		emit(prometheus.CounterValue, name+"_total", "Since the start: "+strings.ReplaceAll(name, "_", " ")+".", float64(count), nil)
	}
}
