package gpsd

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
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

func TestReportsThatWaitedOutAPauseAreNoFix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, daemon := net.Pipe()
		var got []item.Place
		reports := make(chan item.Place, 100)
		go watch(t.Context(), ours, func(place item.Place) { reports <- place })
		_, _ = bufio.NewReader(daemon).ReadString('\n')
		const pause = 60
		time.Sleep(pause * time.Second)
		for second := range pause + 1 {
			if second == pause {
				time.Sleep(time.Second)
			}
			fmt.Fprintf(daemon, `{"class":"TPV","mode":3,"lat":%d,"lon":9}`+"\r\n", second)
		}
		for synctest.Wait(); len(reports) > 0; {
			got = append(got, <-reports)
		}
		if want := []item.Place{{}, item.PlaceAt(pause, 9)}; !slices.Equal(got, want) {
			knownbug.Expect(t, 349, "^reported").Errorf("reported %v", got)
		}
	})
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
