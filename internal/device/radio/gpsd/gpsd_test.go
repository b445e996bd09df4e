package gpsd

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/model/item"
)

func TestFixesAreThinnedAndLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, daemon := net.Pipe()
		reports := make(chan item.Place, 100)
		go watch(t.Context(), ours, func(place item.Place) { reports <- place })
		if command, _ := bufio.NewReader(daemon).ReadString('\n'); command != watchCommand {
			t.Errorf("gpsd was sent %q", command)
		}
		for tenth := range 15 {
			fmt.Fprintf(daemon, `{"class":"TPV","mode":3,"lat":%d,"lon":-70.5}`+"\r\n", tenth)
			time.Sleep(100 * time.Millisecond)
		}
		for _, useless := range []string{
			`{"class":"TPV","mode":1,"lat":1,"lon":1}`, `{"class":"TPV","mode":2}`, `{"class":"TPV","mode":3,"lat":91,"lon":1}`,
			`{"class":"TPV","device":"another","mode":3,"lat":1,"lon":1}`, `{"class":"GST","mode":3,"lat":1,"lon":1}`, `{"class":"TPV","mode":3,"lat":1,"lon":1,"eph":17000000}`, `$GPGGA`, ``,
		} {
			time.Sleep(time.Second)
			fmt.Fprintln(daemon, useless)
		}
		synctest.Wait()
		var got []item.Place
		for len(reports) > 0 {
			got = append(got, <-reports)
		}
		if want := []item.Place{item.PlaceAt(0, -70.5), item.PlaceAt(9, -70.5), {}}; !slices.Equal(got, want) {
			t.Errorf("reported %v", got)
		}
	})
}

// pausedConn is the socket of a program that stands still for a minute in its first read, while gpsd writes to it.
type pausedConn struct {
	net.Conn
	waited *strings.Reader
}

func (c *pausedConn) Read(p []byte) (int, error) {
	if c.waited == nil {
		time.Sleep(time.Minute)
		c.waited = strings.NewReader(strings.Repeat(`{"class":"TPV","mode":3,"lat":53,"lon":9}`+"\r\n", 60))
	}
	return c.waited.Read(p)
}

func TestReportsThatWaitedOutAPauseAreNoFix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, daemon := net.Pipe()
		go io.Copy(io.Discard, daemon)
		var lost atomic.Bool
		paused := watch(t.Context(), &pausedConn{Conn: ours}, func(place item.Place) {
			if lost.Store(true); place.Known {
				t.Errorf("reported %v", place)
			}
		})
		if !paused || !lost.Load() {
			t.Errorf("the pause was noticed: %v; the position was given up: %v", paused, lost.Load())
		}
	})
}

// The first connection is left behind, with all that lies in it.
func TestThePositionIsAskedForAnewAfterAPause(t *testing.T) {
	daemon, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer daemon.Close()
	go func() {
		for lat := 1; ; lat++ {
			conn, err := daemon.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			fmt.Fprintf(conn, strings.Repeat(`{"class":"TPV","mode":3,"lat":%[1]d,"lon":9}`+"\r\n", 2), lat)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
	defer cancel()
	var got []item.Place
	Follow(ctx, daemon.Addr().String(), func(place item.Place) {
		if !place.Known {
			return
		}
		if got = append(got, place); len(got) > 1 {
			cancel()
		} else {
			time.Sleep(pausedAfter + lookEvery)
		}
	})
	if len(got) != 2 || got[0] == got[1] {
		t.Errorf("reported %v", got)
	}
}

func TestASlowReceiverGivesAPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, daemon := net.Pipe()
		reports := make(chan item.Place, 100)
		go watch(t.Context(), ours, func(place item.Place) { reports <- place })
		_, _ = bufio.NewReader(daemon).ReadString('\n')
		time.Sleep(2 * staleAfter)
		fmt.Fprint(daemon, `{"class":"TPV","mode":3,"lat":53,"lon":9}`+"\r\n")
		var last item.Place
		for synctest.Wait(); len(reports) > 0; {
			last = <-reports
		}
		if last != item.PlaceAt(53, 9) {
			t.Errorf("the position is %v", last)
		}
	})
}
