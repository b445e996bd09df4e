package api_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// A read's memory goes to a later one. It must be neither in use then, nor that of a version which the disk has yet to take.
func TestReadsThatReuseMemoryKeepTheirOwnBytes(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	ada, bo := crew.Add("ada", 0), crew.Add("bo", 0)
	crewtest.AwaitNeighbour(ada, bo)
	var readers sync.WaitGroup
	for n, size := range []int{700, 700, 700, 20_000, 20_000, 19_000} {
		readers.Go(func() {
			name, body := fmt.Sprint("file-", n), noise.Bytes(size + n)[n:]
			for _, device := range []*crewtest.Device{ada, bo} {
				c, err := client.New(client.Config{URL: device.URL})
				if err == nil && device == ada {
					_, err = c.Put(t.Context(), name, body, client.WriteOptions{Wait: time.Minute})
				}
				for reads := 0; reads < 30 && err == nil; reads++ {
					var got client.Version
					if got, err = c.Get(t.Context(), "ada", name, client.ReadOptions{Wait: time.Minute}); err == nil && !bytes.Equal(got.Body, body) {
						t.Errorf("read %d of %s gave other bytes", reads, name)
					}
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	readers.Wait()
}
