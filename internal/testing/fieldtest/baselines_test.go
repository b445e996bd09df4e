package fieldtest

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/lab/scenario"
)

// filesVariable makes the test program a plain file server of that folder, so that its CPU time is counted as a node's is.
const filesVariable = "CAIRN_TEST_SERVE_FILES"

func serveFilesIfAsked() {
	if folder := os.Getenv(filesVariable); folder != "" {
		log.Fatal(http.ListenAndServe(schema.DefaultAddress, http.StripPrefix("/v1", http.FileServer(http.Dir(folder)))))
	}
}

func itemsOf(count, bytes int) (items []scenario.Item) {
	for n := range count {
		items = append(items, scenario.Item{Owner: n / 64, Name: fmt.Sprintf("block%d/form-%d.pdf", n%97, n), Bytes: bytes})
	}
	return items
}

func seconds(work func()) float64 {
	began := time.Now()
	work()
	return time.Since(began).Seconds()
}

func (d *device) awaitRead(path string) {
	d.eventually("a read is answered", func() bool {
		status, _ := d.call("GET", path, "")
		return status == http.StatusOK
	})
}

// exportAndUnpack gives what a stopped device holds as an export, and as ordinary files.
func (d *device) exportAndUnpack() (export, files string) {
	export, files = d.path("all.cairn"), d.path("files")
	d.cairn("export", export, "--identity", d.path(d.name+".id"), "--data", d.dataFolder())
	d.cairn("unpack", export, "--out", files)
	return export, files
}

// BenchmarkLocalRead gives the CPU time for serving 200 KB, beside that of Go's file server.
func BenchmarkLocalRead(b *testing.B) {
	ada := newField(b).enroll("ada", "flood")
	held := ada.fillWith(itemsOf(200, 200_000), 1)
	_, files := ada.exportAndUnpack()
	measure := func(unit string) {
		for _, path := range held { // a body's first read checks its signature
			ada.awaitRead(path)
		}
		_, cpu := ada.readFlatOut(held)
		b.ReportMetric(cpu, unit)
		ada.killNode()
	}
	ada.startNode()
	measure("cairn-µs")
	ada.node = ada.start("env", "GOMAXPROCS=1", filesVariable+"="+files, os.Args[0])
	measure("baseline-µs")
}

// BenchmarkImport gives the time for loading a stopped device with small items, beside that of tar and a sync.
func BenchmarkImport(b *testing.B) {
	f := newField(b, "tar", "sync")
	ada, bob := f.enroll("ada", "flood"), f.enroll("bob", "flood")
	ada.fillWith(itemsOf(8800, 5000), 1)
	export, files := ada.exportAndUnpack()
	f.run("tar", "-cf", f.path("all.tar"), "-C", files, "items")
	f.run("sync", "-f", f.dir)
	b.ReportMetric(seconds(func() { bob.cairn("import", export, "--identity", f.path("bob.id"), "--data", bob.dataFolder()) }), "cairn-s")
	b.ReportMetric(seconds(func() {
		f.run("tar", "-xf", f.path("all.tar"), "-C", f.dir)
		f.run("sync", "-f", f.dir)
	}), "baseline-s")
}

// BenchmarkLargeCatalog measures a node that knows 200,000 items, and an empty one that joins it.
func BenchmarkLargeCatalog(b *testing.B) {
	const items = 200_000
	f := newField(b)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.enroll("ada", "flood"), f.enroll("bob", "flood")
	held := ada.fillWith(itemsOf(items, 1000), 1000)
	b.ReportMetric(seconds(func() { ada.startNode(); ada.awaitRead(held[0]) }), "start-s")
	b.ReportMetric(seconds(func() {
		bob.startNode()
		f.eventually("an empty device has the catalog", func() bool { return bob.status().Storage.Items == items })
	}), "catalog-s")
	b.ReportMetric(seconds(func() { ada.cairn("ls") }), "ls-s")
	b.ReportMetric(float64(max(ada.procNumber("status", "VmHWM:"), bob.procNumber("status", "VmHWM:")))*1024/1e6, "peak-MB")
}
