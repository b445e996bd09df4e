package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1463. One device of the west writes faster than the link can tell.
func TestALinkThatOneWriterOverrunsSparesTheItemsOfOthersUntilTheyAreEdited(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const perSecond, seconds = 6, 160
	for _, name := range []string{"directly", "through a base"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, 200)
			for n := range perSecond * seconds {
				sc.Items = append(sc.Items, scenario.Item{Owner: colleague, Name: fmt.Sprintf("%04d%s", n, strings.Repeat("x", 250)), Bytes: 20})
			}
			if name != "directly" {
				sc.Links = nil
				addBase(sc, westVan, eastVan)
			}
			sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
			s, written := onDemand(t, sc), 0
			s.Expect(s.ReadPatiently(eastReader, note), record.OK)
			writeFor := func(seconds int) {
				for range seconds {
					for range perSecond {
						written++
						s.Edit(colleague, written)
					}
					s.RunFor(time.Second)
				}
			}
			for second := range 100 {
				read := s.Read(eastReader, eastReader, note)
				read.ReadRequest.Wait, read.Unrecorded = 0, true
				if writeFor(1); !read.Served() {
					t.Fatalf("after %d s a current note is refused as %v", second, read.Outcome)
				}
			}
			if !s.Status(eastReader).Behind {
				t.Fatal("the link keeps up, so this shows nothing")
			}
			if got := s.peek(eastReader, note); !got.Served() {
				t.Errorf("a current note is refused as %v", got.Outcome)
			}
			edit := s.Save(owner, note)
			if writeFor(58); s.servesOlderThan(edit, eastReader) {
				t.Error("the old version is still served")
			}
		})
	}
}
