package fieldtest

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// BenchmarkHandheld measures a node that has the harbor's catalog and a full cache.
func BenchmarkHandheld(b *testing.B) {
	f := newField(b)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.enroll("ada", "flood"), f.enroll("bob", "flood")
	held, items := ada.fill()

	began := time.Now()
	ada.startNode()
	ada.awaitRead(held[0])
	metrics := map[string]float64{"start-s": time.Since(began).Seconds()}

	const idleFor = 30 * time.Second
	time.Sleep(idleFor) // for the quick beacons after a start to end
	used := ada.cpu()
	time.Sleep(idleFor)
	metrics["idle-%cpu"], metrics["idle-MB"] = 100*(ada.cpu()-used).Seconds()/idleFor.Seconds(), ada.privateMB()

	var latencies []time.Duration
	ada.readEach(held, 10*time.Second, 2*time.Millisecond, func(took time.Duration) { latencies = append(latencies, took) })
	slices.Sort(latencies)
	metrics["read-p99-ms"] = latencies[len(latencies)*99/100].Seconds() * 1000

	metrics["reads/s"], metrics["cpu-µs/read"] = ada.readFlatOut(held)
	metrics["busy-MB"] = ada.privateMB()

	began = time.Now()
	bob.startNode()
	f.eventually("an empty device has the catalog", func() bool { return bob.status().Storage.Items == items })
	metrics["catalog-s"], metrics["ns/op"] = time.Since(began).Seconds(), 0
	for unit, value := range metrics {
		b.ReportMetric(value, unit)
	}
}

// fill gives a stopped device the harbor's catalog and a full cache.
func (d *device) fill() (held []string, items int) {
	harbor, err := scenario.Load("harbor")
	d.check(err)
	return d.fillWith(harbor.Items, 20), len(harbor.Items)
}

// fillWith gives a stopped device a catalog, and the body of one item in holdEvery while they fit. It returns the paths that read those.
func (d *device) fillWith(items []scenario.Item, holdEvery int) (held []string) {
	incident, err := identity.LoadIncident(d.path("flood"))
	d.check(err)
	self, err := identity.Load(d.path(d.name + ".id"))
	d.check(err)
	folder, err := disk.Open(d.path(d.name + ".data"))
	d.check(err)
	defer folder.Close()
	s, err := store.Open(folder, self, time.Now(), 1)
	d.check(err)
	for _, it := range items {
		version := item.Version(time.Now().Unix()<<item.VersionRandomBits | rand.Int64N(1<<item.VersionRandomBits))
		listing := store.Listing{Owner: scenario.DeviceName(it.Owner), Name: it.Name, Place: it.Place(), Version: version, Size: it.Bytes}
		i, err := s.Learn(listing)
		d.check(err)
		if int(i)%holdEvery != 0 || s.UsedBytes()+int64(it.Bytes) > core.DefaultBudgetBytes*95/100 {
			continue
		}
		owner, err := incident.Enroll(listing.Owner, strings.NewReader(fmt.Sprintf("%32s", listing.Owner)))
		d.check(err)
		sealed := owner.Seal(item.Commit{Name: it.Name, Place: listing.Place, Version: listing.Version}, []byte(randomBody(it.Bytes)))
		d.check(s.Put(store.Body{Index: i, Version: sealed.Version, Role: store.Copy}, sealed))
		held = append(held, "/v1/items/"+listing.Owner+"/"+it.Name+"?min=0")
	}
	d.Logf("%d items, %d bodies, %d bytes", s.Len(), len(held), s.UsedBytes())
	d.check(s.Close())
	return held
}

// readFlatOut reads the paths over eight connections.
func (d *device) readFlatOut(paths []string) (perSecond, cpuMicrosEach float64) {
	const busyFor, clients = 3 * time.Second, 8
	used := d.cpu()
	var readers sync.WaitGroup
	var count atomic.Int64
	for range clients {
		readers.Go(func() { d.readEach(paths, busyFor, 0, func(time.Duration) { count.Add(1) }) })
	}
	readers.Wait()
	reads := float64(count.Load())
	return reads / busyFor.Seconds(), (d.cpu() - used).Seconds() * 1e6 / reads
}

// readEach reads the paths in turn over one connection.
func (d *device) readEach(paths []string, duration, gap time.Duration, note func(took time.Duration)) {
	conn, err := d.dial(d.Context(), "tcp", schema.DefaultAddress)
	if err != nil {
		d.Error(err)
		return
	}
	defer conn.Close()
	answers := bufio.NewReaderSize(conn, item.MaxBodyBytes)
	for i, end := 0, time.Now().Add(duration); time.Now().Before(end); i++ {
		began := time.Now()
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", paths[i%len(paths)])
		answer, err := http.ReadResponse(answers, nil)
		if err == nil {
			_, err = io.Copy(io.Discard, answer.Body)
		}
		if err != nil || answer.StatusCode != http.StatusOK {
			d.Errorf("%+v, %v", answer, err)
			return
		}
		note(time.Since(began))
		time.Sleep(gap)
	}
}

// procNumber returns the number after a label in one of the node's files in /proc, summed over the files that match.
func (d *device) procNumber(pattern, label string) (sum int64) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/%s", d.node.Process.Pid, pattern))
	d.check(err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		d.check(err)
		_, rest, _ := strings.Cut(string(text), label)
		var number int64
		_, err = fmt.Sscan(rest, &number)
		d.check(err)
		sum += number
	}
	return sum
}

func (d *device) cpu() time.Duration { return time.Duration(d.procNumber("task/*/schedstat", "")) }

func (d *device) privateMB() float64 {
	return float64(d.procNumber("smaps_rollup", "Anonymous:")) * 1024 / 1e6
}
